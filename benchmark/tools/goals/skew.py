"""The time of one pass of 80 scans on 12 workers, with unequal chunks and with a slow worker."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from threading import Event, Thread

from goals.session import Session

WORKER_COUNT = 12
CORES_PER_WORKER = 2
# The slow worker runs for this long, and is then stopped for three times as long.
RUN_SECONDS = 0.005


def pin_process(pid: int, cores: list[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            os.sched_setaffinity(int(thread.name), cores)
        except ProcessLookupError:
            pass  # The thread has ended since the listing.


@contextmanager
def slow_process(pid: int) -> Iterator[None]:
    stop = Event()

    def interrupt_periodically() -> None:
        while not stop.wait(RUN_SECONDS):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(3 * RUN_SECONDS)
            os.kill(pid, signal.SIGCONT)

    thread = Thread(target=interrupt_periodically)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def time_pass(session: Session, index: int, warmup_count: int = 0) -> float:
    return session.run_benchmark(scans=80, rate=0, warmup=warmup_count, alone="none", no_extractions=True,
                                 seed=session.arguments.seed + index)["scan_seconds"]


def measure_skew(session: Session) -> None:
    """12 workers of 2 cores with a third of the objects: adaptive chunks, one worker at quarter speed, and a fixed grid"""
    cores = sorted(os.sched_getaffinity(0))
    indexes = range(session.arguments.repetitions)
    seconds: dict[str, list[float]] = {"adaptive": [], "slow worker": []}
    with session.start_temporary_cluster(f"--workers={WORKER_COUNT}", f"--worker-cores={CORES_PER_WORKER}") as directory:
        session.generate_release("adaptive", session.arguments.objects // 3, "--replication=2")
        pids = session.list_worker_pids(directory)
        time_pass(session, -1, warmup_count=320)
        for index, pid in enumerate(pids):
            pin_process(pid, [cores[(CORES_PER_WORKER * index + offset) % len(cores)] for offset in range(CORES_PER_WORKER)])
        for index in indexes:
            seconds["adaptive"].append(time_pass(session, index))
            with slow_process(pids[index % WORKER_COUNT]):
                seconds["slow worker"].append(time_pass(session, index))
        # At order 4, the largest of the 3,072 chunks has about 19 times the mean size.
        session.generate_release("grid", session.arguments.objects // 3, "--replication=2", "--grid-order=4")
        time_pass(session, -1)
        seconds["fixed grid"] = [time_pass(session, index) for index in indexes]
    for name, runs in seconds.items():
        print(f"{name}, seconds:", *(f"{each:.2f}" for each in runs), f"({median(runs) / median(seconds['adaptive']) - 1:+.0%})")
