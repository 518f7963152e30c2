#!/usr/bin/env python3
"""Time one scan list on a running Skyshard cluster, DuckDB and ClickHouse, class by class and as the whole mix.

The engines run one after another, without interactive traffic. A peer is credited with its best concurrency for each
class, and overall with the faster of the mixed list and its classes in turn. Requires duckdb, node and npm's chdb.
"""

import argparse
import json
import math
import random
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import duckdb

from peers import ClickHousePeer, DuckDbPeer, Peer, PeerError
from run_files import Catalog, Record, add_common_arguments, find_catalog, find_difference, read_records, spell_files

CLASSES = ("object", "detection", "join", "neighbor")
MIX = "mix"
PEERS: dict[str, Callable[[Catalog, Path, argparse.Namespace], Peer]] = {"duckdb": DuckDbPeer, "clickhouse": ClickHousePeer}
LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "skyshard"


def time_skyshard(arguments: argparse.Namespace) -> Record:
    """Return the seconds of each repetition of each class and of the mix, and the time alone of each class."""
    timings: Record = {}
    for name in (MIX, *CLASSES):
        for repetition in range(arguments.repetitions):
            is_first = name == MIX and repetition == 0
            with tempfile.TemporaryDirectory(dir=arguments.output) as temporary:
                command = [str(LAUNCHER), "benchmark", "--url", arguments.url, "--json", "--rate", "0",
                           "--scans", str(arguments.scans), "--seed", str(arguments.seed), "--templates", arguments.templates,
                           "--warmup", "80" if is_first else "0", "--alone", "all" if is_first and arguments.alone else "none",
                           "--output", str(arguments.output / "skyshard") if is_first else temporary]
                command += [] if name == MIX else ["--classes", name]
                report = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
            timings.setdefault(name, {"80": []})["80"].append(report["scan_seconds"])
        print(f"skyshard {name}: {timings[name]['80']}", flush=True)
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
            if files[0].exists() and files[0].stat().st_size > 0:
                difference = find_difference(connection, *(spell_files([str(file)]) for file in files), ordered=False)
            else:
                difference = "no rows" if scan["row_count"] > 0 else None
            differences += [f"{scan['template']}: {difference}"] if difference else []
    return differences


def get_best_seconds(timings: Record, class_name: str) -> float:
    return min(min(seconds) for seconds in timings[class_name].values())


def print_table(results: Record, scans: list[Record]) -> None:
    peers = [name for name in PEERS if name in results]
    print(f"\n{'best seconds':14}{'scans':>7}{'skyshard':>12}" + "".join(f"{name:>12}" for name in peers) + f"{'ratio':>9}")
    for class_name in (*CLASSES, MIX):
        own = get_best_seconds(results["skyshard"], class_name)
        others = [get_best_seconds(results[name], class_name) for name in peers]
        if class_name == MIX:
            others = [min(mixed, sum(get_best_seconds(results[name], each) for each in CLASSES)) for name, mixed in zip(peers, others)]
        count = sum(class_name in (MIX, scan["class_name"]) for scan in scans)
        print(f"{class_name:14}{count:7}{own:12.2f}" + "".join(f"{seconds:12.2f}" for seconds in others) + f"{min(others) / own:9.2f}")
    print("The ratio is the faster peer's time over Skyshard's.")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="a coordinator of the cluster that holds the same release as --data")
    parser.add_argument("--output", type=Path, required=True, help="receives Skyshard's results and comparison.json")
    parser.add_argument("--work-directory", type=Path, help="holds one peer's tables at a time (default: --output)")
    parser.add_argument("--peers", nargs="+", choices=PEERS, default=list(PEERS))
    parser.add_argument("--scans", type=int, default=80)
    parser.add_argument("--templates", default="all", choices=("main", "held-out", "all"))
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument("--concurrency", type=int, nargs="+", default=[1, 4], help="the peers' levels to try (default: 1 4)")
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--alone", action="store_true", help="also time every scan alone on Skyshard")
    parser.add_argument("--node-modules", type=Path, default=Path("node_modules").resolve(), help="the directory with chdb")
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
    print_table(results, scans)


if __name__ == "__main__":
    main()
