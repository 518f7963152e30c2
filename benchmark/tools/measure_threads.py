#!/usr/bin/env python3
"""Run lists of scans on a running local cluster of any version, and print the processor time for each role and thread name. Requires Linux."""

import argparse
import json
import os
import re
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import pairwise
from pathlib import Path

from goals.worker_samples import read_threads
from launcher import run_benchmark, run_command
from run_files import Record

TOTAL = "total"
KERNEL = "kernel"
MINIMUM_SHARE = 0.005
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
TIMELINE_COLUMN_COUNT = 20

# A role, a thread name without digits, and a thread or process ID.
SampleKey = tuple[str, str, int]


def read_process_seconds(pid: int) -> tuple[float, float]:
    """Return the user and kernel time."""
    user_ticks, system_ticks = map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])
    return user_ticks / TICKS_PER_SECOND, system_ticks / TICKS_PER_SECOND


def sample_seconds(nodes: list[Record]) -> Counter[SampleKey]:
    seconds: dict[SampleKey, float] = {}
    for node in nodes:
        role, pid = node["role"], node["pid"]
        user_seconds, kernel_seconds = read_process_seconds(pid)
        seconds[role, TOTAL, pid] = user_seconds + kernel_seconds
        seconds[role, KERNEL, pid] = kernel_seconds
        for thread_id, (name, thread_seconds) in read_threads(pid).items():
            seconds[role, re.sub(r"[-#\d ]", "", name), thread_id] = thread_seconds
    return Counter(seconds)


def print_table(seconds: Counter[SampleKey], scan_count: int) -> None:
    """`exited` is the time of threads that ended during the lists, most of which are compiler threads."""
    millis_by_role: defaultdict[str, defaultdict[str, float]] = defaultdict(lambda: defaultdict(float))
    for (role, name, _), value in seconds.items():
        millis_by_role[role][name] += 1000 * value / scan_count
    minimum_millis = MINIMUM_SHARE * sum(millis[TOTAL] for millis in millis_by_role.values())
    for role, millis in sorted(millis_by_role.items(), reverse=True):
        total, kernel = millis.pop(TOTAL), millis.pop(KERNEL, 0)
        millis["exited"] = total - sum(millis.values())
        names = sorted((name for name in millis if millis[name] >= minimum_millis), key=millis.__getitem__, reverse=True)
        print(f" {role} {total:.1f} ({KERNEL} {kernel:.1f}):", *(f"{name[:10]} {millis[name]:.1f}" for name in names))


def print_timeline(nodes: list[Record], run_list: Callable[[], Record]) -> None:
    """Print the cores of each worker, of the other roles and of the idle task during one list."""
    samples: list[tuple[float, defaultdict[str, float]]] = []
    with ThreadPoolExecutor() as executor:
        report = executor.submit(run_list)
        while not wait([report], timeout=0.02).done:
            seconds: defaultdict[str, float] = defaultdict(float)
            for node in nodes:
                seconds[node["id"] if node["role"] == "worker" else node["role"]] += sum(read_process_seconds(node["pid"]))
            seconds["idle"] = sum(map(int, Path("/proc/stat").read_text().split()[4:6])) / TICKS_PER_SECOND
            samples.append((time.monotonic(), seconds))
    # The client prepares before the list and writes its report after it. The list is the interval with the coordinators' most work.
    list_seconds = report.result()["scan_seconds"]
    sample_count = round(len(samples) * list_seconds / (samples[-1][0] - samples[0][0]))
    first = max(range(max(1, len(samples) - sample_count)),
                key=lambda index: samples[min(index + sample_count, len(samples) - 1)][1]["coordinator"] - samples[index][1]["coordinator"])
    step = max(1, round(sample_count / TIMELINE_COLUMN_COUNT))
    columns = list(pairwise(samples[first:first + sample_count + step:step]))
    print(f" cores during a list of {list_seconds:.2f} s:")
    for name in samples[0][1]:
        print(f" {name}", *(f"{(end[name] - start[name]) / (end_time - start_time):.0f}" for (start_time, start), (end_time, end) in columns))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="of the cluster")
    parser.add_argument("--templates", default="main", help="a template set of skyshard benchmark")
    parser.add_argument("--scans", type=int, default=400, help="in each timed list")
    parser.add_argument("--concurrency", type=int, default=80, help="scans in flight")
    parser.add_argument("--rate", type=float, default=0, help="interactive queries per second")
    parser.add_argument("--warmup", type=int, default=800, help="scans in the untimed list")
    parser.add_argument("--repetitions", type=int, default=1, help="timed lists")
    parser.add_argument("--timeline", action="store_true", help="also print the busy cores over the course of one more list")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    nodes = json.loads(run_command("cluster", "status", "--dir", arguments.dir, "--json"))["nodes"]

    def run_list(seed: int, scan_count: int) -> Record:
        with tempfile.TemporaryDirectory() as output_directory:
            return run_benchmark(",".join(node["url"] for node in nodes if node["url"]), Path(output_directory), seed=seed, scans=scan_count,
                                 templates=arguments.templates, concurrency=arguments.concurrency, rate=arguments.rate, warmup=0, alone="none")

    if arguments.warmup:
        run_list(0, arguments.warmup)
    start_seconds = sample_seconds(nodes)
    reports = [run_list(seed, arguments.scans) for seed in range(1, arguments.repetitions + 1)]
    seconds = sample_seconds(nodes) - start_seconds
    scan_count = arguments.scans * arguments.repetitions
    elapsed_seconds = sum(report["scan_seconds"] for report in reports)
    core_count = sum(report["counters"]["cpu_nanos"] for report in reports) / 1e9 / elapsed_seconds
    row_bytes = sum(report["counters"]["scan_bytes_read"] / report["detection_count"] for report in reports) / arguments.repetitions
    p99_millis = max((float(millis["p99"]) for report in reports for millis in report["interactive_millis"].values()), default=0)
    print(f"{arguments.templates}, {arguments.concurrency} at once: {3600 * scan_count / elapsed_seconds:.0f} scans/h on {core_count:.1f} cores,"
          f" {row_bytes:.0f} bytes/detection, worst p99 {p99_millis:.0f} ms; ms/scan:")
    print_table(seconds, scan_count)
    if arguments.timeline:
        print_timeline(nodes, lambda: run_list(arguments.repetitions + 1, arguments.scans))


if __name__ == "__main__":
    main()
