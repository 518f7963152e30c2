#!/usr/bin/env python3
"""Measure the fixed cost of jobs: bursts of simultaneous scans of a tiny catalog, from submission to download. Requires Linux."""

import argparse
import asyncio
import json
import os
import re
import shutil
import statistics
import time
import uuid
from collections import Counter
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from launcher import LAUNCHER, run_command

OBJECT_COUNT = 2000
STEPS = ("submitted", "completed", "downloaded")


class Connection:
    """One persistent HTTP/1.1 connection. A library's client would take longer for a request than the server does."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader = reader
        self.writer = writer

    async def send_request(self, method: str, path: str, form: str = "") -> tuple[dict[str, str], bytes]:
        key_header = f"Idempotency-Key: {uuid.uuid4()}\r\n" if form else ""
        self.writer.write(f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/x-www-form-urlencoded\r\n"
                          f"{key_header}Content-Length: {len(form)}\r\n\r\n{form}".encode())
        status_line, *header_lines = (await self.reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in header_lines)}
        body = await self.reader.readexactly(int(headers.get("content-length", 0)))
        chunk_bytes = int("transfer-encoding" in headers)
        while chunk_bytes:
            chunk_bytes = int(await self.reader.readline(), 16)
            body += (await self.reader.readexactly(chunk_bytes + 2))[:-2]
        if int(status_line.split()[1]) >= 400:
            raise RuntimeError(f"{method} {path} returned {status_line}: {body!r}")
        return headers, body


async def run_job(connection: Connection, factor: int) -> tuple[str, list[float]]:
    """Return the job's path, and the time at which each of STEPS ended. `factor` makes the statement unique."""
    sql = f"SELECT COUNT(*) * {factor} AS n FROM object WHERE ra + dec > -{1000 + factor}"
    form = urlencode({"LANG": "ADQL", "PHASE": "RUN", "RESPONSEFORMAT": "csv", "QUERY": sql})
    headers, _ = await connection.send_request("POST", "/tap/async", form)
    times = [time.monotonic()]
    path, phase = urlsplit(headers["location"]).path, "QUEUED"
    while phase in ("QUEUED", "EXECUTING"):
        _, document = await connection.send_request("GET", f"{path}?WAIT=30&PHASE={phase}")
        phase = re.findall(r"<uws:phase>(\w+)", document.decode())[0]
    times.append(time.monotonic())
    _, result = await connection.send_request("GET", f"{path}/results/result")
    if int(result.split()[1]) != OBJECT_COUNT * factor:
        raise RuntimeError(f"{sql} returned {result!r}, expected {OBJECT_COUNT * factor}")
    return path, [*times, time.monotonic()]


def read_cpu_millis(roles_by_pid: dict[int, str]) -> Counter[str]:
    millis: Counter[str] = Counter()
    for pid, role in roles_by_pid.items():
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        millis[role] += 1000 * (int(fields[11]) + int(fields[12])) // os.sysconf("SC_CLK_TCK")
    return millis


def describe_step(bursts: list[list[float]]) -> str:
    """Return the times of a burst's first, median and last job, each as the median of all bursts."""
    return "/".join(f"{statistics.median(sorted(millis)[index] for millis in bursts):.1f}" for index in (0, len(bursts[0]) // 2, -1))


async def measure_bursts(arguments: argparse.Namespace, burst_count: int, roles_by_pid: dict[int, str]) -> str:
    """Return the median timeline of a burst, and the processor time of a job, which includes its deletion."""
    connections = [Connection(*await asyncio.open_connection("127.0.0.1", arguments.port)) for _ in range(arguments.jobs)]
    initial_cpu_millis = read_cpu_millis(roles_by_pid)
    millis_by_step: dict[str, list[list[float]]] = {step: [] for step in STEPS}
    for burst_index in range(burst_count):
        start_time = time.monotonic()
        first_factor = 1 + (burst_count * 1000 + burst_index) * arguments.jobs
        jobs = await asyncio.gather(*(run_job(connection, first_factor + index) for index, connection in enumerate(connections)))
        for step_index, step in enumerate(STEPS):
            millis_by_step[step].append([1000 * (times[step_index] - start_time) for _, times in jobs])
        await asyncio.gather(*(connection.send_request("DELETE", path) for connection, (path, _) in zip(connections, jobs, strict=True)))
    cpu_millis = read_cpu_millis(roles_by_pid) - initial_cpu_millis
    for connection in connections:
        connection.writer.close()
    timeline = (f"{step} {describe_step(bursts)}" for step, bursts in millis_by_step.items())
    costs = (f"{role} {millis / burst_count / arguments.jobs:.2f}"
             for role, millis in [*sorted(cpu_millis.items()), ("total", cpu_millis.total())])
    return f"ms until the first/median/last job is {', '.join(timeline)}\nprocessor ms for each job: {', '.join(costs)}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="for the cluster; must not exist, and is deleted afterwards")
    parser.add_argument("--launcher", type=Path, default=LAUNCHER, help="bin/skyshard of the version to measure")
    parser.add_argument("--jobs", type=int, default=80, help="simultaneous jobs of a burst")
    parser.add_argument("--bursts", type=int, nargs="+", default=[10, 20, 100], help="bursts of each successive measurement")
    parser.add_argument("--port", type=int, default=8080, help="of the first coordinator")
    parser.add_argument("cluster_options", nargs="*", help="options of skyshard cluster start, after --")
    arguments = parser.parse_args()
    if arguments.directory.exists():
        parser.error(f"--directory={arguments.directory} exists")
    return arguments


def main() -> None:
    arguments = parse_arguments()

    def run_cluster_command(action: str, *options: object) -> str:
        return run_command("cluster", action, "--dir", arguments.directory, *options, launcher=arguments.launcher)

    run_cluster_command("start", "--port", arguments.port, *arguments.cluster_options)
    try:
        run_command("release", "generate", "dr1", f"--objects={OBJECT_COUNT}", "--url", f"http://127.0.0.1:{arguments.port}", "--publish",
                    launcher=arguments.launcher)
        roles_by_pid = {node["pid"]: node["role"] for node in json.loads(run_cluster_command("status", "--json"))["nodes"]}
        for burst_count in arguments.bursts:
            print(asyncio.run(measure_bursts(arguments, burst_count, roles_by_pid)), flush=True)
    finally:
        run_cluster_command("stop")
    shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
