#!/usr/bin/env python3
"""Time the same scan lists on a running Skyshard cluster, DuckDB, ClickHouse and Trino: by class, as a mix, and alone.

The engines run one after another, without interactive traffic. Each warms up on one list, on which a peer is also tuned,
and is then timed on other lists. Engines that --output already holds are not run again, so a command can be resumed.
The exit status is 1 if an answer of Skyshard's is wrong. Requires duckdb, node and npm's chdb.
"""

import argparse
import json
import random
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import duckdb

from clickhouse_peer import ClickHousePeer
from comparison_report import print_classes
from duckdb_peer import MINIMUM_LOAD_GIGABYTES, DuckDbPeer
from launcher import run_benchmark
from peer_timing import PeerTimer
from peers import Peer
from run_files import (CLASSES, MIX, TIMED_CLASSES, Catalog, Record, add_common_arguments, connect_duckdb, find_catalog,
                       find_difference, list_result_files, read_records, spell_files)
from trino_peer import TrinoPeer
from verify_answers import check_scan, create_views

PEERS: dict[str, Callable[[Catalog, Path, argparse.Namespace], Peer]] = {
    "duckdb": DuckDbPeer, "clickhouse": ClickHousePeer, "trino": TrinoPeer}
# A peer's value that is this close to Skyshard's is attributed to single precision, and is not examined.
SINGLE_PRECISION_TOLERANCE = 1e-4


def get_list_directory(arguments: argparse.Namespace, list_index: int) -> Path:
    return arguments.output / "skyshard" / f"{MIX}-{list_index}"


def time_skyshard(arguments: argparse.Namespace) -> Record:
    """List 0 warms up the cluster. Every run is a new client process, which has a short warm-up of its own."""
    shutil.rmtree(arguments.output / "skyshard", ignore_errors=True)

    def run_list(list_index: int, class_name: str, **options: object) -> Record:
        return run_benchmark(arguments.url, arguments.output / "skyshard" / f"{class_name}-{list_index}", rate=0,
                             scans=arguments.scans, templates=arguments.templates, seed=arguments.seed + list_index, **options)

    run_list(0, MIX, warmup=160, alone="none")
    runs, lone_seconds = [], {}
    for list_index in range(1, arguments.repetitions + 1):
        report = run_list(list_index, MIX, warmup=8)
        for template, seconds in report["alone_seconds_by_template"].items():
            lone_seconds.setdefault(template, []).append(seconds)
        runs.append({MIX: report["scan_seconds"]} | {
            name: run_list(list_index, name, classes=name, alone="none", warmup=80 if name in ("object", "neighbor") else 16)
            ["scan_seconds"] for name in TIMED_CLASSES})
    return {"runs": runs, "lone_seconds": lone_seconds}


def time_peer(name: str, catalog: Catalog, lists: list[list[Record]], arguments: argparse.Namespace) -> Record:
    with tempfile.TemporaryDirectory(dir=arguments.work_directory or arguments.output) as temporary:
        directory = Path(temporary).resolve()
        start = time.monotonic()
        with closing(PEERS[name](catalog, directory, arguments)) as peer:
            load_seconds = time.monotonic() - start
            print(f"{name} loaded in {load_seconds:.0f} s", file=sys.stderr, flush=True)
            timings = PeerTimer(peer, directory, arguments).time_lists(lists[0], lists[1:])
        differences = list_differences(lists[-1], directory, get_list_directory(arguments, len(lists) - 1) / "results")
    return timings | {"load_seconds": load_seconds, "differences": differences}


def list_differences(scans: list[Record], result_directory: Path, skyshard_directory: Path) -> list[Record]:
    differences = []
    with duckdb.connect() as connection:
        for scan in scans:
            result, expected = (directory / f"{scan['index']}.parquet" for directory in (result_directory, skyshard_directory))
            parts = list_result_files(result)
            if parts:
                difference = find_difference(connection, spell_files(parts), spell_files(list_result_files(expected)), ordered=False,
                                             relative_tolerance=SINGLE_PRECISION_TOLERANCE)
            else:
                difference = "no rows" if scan["row_count"] > 0 else None
            if difference:
                differences.append({"index": scan["index"], "template": scan["template"], "difference": difference})
    return differences


def verify_scans(indexes: set[int], catalog: Catalog, run_directory: Path, arguments: argparse.Namespace) -> Record:
    """Return, by scan index, the difference of Skyshard's result from DuckDB's in double precision, or None."""
    if not indexes:
        return {}
    with tempfile.TemporaryDirectory() as temporary, connect_duckdb(":memory:", arguments, Path(temporary)) as connection:
        connection.execute(f"SET memory_limit = '{max(arguments.memory_gb, MINIMUM_LOAD_GIGABYTES)}GB'")
        create_views(connection, catalog, json.loads((run_directory / "report.json").read_text()))
        return {str(scan["index"]): check_scan(connection, scan, run_directory)
                for scan in read_records(run_directory / "scans.jsonl") if scan["index"] in indexes}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="a coordinator of the cluster that holds the same release as --data")
    parser.add_argument("--output", type=Path, required=True, help="receives Skyshard's results and comparison.json")
    parser.add_argument("--work-directory", type=Path, help="holds one peer's tables at a time (default: --output)")
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=["duckdb", "clickhouse"])
    parser.add_argument("--scans", type=int, default=80)
    parser.add_argument("--templates", default="all", choices=("main", "held-out", "science", "science-held-out", "all"))
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30), help="of the first list; the others follow")
    parser.add_argument("--concurrency", type=int, nargs="+", default=[4, 16], help="the peers' levels to try (default: 4 16)")
    parser.add_argument("--repetitions", type=int, default=3, help="the number of timed lists (default: 3)")
    parser.add_argument("--lone-repetitions", type=int, default=3, help="of those, the lists of a peer's lone scans (default: 3)")
    parser.add_argument("--no-mix", action="store_true", help="do not try whether a peer is faster with the classes mixed")
    parser.add_argument("--order-by", nargs="+", default=[], metavar="COLUMN",
                        help="the order_by of detection, for ClickHouse's sort key; the other peers keep the files' order")
    parser.add_argument("--node-modules", type=Path, default=Path("node_modules").resolve(), help="the directory with chdb")
    parser.add_argument("--trino-home", type=Path, default=Path("trino-server-476"), help="the unpacked Trino server")
    parser.add_argument("--trino-port", type=int, default=8090, help="a free port on 127.0.0.1 (default: 8090)")
    parser.add_argument("--double-precision", action="store_true",
                        help="load REAL as DOUBLE: slower, but the peers' answers then equal Skyshard's")
    add_common_arguments(parser)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    catalog = find_catalog(arguments.data)
    file = arguments.output / "comparison.json"
    comparison: Record = (json.loads(file.read_text()) if file.exists()
                          else {"seed": arguments.seed, "engines": {"skyshard": time_skyshard(arguments)}, "verdicts": {}})
    directories = [get_list_directory(arguments, index) for index in range(arguments.repetitions + 1)]
    # The regional scans of a wide release run beside the list.
    lists = [[scan for scan in read_records(directory / "scans.jsonl") if scan["class_name"] in CLASSES]
             for directory in directories]
    comparison["classes"] = {scan["template"]: scan["class_name"] for scan in lists[0]}
    file.write_text(json.dumps(comparison, indent=2))
    verdicts: Record = comparison["verdicts"]
    for name in arguments.peers:
        if name not in comparison["engines"]:
            engine = comparison["engines"][name] = time_peer(name, catalog, lists, arguments)
            indexes = {each["index"] for each in engine["differences"] if str(each["index"]) not in verdicts}
            verdicts |= verify_scans(indexes, catalog, directories[-1], arguments)
            file.write_text(json.dumps(comparison, indent=2))
        print(f"{name}: {len(comparison['engines'][name]['differences'])} of {len(lists[-1])} results differ from Skyshard's")
    wrong = {index: difference for index, difference in verdicts.items() if difference}
    print(f"DuckDB recomputed the {len(verdicts)} disputed scans in double precision. Skyshard is wrong in: {wrong or 'none'}")
    print_classes(comparison)
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
