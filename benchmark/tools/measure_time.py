#!/usr/bin/env python3
"""Show where the time of the survey day goes, on a local cluster whose workers have cores of their own. Requires Linux and duckdb."""

import argparse
import json
import math
import os
import re
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Sequence
from itertools import pairwise
from pathlib import Path

from goals.worker_samples import Sample, Worker, pin_process, sample_workers
from launcher import LAUNCHER, run_command
from run_files import Record, read_records

SAMPLE_INTERVAL_SECONDS = 0.2
LISTED_THREAD_GROUP_COUNT = 8


def find_quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def describe_quantiles(seconds: Sequence[float]) -> str:
    return " / ".join(f"{find_quantile(seconds, fraction):.1f}" for fraction in (0.5, 0.9, 1))


def describe_shares(amounts: Sequence[tuple[str, float]], total: float) -> str:
    return ", ".join(f"{name} {100 * amount / total:.1f}%" for name, amount in amounts)


def list_changes(samples: list[Sample], get_value: Callable[[Sample], int]) -> list[float]:
    """Return the times of the samples in which the value differs from the previous one."""
    return [later.epoch_seconds for earlier, later in pairwise(samples) if get_value(earlier) != get_value(later)]


def sum_core_ticks(samples: list[Sample]) -> Counter[str]:
    """Idle time is divided by the worker's state at the end of each interval."""
    ticks: Counter[str] = Counter()
    for earlier, later in pairwise(samples):
        interval = later.core_ticks - earlier.core_ticks
        is_reading = later.counters["scan_bytes_read"] > earlier.counters["scan_bytes_read"]
        state = "while reading" if is_reading else "with tasks, not reading" if later.counters["running_tasks"] else "without tasks"
        interval[f"idle {state}"] = interval.pop("idle", 0)
        ticks += interval
    return ticks


def sum_thread_millis(samples: list[Sample]) -> Counter[str]:
    """Threads are grouped by their names without the number."""
    millis: Counter[str] = Counter()
    for earlier, later in pairwise(samples):
        for thread_id, (name, seconds) in later.threads.items():
            millis[re.sub(r"[-#]\d.*", "", name)] += round(1000 * (seconds - earlier.threads.get(thread_id, (name, 0))[1]))
    return millis


def print_breakdown(report: Record, run_directory: Path, samples_by_worker: dict[str, list[Sample]]) -> None:
    download_times = [path.stat().st_mtime for path in (run_directory / "results").iterdir()]
    end_time = max(download_times)
    start_time = end_time - report["scan_seconds"]
    timelines = {node_id: [sample for sample in samples if abs(2 * sample.epoch_seconds - start_time - end_time)
                           <= report["scan_seconds"] + 2 * SAMPLE_INTERVAL_SECONDS] for node_id, samples in samples_by_worker.items()}
    read_times = {node_id: [epoch - start_time for epoch in list_changes(samples, lambda sample: sample.counters["scan_bytes_read"])]
                  for node_id, samples in timelines.items()}
    write_times = [list_changes(samples, lambda sample: sample.written_bytes)[-1] - start_time for samples in timelines.values()]
    last_reads = [times[-1] for times in read_times.values()]
    print(f"{report['scan_count']} scans, {report['concurrency']} at once, {report['rate']:.0f} queries/s, {report['detection_count']} detections:"
          f" {report['scan_seconds']:.1f} s, {report['counters']['scan_bytes_read'] / 1e9:.1f} GB read, {report['problems']['failed_count']} failed")
    print("seconds until 50% / 90% / all of the workers made their first read:", describe_quantiles([times[0] for times in read_times.values()]))
    print("  their last read:", describe_quantiles(last_reads))
    print("  their last write:", describe_quantiles(write_times))
    print("  of the results were downloaded:", describe_quantiles([epoch - start_time for epoch in download_times]))
    print("interactive p50 / p99, ms:", ", ".join(f"{name} {float(millis['p50']):.0f} / {float(millis['p99']):.0f}"
                                                 for name, millis in report["interactive_millis"].items()))
    limit_time = start_time + find_quantile(last_reads, 0.9)
    heads = [[sample for sample in samples if sample.epoch_seconds <= limit_time] for samples in timelines.values()]
    ticks, millis = (sum(map(function, heads), Counter[str]()) for function in (sum_core_ticks, sum_thread_millis))
    print("workers' cores until 90% made their last read:", describe_shares(ticks.most_common(), ticks.total()))
    print("  by thread:", describe_shares(millis.most_common(LISTED_THREAD_GROUP_COUNT), 1000 * ticks.total() / os.sysconf("SC_CLK_TCK")))
    for node_id in sorted(timelines, key=lambda node_id: read_times[node_id][-1]):
        first, last = timelines[node_id][0], timelines[node_id][-1]
        print(f"  {node_id}: last read {read_times[node_id][-1]:.1f} s, processor {(last.counters['cpu_nanos'] - first.counters['cpu_nanos']) / 1e9:.1f} s,"
              f" read {(last.counters['scan_bytes_read'] - first.counters['scan_bytes_read']) / 1e9:.2f} GB,"
              f" wrote {(last.written_bytes - first.written_bytes) / 1e6:.0f} MB")
    slowest_scans = sorted(read_records(run_directory / "scans.jsonl"), key=lambda scan: -scan["seconds"])[:5]
    print("slowest scans:", ", ".join(f"{scan['template']} {scan['seconds']:.1f} s ({scan['row_count']} rows)" for scan in slowest_scans), flush=True)


def pin_nodes(arguments: argparse.Namespace, cluster_directory: Path) -> list[Worker]:
    """The other nodes, this process and the client share the cores that no worker has."""
    cores, workers = sorted(os.sched_getaffinity(0)), []
    nodes = json.loads(run_command("cluster", "status", "--dir", cluster_directory, "--json"))["nodes"]
    for node in nodes:
        if node["role"] == "worker":
            workers.append(Worker(node["id"], node["pid"], frozenset(cores.pop() for _ in range(arguments.worker_cores))))
            pin_process(node["pid"], workers[-1].cores)
    for pid in (os.getpid(), *(node["pid"] for node in nodes if node["role"] != "worker")):
        pin_process(pid, frozenset(cores))
    return workers


def measure_run(arguments: argparse.Namespace, workers: list[Worker], load: str, seed: int) -> None:
    scan_count, concurrency, rate = load.split(",")
    run_directory = arguments.directory / "run"
    shutil.rmtree(run_directory, ignore_errors=True)
    urls = [f"http://127.0.0.1:{arguments.port + index}" for index in range(2)]
    samples = []
    with subprocess.Popen([LAUNCHER, "benchmark", "--url", ",".join(urls), "--output", run_directory, "--warmup=0", "--alone=none", f"--seed={seed}",
                           f"--scans={scan_count}", f"--concurrency={concurrency}", f"--rate={rate}"], stdout=subprocess.DEVNULL) as client:
        while client.poll() is None:
            samples.append(sample_workers(urls[0], workers))
            time.sleep(max(0.0, samples[-1][workers[0].node_id].epoch_seconds + SAMPLE_INTERVAL_SECONDS - time.time()))
    report = json.loads((run_directory / "report.json").read_text())
    print_breakdown(report, run_directory, {worker.node_id: [sample[worker.node_id] for sample in samples] for worker in workers})
    print(*report["problems"]["messages"][:3], sep="\n")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="for the cluster, which later runs reuse, and the last run's results")
    parser.add_argument("--objects", type=int, default=8_000_000, help="of the generated release, which has two replicas")
    parser.add_argument("--workers", type=int, default=12, help="worker processes")
    parser.add_argument("--worker-cores", type=int, default=2, help="cores to which each worker is pinned")
    parser.add_argument("--loads", nargs="+", default=["80,80,500"] * 3, metavar="SCANS,CONCURRENCY,RATE", help="runs, in order; the first ones warm up")
    parser.add_argument("--port", type=int, default=8080, help="of the first coordinator")
    parser.add_argument("cluster_options", nargs="*", help="options of skyshard cluster start, after --")
    arguments = parser.parse_args()
    if arguments.workers * arguments.worker_cores >= len(os.sched_getaffinity(0)):
        parser.error(f"--workers={arguments.workers} with --worker-cores={arguments.worker_cores} leave no core for the other nodes")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    cluster_directory = arguments.directory / "cluster"
    run_command("cluster", "start", "--dir", cluster_directory, "--port", arguments.port, f"--workers={arguments.workers}",
                f"--worker-cores={arguments.worker_cores}", *arguments.cluster_options)
    try:
        if not (cluster_directory / "generated").exists():
            print(run_command("release", "generate", "dr1", "--url", f"http://127.0.0.1:{arguments.port}", "--objects", arguments.objects,
                              "--replication=2", "--publish"))
            (cluster_directory / "generated").touch()
        workers = pin_nodes(arguments, cluster_directory)
        for index, load in enumerate(arguments.loads):
            measure_run(arguments, workers, load, seed=index + 1)
    finally:
        run_command("cluster", "stop", "--dir", cluster_directory)


if __name__ == "__main__":
    main()
