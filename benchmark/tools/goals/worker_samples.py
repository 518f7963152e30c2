"""Samples what each pinned worker does, from the kernel's accounting and the node counters."""

import json
import os
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlopen

# The columns of /proc/stat.
CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


@dataclass(frozen=True)
class Worker:
    node_id: str
    pid: int
    cores: frozenset[int]


@dataclass(frozen=True)
class Sample:
    """Cumulative values of one worker, except for the gauges among `counters`."""

    epoch_seconds: float
    core_ticks: Counter[str]
    threads: dict[int, tuple[str, float]]
    counters: dict[str, int]
    written_bytes: int


def pin_process(pid: int, cores: frozenset[int]) -> None:
    """Later threads inherit the affinity of the thread that starts them."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            os.sched_setaffinity(int(task.name), cores)
        except ProcessLookupError:
            continue


def read_threads(pid: int) -> dict[int, tuple[str, float]]:
    """Return the name and processor seconds of each thread."""
    threads = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            threads[int(task.name)] = ((task / "comm").read_text().strip(), int((task / "schedstat").read_text().split()[0]) / 1e9)
        except (FileNotFoundError, ProcessLookupError):
            continue
    return threads


def read_core_ticks() -> dict[int, Counter[str]]:
    ticks_by_core: dict[int, Counter[str]] = {}
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name.startswith("cpu") and name != "cpu":
            ticks_by_core[int(name[3:])] = Counter(dict(zip(CORE_STATES, map(int, ticks), strict=False)))
    return ticks_by_core


def sample_workers(url: str, workers: list[Worker]) -> dict[str, Sample]:
    with urlopen(f"{url}/admin/counters") as response:
        counters = json.load(response)
    epoch_seconds, core_ticks = time.time(), read_core_ticks()
    samples = {}
    for worker in workers:
        io_counts = dict(line.split(": ") for line in Path(f"/proc/{worker.pid}/io").read_text().splitlines())
        samples[worker.node_id] = Sample(epoch_seconds, sum((core_ticks[core] for core in worker.cores), Counter()),
                                         read_threads(worker.pid), counters[worker.node_id], int(io_counts["write_bytes"]))
    return samples
