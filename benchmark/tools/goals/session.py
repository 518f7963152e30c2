"""Local clusters for the measurements, of which one runs at a time."""

import argparse
import json
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from launcher import run_benchmark, run_command
from run_files import Record, read_records

# A cluster stores its options, so every start resets those that any measurement changes.
DEFAULT_OPTIONS = tuple(f"--set=scan.{name}=" for name in ("mode", "bytes_per_second", "reads_per_second", "sharing"))


class Session:
    """Keeps the main cluster running, and so its JVMs warm, until a measurement needs other options or another cluster."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.url = f"http://127.0.0.1:{arguments.port}"
        self.main_directory: Path = arguments.directory / "cluster"
        self.running: tuple[Path, tuple[str, ...]] | None = None
        self.is_warm = False
        self.seed: int = arguments.seed

    def run_command(self, *words: object) -> str:
        return run_command(*words, launcher=self.arguments.launcher)

    def start_cluster(self, directory: Path, *options: str, coordinator_count: int = 1) -> None:
        if self.running != (directory, options):
            self.stop_cluster()
            self.running, self.is_warm = (directory, options), False
            self.run_command("cluster", "start", "--dir", directory, "--port", self.arguments.port, f"--coordinators={coordinator_count}",
                             "--metadata=1", *DEFAULT_OPTIONS, *(f"--set={each}" for each in self.arguments.set), *options)

    def stop_cluster(self) -> None:
        if self.running:
            self.run_command("cluster", "stop", "--dir", self.running[0])
            self.running = None

    def start_main_cluster(self, *options: str, worker_memory: str | None = None) -> None:
        """Start one worker with the main release, which is generated on first use."""
        self.start_cluster(self.main_directory, "--workers=1", f"--worker-memory={worker_memory or self.arguments.worker_memory}",
                           *options)
        marker = self.main_directory / "generated"
        if not marker.exists():
            print(self.generate_release("dr1", self.arguments.objects, "--replication=1").splitlines()[0], flush=True)
            marker.touch()

    def start_warm_cluster(self) -> None:
        self.start_main_cluster()
        if not self.is_warm:
            self.run_benchmark(scans=80, warmup=80, alone="none")
            self.is_warm = True

    @contextmanager
    def start_temporary_cluster(self, *options: str, coordinator_count: int = 1) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(dir=self.arguments.directory) as temporary:
            try:
                self.start_cluster(Path(temporary), *options, coordinator_count=coordinator_count)
                yield Path(temporary)
            finally:
                self.stop_cluster()

    def generate_release(self, name: str, object_count: int, *options: str) -> str:
        return self.run_command("release", "generate", name, "--url", self.url, "--objects", object_count, "--publish", *options)

    def list_worker_pids(self, directory: Path) -> Sequence[int]:
        nodes = json.loads(self.run_command("cluster", "status", "--dir", directory, "--json"))["nodes"]
        return [node["pid"] for node in nodes if node["role"] == "worker"]

    def get_run_directory(self) -> Path:
        """Return the output directory of the latest benchmark run."""
        return self.arguments.directory / "run"

    def run_benchmark(self, **options: object) -> Record:
        """Return the report, with the list as "scans". Without a seed, the run has fresh constants."""
        shutil.rmtree(self.get_run_directory(), ignore_errors=True)
        self.seed += 1
        report = run_benchmark(self.url, self.get_run_directory(), **({"seed": self.seed} | options))
        return report | {"scans": read_records(self.get_run_directory() / "scans.jsonl")}
