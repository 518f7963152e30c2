#!/usr/bin/env python3
"""Measure what appends cost, and how an appended release compares with one load of its rows. Requires Linux and Python's duckdb.

A generated catalog's latest detections are cut into nights. An object arrives in the night of its first detection. Both releases are on
one cluster, with one replica, and their benchmark runs alternate. Options after -- go to `skyshard cluster start`.
"""

import argparse
import json
import re
import shutil
import time
import urllib.request
from pathlib import Path
from statistics import median
from typing import Any

import duckdb

from goals.loading import read_usage
from launcher import run_benchmark, run_command
from run_files import quote_text

APPENDED_TABLES = ("object", "detection")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="keeps the input files for later runs with the same catalog options")
    parser.add_argument("--objects", type=int, default=2_000_000, help="each has 50 detections, or 1,000 with --deep (default: 2000000)")
    parser.add_argument("--deep", action="store_true")
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--night-share", type=float, default=0.001, help="the fraction of all detections in each night (default: 0.001)")
    parser.add_argument("--keep", type=int, default=7, help="the versions that are not dropped (default: 7)")
    parser.add_argument("--repetitions", type=int, default=3, help="benchmark runs on each release, after two to warm up (default: 3)")
    parser.add_argument("--scans", type=int, default=240)
    parser.add_argument("--rate", type=int, default=500)
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("cluster_options", nargs="*")
    return parser.parse_args()


class Cluster:
    """Sends requests without the command line, whose start would take longer than an append."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.url = f"http://127.0.0.1:{arguments.port}"
        self.directory: Path = arguments.directory / "cluster"
        shutil.rmtree(self.directory, ignore_errors=True)
        run_command("cluster", "start", "--dir", self.directory, "--port", arguments.port, "--coordinators=1", "--metadata=1",
                    *arguments.cluster_options)
        self.pids = [node["pid"] for node in json.loads(run_command("cluster", "status", "--dir", self.directory, "--json"))["nodes"]]

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        with urllib.request.urlopen(urllib.request.Request(f"{self.url}/admin/{path}", data, {"Content-Type": "application/json"},
                                                           method=method)) as response:
            return json.load(response)

    def load_release(self, manifest: Path) -> tuple[float, float]:
        """Load and publish a release. Return the processor seconds of all nodes, and the elapsed seconds."""
        first_seconds, start = read_usage(self.pids)[0], time.monotonic()
        status = self.send_request("POST", "loads", {"manifest": str(manifest), "options": {"replication": 1}})
        while status["state"] == "RUNNING":
            time.sleep(0.05)
            status = self.send_request("GET", f"loads/{status['release']}")
        if status["state"] == "FAILED":
            raise RuntimeError(status["message"])
        self.send_request("POST", f"releases/{status['release']}/publish")
        return read_usage(self.pids)[0] - first_seconds, time.monotonic() - start

    def list_file_sizes(self) -> dict[Path, int]:
        """Return the size of each release file, other than those that a drop deletes meanwhile."""
        while True:
            try:
                return {path: path.stat().st_size for path in self.directory.glob("data/worker-*/files/releases/**/*.parquet")}
            except FileNotFoundError:
                time.sleep(0.1)


def write_input(cluster: Cluster, arguments: argparse.Namespace, directory: Path) -> None:
    """Write nights/TABLE/N/*.parquet, where night 0 is the base, and the exported release.yaml."""
    run_command("release", "generate", "source", "--url", cluster.url, "--objects", arguments.objects, "--replication=1",
                *(["--deep"] if arguments.deep else []))
    run_command("release", "export", "--url", cluster.url, "source", directory)
    cluster.send_request("DELETE", "releases/source")
    (directory / "nights").mkdir()
    with duckdb.connect(config={"temp_directory": str(directory / "spill"), "partitioned_write_max_open_files": arguments.nights + 1}) as database:
        for table in APPENDED_TABLES:
            database.execute(f"CREATE VIEW {table} AS FROM {quote_text(directory / table / '*.parquet')}")
        database.execute(f"""
            CREATE TABLE detection_night AS SELECT visit_id, greatest(0, {arguments.nights} - floor(
                (SUM(COUNT(*)) OVER (ORDER BY MIN(mjd) DESC, visit_id) - 1) / SUM(COUNT(*)) OVER () / {arguments.night_share}))::INTEGER AS night
            FROM detection GROUP BY visit_id;
            CREATE TABLE object_night AS SELECT object_id, MIN(night) AS night FROM detection JOIN detection_night USING (visit_id) GROUP BY ALL""")
        for table, key in zip(APPENDED_TABLES, ("object_id", "visit_id"), strict=True):
            database.execute(f"COPY (SELECT {table}.*, COALESCE(night, 0) AS night FROM {table} LEFT JOIN {table}_night USING ({key}))"
                             f" TO {quote_text(directory / 'nights' / table)} (FORMAT parquet, PARTITION_BY night)")
            shutil.rmtree(directory / table)
    for partition in list(directory.glob("nights/*/night=*")):
        partition.rename(partition.with_name(partition.name.removeprefix("night=")))


def write_full_manifest(directory: Path, release: str, night_pattern: str) -> Path:
    text = (directory / "release.yaml").read_text().replace("release: source", f"release: {release}")
    path = directory / "full.yaml"
    path.write_text(re.sub(r"\b(object|detection)/\*", rf"nights/\1/{night_pattern}/*", text))
    return path


def write_night_manifest(directory: Path, night: int) -> Path:
    tables = [{"name": table, "mode": "append", "files": [f"nights/{table}/{night}/*.parquet"]}
              for table in APPENDED_TABLES if (directory / "nights" / table / str(night)).exists()]
    path = directory / "night.yaml"
    path.write_text(json.dumps({"release": f"night_{night}", "base": f"night_{night - 1}", "tables": tables}))
    return path


def measure_loads(cluster: Cluster, arguments: argparse.Namespace, directory: Path) -> None:
    cluster.load_release(write_full_manifest(directory, "night_0", "0"))
    written_files = cluster.list_file_sizes()
    base_bytes = sum(written_files.values())
    full_seconds, full_elapsed = cluster.load_release(write_full_manifest(directory, "fresh", "*"))
    fresh_files = {path: size for path, size in cluster.list_file_sizes().items() if path not in written_files}
    fresh_bytes = sum(fresh_files.values())
    print(f"one load: {full_seconds:.1f} processor s, {full_elapsed:.1f} s, {fresh_bytes / 1e6:.0f} MB in {len(fresh_files)} files", flush=True)
    timings = []
    for night in range(1, arguments.nights + 1):
        timings.append(cluster.load_release(write_night_manifest(directory, night)))
        if night <= 3 or night % arguments.keep == 0 or night == arguments.nights:
            written_files |= {path: size for path, size in cluster.list_file_sizes().items() if path not in fresh_files}
        if night <= 3:
            print(f"append {night}: {timings[-1][0] / full_seconds:.1%} of its processor time, {timings[-1][1]:.1f} s,"
                  f" {sum(written_files.values()) / base_bytes - 1:.2%} more space than the base", flush=True)
        if night >= arguments.keep:
            cluster.send_request("DELETE", f"releases/night_{night - arguments.keep}")
    seconds = [timing[0] / full_seconds for timing in timings]
    print(f"{arguments.nights} appends: median {median(seconds):.1%} and maximum {max(seconds):.1%} of its processor time,"
          f" median {median(timing[1] for timing in timings):.1f} s, {sum(written_files.values()) / fresh_bytes:.1f} times its bytes written;"
          f" {arguments.keep} versions take {sum(cluster.list_file_sizes().values()) / fresh_bytes - 1:.2f} times its space", flush=True)


def compare_survey_days(cluster: Cluster, arguments: argparse.Namespace) -> None:
    for repetition in range(-2, arguments.repetitions):
        for release in ("fresh", f"night_{arguments.nights}"):
            cluster.send_request("POST", f"releases/{release}/publish")
            shutil.rmtree(arguments.directory / "run", ignore_errors=True)
            report = run_benchmark(cluster.url, arguments.directory / "run", seed=repetition + 3, scans=arguments.scans, rate=arguments.rate,
                                   warmup=8, alone="none")
            p99 = " ".join(f"{name} {float(millis['p99']):.1f}" for name, millis in report["interactive_millis"].items())
            if repetition >= 0:
                print(f"{release}: {report['scans_per_hour']:.0f} scans/h, {report['counters']['cpu_nanos'] / 1e9:.1f} processor s, p99 ms: {p99}",
                      flush=True)


def main() -> None:
    arguments = parse_arguments()
    arguments.directory = arguments.directory.resolve()
    cluster = Cluster(arguments)
    try:
        if not (arguments.directory / "input").exists():
            write_input(cluster, arguments, arguments.directory / "input")
        measure_loads(cluster, arguments, arguments.directory / "input")
        if arguments.repetitions > 0:
            compare_survey_days(cluster, arguments)
    finally:
        run_command("cluster", "stop", "--dir", cluster.directory)


if __name__ == "__main__":
    main()
