#!/usr/bin/env python3
"""Measure the goals of docs/performance.md on local clusters. Requires Linux and Python's duckdb."""

import argparse
import sys
import time
from collections.abc import Callable
from pathlib import Path

from goals import cached, disk_bound, downloads, loading, skew
from goals.session import Session
from launcher import LAUNCHER

MEASUREMENTS: dict[str, Callable[[Session], None]] = {
    "cold-start": cached.measure_cold_start,
    "survey-day": cached.measure_survey_day,
    "held-out": cached.measure_held_out,
    "verify": cached.verify_latest_run,
    "concurrency": cached.measure_concurrency,
    "costly-query": cached.measure_costly_query,
    "extraction": cached.measure_extraction,
    "downloads": downloads.measure_downloads,
    "lookups": cached.measure_lookups,
    "small-worker": cached.measure_small_worker,
    "disk-bound": disk_bound.measure_shared_scans,
    "unshared": disk_bound.measure_unshared_scans,
    "skew": skew.measure_skew,
    "load": loading.measure_load,
    "load-growth": loading.measure_growth,
}


def parse_arguments() -> argparse.Namespace:
    epilog = "measurements:\n" + "\n".join(f"  {name:14}{measure.__doc__}" for name, measure in MEASUREMENTS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS, metavar="MEASUREMENT", help="run in the given order")
    parser.add_argument("--directory", type=Path, required=True, help="keeps the main release, in cluster/, and the latest run, in run/")
    parser.add_argument("--objects", type=int, default=10_100_000, help="of the main release (default: 10100000, or 29 GB)")
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=8080, help="a free HTTP port (default: 8080)")
    parser.add_argument("--worker-memory", default="18g", help="the memory of a cluster's only worker (default: 18g)")
    parser.add_argument("--memory-gb", type=int, default=48, help="DuckDB's memory limit in verify (default: 48)")
    parser.add_argument("--disk-mib-per-second", type=int, default=800, help="the limit on disk-bound scans (default: 800)")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for all nodes")
    parser.add_argument("--launcher", type=Path, default=LAUNCHER,
                        help="another version's bin/skyshard for the nodes; the benchmark client stays this checkout's")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.directory = arguments.directory.resolve()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    session = Session(arguments)
    try:
        for name in arguments.measurements:
            start = time.monotonic()
            MEASUREMENTS[name](session)
            print(f"[{name} took {time.monotonic() - start:.0f} s]", file=sys.stderr, flush=True)
    finally:
        session.stop_cluster()


if __name__ == "__main__":
    main()
