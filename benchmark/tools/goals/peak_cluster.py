"""The local cluster of the peak day: 4 workers, 2 coordinators and 3 metadata members."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

from launcher import run_command
from run_files import Record


class PeakCluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.directory / "cluster"
        self.run_directory: Path = arguments.directory / "run"
        self.urls = [f"http://127.0.0.1:{arguments.port + index}" for index in range(2)]
        self.seed: int = arguments.seed
        self.is_warm = False
        self.has_served_requests = False
        self.start_seconds = 0.0

    def run_command(self, *words: object) -> str:
        return run_command(*words, launcher=self.arguments.launcher)

    def start_nodes(self) -> None:
        """Start the nodes that are down, and generate the release on first use."""
        start = time.monotonic()
        self.run_command("cluster", "start", "--dir", self.directory, "--port", self.arguments.port, "--workers=4", "--coordinators=2",
                         "--metadata=3", *self.arguments.cluster_option)
        self.start_seconds = time.monotonic() - start
        marker = self.directory / "generated"
        if not marker.exists():
            self.run_command("release", "generate", "dr1", "--url", self.urls[0], "--objects", self.arguments.objects, "--publish")
            marker.touch()
            self.has_served_requests = True

    def ensure_new_processes(self) -> None:
        if self.has_served_requests:
            self.stop_nodes()
            self.start_nodes()
            self.has_served_requests = False

    def stop_nodes(self) -> None:
        self.run_command("cluster", "stop", "--dir", self.directory)
        self.is_warm = False

    def list_nodes(self) -> list[Record]:
        nodes: list[Record] = json.loads(self.run_command("cluster", "status", "--dir", self.directory, "--json"))["nodes"]
        return nodes

    def find_metadata_leader(self) -> str:
        return next(line.split()[0] for line in self.run_command("metadata", "status", "--dir", self.directory).splitlines()
                    if "leading" in line)

    def read_processor_micros(self) -> Counter[str]:
        """Return the user and system time of each role's processes, as the operating system counts it."""
        micros: Counter[str] = Counter()
        for node in self.list_nodes():
            user_ticks, system_ticks = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
            micros[node["role"]] += (int(user_ticks) + int(system_ticks)) * 1_000_000 // os.sysconf("SC_CLK_TCK")
        return micros

    def run_benchmark(self, **options: object) -> Record:
        """Return the report, also of a run with failed queries. A wrong answer ends this process."""
        shutil.rmtree(self.run_directory, ignore_errors=True)
        self.seed += 1
        self.has_served_requests = True
        options = {"alone": "none", **options}
        words = [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}") for name, value in options.items()]
        process = subprocess.run([self.arguments.client_launcher, "benchmark", "--url", ",".join(self.urls),
                                  f"--templates={self.arguments.templates}", f"--seed={self.seed}", "--output", self.run_directory, *words],
                                 capture_output=True, text=True, check=False)
        report_path = self.run_directory / "report.json"
        report: Record = json.loads(report_path.read_text()) if report_path.exists() else {}
        if not report or report["problems"]["wrong_count"]:
            sys.exit(f"{process.stdout[-1200:]}{process.stderr[-600:]}\nthe benchmark exited with {process.returncode}")
        return report

    @contextmanager
    def start_benchmark(self, result_count: int, **options: object) -> Iterator[Future[Record]]:
        """Run the benchmark on another thread, and enter the context once result_count of its scans have their results."""
        shutil.rmtree(self.run_directory, ignore_errors=True)
        with ThreadPoolExecutor() as executor:
            run = executor.submit(self.run_benchmark, **options)
            while len(list(self.run_directory.glob("results/*"))) < result_count:
                if wait([run], timeout=0.1).done:
                    sys.exit(f"the benchmark ended before result {result_count} was observed: {run.result()['problems']}")
            yield run

    def has_finished_scans(self, run: Future[Record]) -> bool:
        """Return whether the timed scans of a run from start_benchmark have ended."""
        return run.done() or (self.run_directory / "scans.jsonl").exists()
