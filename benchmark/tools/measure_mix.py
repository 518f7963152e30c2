#!/usr/bin/env python3
"""Measure the mix of 80 scans on a deep catalog in a local cluster, and verify its answers. Requires Linux and duckdb."""

import argparse
import json
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from launcher import LAUNCHER, run_benchmark, run_command
from run_files import TIMED_CLASSES, Record
from verify_answers import verify_run

SCAN_COUNT = 80


class MixCluster:
    """The cluster in `arguments.directory`. The benchmark client is always that of this checkout."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.url = f"http://127.0.0.1:{arguments.port}"
        self.cluster_directory: Path = arguments.directory / "cluster"
        self.run_directory: Path = arguments.directory / "run"

    def run_cluster_command(self, action: str, *options: object) -> str:
        return run_command("cluster", action, "--dir", self.cluster_directory, *options, launcher=self.arguments.launcher)

    def ensure_release(self) -> None:
        """Load or generate the release, unless an earlier run with the same source has."""
        manifest = self.arguments.manifest
        source = ["load", str(manifest.resolve())] if manifest else ["generate", "dr1", "--deep", f"--objects={self.arguments.objects}"]
        source.append(f"--replication={self.arguments.replication}")
        source_file = self.cluster_directory / "source.json"
        if not source_file.exists():
            print(run_command("release", *source, "--url", self.url, "--publish", launcher=self.arguments.launcher).splitlines()[0])
            source_file.write_text(json.dumps(source))
        elif json.loads(source_file.read_text()) != source:
            sys.exit(f"--directory holds the release of {source_file.read_text()}, not of {json.dumps(source)}")

    def run_list(self, templates: str, seed: int, **options: object) -> Record:
        shutil.rmtree(self.run_directory, ignore_errors=True)
        defaults: Record = {"scans": SCAN_COUNT, "warmup": 0, "rate": self.arguments.rate, "alone": "none"}
        return run_benchmark(self.url, self.run_directory, templates=templates, seed=seed, **(defaults | options))

    def measure_lists(self, templates: str, **options: object) -> list[Record]:
        return [self.run_list(templates, self.arguments.seed + index, **options) for index in range(self.arguments.repetitions)]

    def verify_last_list(self) -> None:
        """Exit if DuckDB's answers differ. A loaded release is compared with its input files."""
        data_directory = self.arguments.manifest.parent if self.arguments.manifest else self.cluster_directory
        if verify_run(argparse.Namespace(run_directory=self.run_directory, data=[data_directory], one_per_template=False,
                                         threads=self.arguments.threads, memory_gb=self.arguments.memory_gb)):
            sys.exit(f"{self.run_directory} has wrong answers")

    @contextmanager
    def record_profile(self, name: str) -> Iterator[None]:
        pids = [node["pid"] for node in json.loads(self.run_cluster_command("status", "--json"))["nodes"] if node["role"] == "worker"]
        for index, pid in enumerate(pids):
            profile_path = self.arguments.directory.resolve() / f"{name}-{index}.jfr"
            run_jcmd(pid, "JFR.start", "name=mix", "settings=profile", f"filename={profile_path}")
        yield
        for pid in pids:
            run_jcmd(pid, "JFR.stop", "name=mix")

    def measure_templates(self, templates: str) -> str:
        """Return the summary line of the mix."""
        self.run_list(templates, self.arguments.seed - 1, scans=SCAN_COUNT * self.arguments.warmup_lists)
        with self.record_profile(templates) if self.arguments.profile else nullcontext():
            reports = self.measure_lists(templates)
        print(f"{templates}: seconds of each list:", *(f"{report['scan_seconds']:.2f}" for report in reports), flush=True)
        self.verify_last_list()
        if self.arguments.alone:
            print(f"{templates}, alone: {describe_cost(self.measure_lists(templates, concurrency=1))}", flush=True)
        if self.arguments.by_class:
            for classes in (*TIMED_CLASSES, "detection,join"):
                for mode, concurrency in (("together", SCAN_COUNT), ("alone", 1)):
                    class_reports = self.measure_lists(templates, classes=classes, concurrency=concurrency)
                    print(f"{templates}, {classes}, {mode}: {describe_cost(class_reports)}", flush=True)
        return f"{templates}: {describe_cost(reports)}"


def run_jcmd(pid: int, *words: str) -> None:
    subprocess.run([Path(f"/proc/{pid}/exe").resolve().with_name("jcmd"), str(pid), *words], check=True, stdout=subprocess.DEVNULL)


def describe_cost(reports: list[Record]) -> str:
    """Bytes and processor time are those of all nodes for one list, divided by the row count of `detection`."""
    scans_per_hour = 3600 * sum(report["scan_count"] for report in reports) / sum(report["scan_seconds"] for report in reports)
    detection_count = sum(report["detection_count"] for report in reports)
    byte_count, cpu_nanos = (sum(report["counters"][name] for report in reports) for name in ("scan_bytes_read", "cpu_nanos"))
    return (f"{reports[0]['scan_count']} scans, {byte_count / detection_count:.0f} bytes/detection,"
            f" {scans_per_hour:.0f} scans/h, {cpu_nanos / detection_count:.1f} ns/detection")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="for the cluster, which later runs reuse, and the results")
    parser.add_argument("--launcher", type=Path, default=LAUNCHER, help="bin/skyshard of the version to measure")
    source = parser.add_mutually_exclusive_group()
    source.add_argument("--manifest", type=Path, help="load this manifest, which is beside TABLE/*.parquet")
    source.add_argument("--objects", type=int, default=50_000, help="generate a deep catalog with this many objects")
    parser.add_argument("--replication", type=int, default=3, help="replicas of each chunk")
    parser.add_argument("--templates", nargs="+", default=["main"], help="template sets of skyshard benchmark, measured in turn")
    parser.add_argument("--warmup-lists", type=int, default=10, help="untimed lists of 80 scans for each template set")
    parser.add_argument("--repetitions", type=int, default=3, help="timed lists, of which the last is verified")
    parser.add_argument("--seed", type=int, default=1, help="of the first timed list")
    parser.add_argument("--rate", type=float, default=0, help="interactive queries per second")
    parser.add_argument("--alone", action="store_true", help="also measure the same lists one scan at a time")
    parser.add_argument("--by-class", action="store_true", help="also measure each scan class, together and one scan at a time")
    parser.add_argument("--profile", action="store_true", help="record the timed lists in DIRECTORY/TEMPLATES-WORKER.jfr")
    parser.add_argument("--port", type=int, default=8080, help="of the first coordinator")
    parser.add_argument("--threads", type=int, help="DuckDB's thread count, if not all processors")
    parser.add_argument("--memory-gb", type=int, default=16, help="DuckDB's memory limit")
    parser.add_argument("cluster_options", nargs="*", help="options of skyshard cluster start, after --")
    arguments = parser.parse_args()
    if min(arguments.warmup_lists, arguments.repetitions) < 1:
        parser.error(f"--warmup-lists={arguments.warmup_lists} and --repetitions={arguments.repetitions} must be at least 1")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    cluster = MixCluster(arguments)
    cluster.run_cluster_command("start", "--port", arguments.port, *arguments.cluster_options)
    try:
        cluster.ensure_release()
        summaries = [cluster.measure_templates(templates) for templates in arguments.templates]
    finally:
        cluster.run_cluster_command("stop")
    print(*summaries, sep="\n")


if __name__ == "__main__":
    main()
