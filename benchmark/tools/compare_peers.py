#!/usr/bin/env python3
"""Time one scan list on a running Skyshard cluster, DuckDB, ClickHouse and Trino, class by class and as the whole mix.

The engines run one after another, without interactive traffic. A peer is credited with its best concurrency for each
class, and overall with the faster of the mixed list and its classes in turn. Requires duckdb, node and npm's chdb.
"""

import argparse
import json
import math
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import duckdb

from peers import ClickHousePeer, DuckDbPeer, Peer, PeerError
from run_files import Catalog, Record, add_common_arguments, find_catalog, find_difference, read_records, spell_files
from trino_peer import TrinoPeer

CLASSES = ("object", "detection", "join", "neighbor")
MIX = "mix"
PEERS: dict[str, Callable[[Catalog, Path, argparse.Namespace], Peer]] = {
    "duckdb": DuckDbPeer, "clickhouse": ClickHousePeer, "trino": TrinoPeer}
SKYSHARD_CONCURRENCY = 80
LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "skyshard"


def run_skyshard(class_name: str, concurrency: int, is_first: bool, arguments: argparse.Namespace) -> float:
    """Return the seconds for one class or the mix. Each run warms up its client; the first keeps its queries and results."""
    with tempfile.TemporaryDirectory(dir=arguments.output) as temporary:
        command = [str(LAUNCHER), "benchmark", "--url", arguments.url, "--json", "--rate", "0", "--alone", "none",
                   "--scans", str(arguments.scans), "--seed", str(arguments.seed), "--templates", arguments.templates,
                   "--concurrency", str(concurrency), "--warmup", "160" if is_first else "80",
                   "--output", str(arguments.output / "skyshard") if is_first else temporary]
        process = subprocess.run(command + ([] if class_name == MIX else ["--classes", class_name]),
                                 capture_output=True, text=True, check=False)
    if process.returncode != 0:
        sys.exit(process.stdout + process.stderr)
    return float(json.loads(process.stdout)["scan_seconds"])


def time_skyshard(arguments: argparse.Namespace) -> Record:
    """Return, for the mix and each class, the seconds of each repetition at each concurrency."""
    timings: Record = {}
    for name in (MIX, *CLASSES):
        levels = [SKYSHARD_CONCURRENCY] + ([1] if name != MIX and 1 in arguments.concurrency else [])
        timings[name] = {str(level): [run_skyshard(name, level, name == MIX and index == 0, arguments)
                                      for index in range(1 if level == 1 else arguments.repetitions)] for level in levels}
        print(f"skyshard {name}: {timings[name]}", flush=True)
    return timings


def time_list(peer: Peer, scans: list[Record], concurrency: int, result_directory: Path) -> float:
    """Return infinity if a query fails."""
    start = time.monotonic()
    try:
        peer.run_queries([(scan["sql"], result_directory / f"{scan['index']}.parquet") for scan in scans], concurrency)
    except PeerError as error:
        print(f"  concurrency {concurrency} failed: {str(error)[:400]}", flush=True)
        return math.inf
    return time.monotonic() - start


def time_peer(name: str, peer: Peer, scans: list[Record], result_directory: Path, arguments: argparse.Namespace) -> Record:
    """Try every concurrency once, which also warms the caches, and then repeat the best."""
    timings: Record = {}
    for class_name in (*CLASSES, MIX):
        members = [scan for scan in scans if class_name in (MIX, scan["class_name"])]
        levels: list[int] = arguments.concurrency
        if class_name == MIX:
            levels = [min(levels, key=lambda level: sum(min(timings[each][str(level)]) for each in CLASSES))]
        seconds = {str(level): [time_list(peer, members, level, result_directory)] for level in reversed(levels)}
        best = min(seconds, key=lambda level: seconds[level])
        seconds[best] += [time_list(peer, members, int(best), result_directory) for _ in range(arguments.repetitions - 1)]
        timings[class_name] = seconds
        print(f"{name} {class_name}: {seconds}", flush=True)
    return timings


def list_differences(scans: list[Record], result_directory: Path, skyshard_directory: Path) -> list[str]:
    differences = []
    with duckdb.connect() as connection:
        for scan in scans:
            files = [directory / f"{scan['index']}.parquet" for directory in (result_directory, skyshard_directory)]
            parts = [str(part) for part in (files[0], *files[0].glob("[!.]*")) if part.is_file() and part.stat().st_size > 0]
            if parts:
                difference = find_difference(connection, spell_files(parts), spell_files([str(files[1])]), ordered=False)
            else:
                difference = "no rows" if scan["row_count"] > 0 else None
            differences += [f"{scan['template']}: {difference}"] if difference else []
    return differences


def get_best_seconds(timings: Record, class_name: str) -> float:
    return min(min(seconds) for seconds in timings[class_name].values())


def print_row(name: str, seconds: list[float]) -> None:
    print(f"{name:22}" + "".join(f"{each:12.2f}" for each in seconds) + f"{min(seconds[1:]) / seconds[0]:9.2f}")


def print_table(results: Record) -> None:
    engines = ["skyshard", *(name for name in PEERS if name in results)]
    print(f"\n{'best seconds':22}" + "".join(f"{name:>12}" for name in engines) + f"{'ratio':>9}")
    for class_name in CLASSES:
        print_row(class_name, [get_best_seconds(results[name], class_name) for name in engines])
    in_turn = [math.inf] + [sum(get_best_seconds(results[name], each) for each in CLASSES) for name in engines[1:]]
    print_row(MIX, [min(get_best_seconds(results[name], MIX), total) for name, total in zip(engines, in_turn)])
    for class_name in CLASSES:
        if "1" in results["skyshard"][class_name]:
            print_row(f"{class_name}, one by one", [min(results[name][class_name]["1"]) for name in engines])
    print("The ratio is the fastest peer's time over Skyshard's.")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="a coordinator of the cluster that holds the same release as --data")
    parser.add_argument("--output", type=Path, required=True, help="receives Skyshard's results and comparison.json")
    parser.add_argument("--work-directory", type=Path, help="holds one peer's tables at a time (default: --output)")
    parser.add_argument("--peers", nargs="+", choices=PEERS, default=["duckdb", "clickhouse"])
    parser.add_argument("--scans", type=int, default=80)
    parser.add_argument("--templates", default="all", choices=("main", "held-out", "all"))
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument("--concurrency", type=int, nargs="+", default=[1, 4, 16],
                        help="the peers' levels to try; 1 also times Skyshard one scan at a time (default: 1 4 16)")
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--node-modules", type=Path, default=Path("node_modules").resolve(), help="the directory with chdb")
    parser.add_argument("--trino-home", type=Path, default=Path("trino-server-476"), help="the unpacked Trino server")
    parser.add_argument("--trino-port", type=int, default=8090, help="a free port on 127.0.0.1 (default: 8090)")
    parser.add_argument("--duckdb-in-memory", action="store_true", help="keep DuckDB's tables in memory instead of a file")
    parser.add_argument("--double-precision", action="store_true",
                        help="load REAL as DOUBLE: slower, but the peers' answers then equal Skyshard's")
    add_common_arguments(parser)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    catalog = find_catalog(arguments.data)
    arguments.output.mkdir(parents=True, exist_ok=True)
    results: Record = {"seed": arguments.seed, "skyshard": time_skyshard(arguments)}
    scans = read_records(arguments.output / "skyshard" / "scans.jsonl")
    for name in arguments.peers:
        with tempfile.TemporaryDirectory(dir=arguments.work_directory or arguments.output) as temporary:
            directory = Path(temporary).resolve()
            with closing(PEERS[name](catalog, directory, arguments)) as peer:
                results[name] = time_peer(name, peer, scans, directory, arguments)
            differences = list_differences(scans, directory, arguments.output / "skyshard" / "results")
        results[f"{name}_differences"] = differences
        print(f"{name}: {len(differences)} of {len(scans)} results differ from Skyshard's; comparison.json lists them")
        (arguments.output / "comparison.json").write_text(json.dumps(results, indent=2))
    print_table(results)


if __name__ == "__main__":
    main()
