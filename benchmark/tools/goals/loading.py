"""The rate, growth and temporary space of `skyshard release load` from Parquet."""

import glob
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from goals.session import Session
from write_load_input import write_load_input


def measure_load(session: Session) -> None:
    """a fifth of the objects from Parquet, with detections in visit order, into new JVMs and then again"""
    measure_size(session, session.arguments.objects // 5)


def measure_growth(session: Session) -> None:
    """the same load at 1/16, 1/4 and all of its size, with chunks of 1 MB"""
    for divisor in (80, 20, 5):
        measure_size(session, session.arguments.objects // divisor, "--chunk-size=1MB")


def measure_size(session: Session, object_count: int, *options: str) -> None:
    cluster_options = ("--workers=1", f"--worker-memory={session.arguments.worker_memory}")
    with session.start_temporary_cluster(*cluster_options) as directory:
        session.generate_release("source", object_count, "--replication=1")
        row_count = write_load_input(session.url, "source", directory / "input")
        session.run_command("release", "drop", "--url", session.url, "source")
        with session.start_temporary_cluster(*cluster_options) as target:
            for _ in range(session.arguments.repetitions):
                print(f"{row_count:,} detections:", time_load(session, target, directory / "input/release.yaml", row_count, *options), flush=True)


def time_load(session: Session, cluster: Path, manifest: Path, row_count: int, *options: str) -> str:
    """Load and drop the release `loaded`, and describe the load."""
    os.sync()
    pids = list(session.list_worker_pids(cluster))
    log = cluster / "logs" / "coordinator-0.log"
    log_length = len(log.read_text())
    first_seconds, first_reads = read_usage(pids)
    temporary_bytes = 0
    start = time.monotonic()
    with ThreadPoolExecutor() as executor:
        load = executor.submit(session.run_command, "release", "load", manifest, "--url", session.url, "--replication=1", *options)
        while not wait([load], timeout=0.2).done:
            temporary_bytes = max(temporary_bytes, measure_bytes(cluster, "files/loads", "files/releases/*/.staging", "tmp/*/spill-*"))
        load.result()
    elapsed = time.monotonic() - start
    seconds, reads = read_usage(pids)
    stored_bytes = measure_bytes(cluster, "files/releases")
    session.run_command("release", "drop", "--url", session.url, "loaded")
    phases = re.findall(r"(\w+) took (\d+) ms", log.read_text()[log_length:])
    return (f"{row_count / elapsed / 1e6:.1f} million rows/s, {elapsed:.1f} s, {seconds - first_seconds:.0f} processor s,"
            f" {reads - first_reads:,} reads, temporary space {temporary_bytes / stored_bytes:.2f}x;"
            f" ms by phase: {' '.join(f'{name} {millis}' for name, millis in phases)}")


def read_usage(pids: list[int]) -> tuple[float, int]:
    """Return the processes' processor seconds and read system calls."""
    ticks = sum(int(field) for pid in pids for field in Path(f"/proc/{pid}/stat").read_text().split()[13:15])
    reads = sum(int(re.findall(r"syscr: (\d+)", Path(f"/proc/{pid}/io").read_text())[0]) for pid in pids)
    return ticks / os.sysconf("SC_CLK_TCK"), reads


def measure_bytes(cluster: Path, *patterns: str) -> int:
    """Return the size of the paths that match in any worker's directory. They may disappear meanwhile."""
    paths = [path for pattern in patterns for path in glob.glob(f"data/worker-*/{pattern}", root_dir=cluster)]
    lines = subprocess.run(["du", "-sb", *paths], cwd=cluster, capture_output=True, text=True, check=False).stdout.splitlines() if paths else []
    return sum(int(line.split()[0]) for line in lines)
