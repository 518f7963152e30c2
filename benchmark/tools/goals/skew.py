"""The time of one pass of 80 scans on 12 workers, with unequal chunks and with a slow worker."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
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


def time_passes(session: Session) -> list[float]:
    return [time_pass(session, index) for index in range(session.arguments.repetitions)]


def measure_skew(session: Session) -> None:
    """12 workers of 2 cores with a third of the objects: a fixed grid, adaptive chunks, and one worker at quarter speed"""
    cores = sorted(os.sched_getaffinity(0))
    object_count = session.arguments.objects // 3
    # At order 4, the largest of the 3,072 chunks has about 19 times the mean size. The adaptive cells of "small_chunks"
    # are about as many, which separates the cost of skew from the cost of more chunks.
    releases = {"small_chunks": [f"--chunk-size={max(100_000, object_count * 2)}"], "grid": ["--grid-order=4"], "default": []}
    with session.start_temporary_cluster(f"--workers={WORKER_COUNT}", f"--worker-cores={CORES_PER_WORKER}") as directory:
        pids = session.list_worker_pids(directory)
        for release_index, (name, options) in enumerate(releases.items()):
            for pid in pids:
                pin_process(pid, cores)
            print(session.generate_release(name, object_count, "--replication=2", *options).splitlines()[0])
            if release_index > 0:
                session.run_command("release", "drop", "--url", session.url, list(releases)[release_index - 1])
            time_pass(session, -1, warmup_count=0 if release_index else 400)
            for index, pid in enumerate(pids):
                pin_process(pid, [cores[(CORES_PER_WORKER * index + offset) % len(cores)] for offset in range(CORES_PER_WORKER)])
            print(" seconds:", *(f"{seconds:.2f}" for seconds in time_passes(session)), flush=True)
        # These passes come last, because chunks stay with the worker that took them over.
        with slow_process(pids[0]):
            print(" with a slow worker:", *(f"{seconds:.2f}" for seconds in time_passes(session)), flush=True)
