"""The rate at which one client downloads a stored result."""

import json
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

from goals.session import Session

CONNECTION_COUNT = 8


def measure_downloads(session: Session) -> None:
    """the detections of 1/25 of the objects, from 3 workers through 2 coordinators, with curl and `job result`"""
    with session.start_temporary_cluster("--workers=3", "--worker-memory=4g", "--coordinator-memory=4g", coordinator_count=2) as directory:
        session.generate_release("source", session.arguments.objects // 25, "--replication=1")
        for divisor in (1, 16, 4, 1):  # The first one warms up the JVMs.
            sql = f"SELECT * FROM detection WHERE MOD(object_id, {divisor}) = 0"
            job_id = session.run_command("query", "--url", session.url, "--detach", sql).strip()
            job_url = f"{session.url}/tap/async/{job_id}"
            while any(phase in read_text(f"{job_url}?WAIT=30") for phase in (">QUEUED<", ">EXECUTING<")):
                pass
            for result_format in ("parquet", "fits", "votable", "csv") if divisor == 1 else ("parquet",):
                print(f"1/{divisor} {result_format}:", describe_downloads(job_url, result_format), flush=True)
        for option in ("--output", "--output-directory"):
            print(f"job result {option}: {measure_command_rate(session, job_id, option, directory / 'output'):.0f} MB/s", flush=True)


def describe_downloads(job_url: str, result_format: str) -> str:
    part_urls = [part["url"] for part in json.loads(read_text(f"{job_url}/results/parts?FORMAT={result_format}"))["parts"]]
    _, range_seconds = run_curl([f"{job_url}/results/result?FORMAT={result_format}"], "--range", "-65536")
    file_bytes, file_seconds = run_curl([f"{job_url}/results/result?FORMAT={result_format}"])
    part_bytes, part_seconds = run_curl(part_urls)
    return (f"{file_bytes / 1e6:.0f} MB, one file {file_bytes / file_seconds / 1e6:.0f} MB/s,"
            f" parts {part_bytes / part_seconds / 1e6:.0f} MB/s, first range {range_seconds:.2f} s")


def run_curl(urls: list[str], *options: str) -> tuple[int, float]:
    """Discard the bodies, and return their total bytes and the elapsed seconds."""
    start = time.monotonic()
    command = ["curl", "--silent", "--no-progress-meter", "--fail", "--parallel", "--parallel-immediate", "--parallel-max", str(CONNECTION_COUNT),
               "--write-out", "%{stderr}%{size_download} ", *options, *urls]
    sizes = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, check=True).stderr
    return sum(map(int, sizes.split())), time.monotonic() - start


def measure_command_rate(session: Session, job_id: str, option: str, output_directory: Path) -> float:
    """Return MB/s, including the start of the command and its writes."""
    output_directory.mkdir()
    start = time.monotonic()
    session.run_command("job", "result", job_id, "--url", session.url, option, output_directory / "result.parquet")
    seconds = time.monotonic() - start
    byte_count = sum(path.stat().st_size for path in output_directory.rglob("*") if path.is_file())
    shutil.rmtree(output_directory)
    return byte_count / seconds / 1e6


def read_text(url: str) -> str:
    with urllib.request.urlopen(url) as response:
        return str(response.read(), "utf-8")
