#!/usr/bin/env python3
"""Run a command while the workers of a local cluster read from emulated disks. Requires root and the blkio controller of cgroup v1.

Each disk is a cgroup that limits the reads that reach the block device, so reads from the page cache are not limited. The workers' files
leave the page cache first. Start the cluster with --set=scan.page_cache=SIZE to give each worker a cache of that size.
"""

import argparse
import math
import os
import random
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup/blkio")
UPDATE_INTERVAL_SECONDS = 1.0
NOISE_CORRELATION_SECONDS = 5.0


@dataclass
class Disk:
    cgroup: Path
    device: str
    pid_files: list[Path]
    bytes_per_second: float
    operations_per_second: float
    deviation: float = 0.0

    def update_limits(self, noise: float, generator: random.Random) -> None:
        """Multiply both limits by a log-normal factor with mean 1, whose logarithm has the standard deviation `noise`."""
        correlation = math.exp(-UPDATE_INTERVAL_SECONDS / NOISE_CORRELATION_SECONDS)
        self.deviation = correlation * self.deviation + generator.gauss(0, noise * math.sqrt(1 - correlation**2))
        factor = math.exp(self.deviation - noise**2 / 2)
        for name, limit in (("bps", self.bytes_per_second), ("iops", self.operations_per_second)):
            (self.cgroup / f"blkio.throttle.read_{name}_device").write_text(f"{self.device} {math.ceil(limit * factor)}")

    def attach_workers(self) -> None:
        """Add the workers that are running and not yet in the cgroup, such as a restarted one."""
        attached_pids = (self.cgroup / "cgroup.procs").read_text().split()
        for pid_file in self.pid_files:
            # The marker in the command line shows that no other process has reused the PID.
            with suppress(FileNotFoundError, ProcessLookupError, ValueError):
                pid, marker = pid_file.read_text().split()
                if pid not in attached_pids and marker in Path(f"/proc/{pid}/cmdline").read_text():
                    (self.cgroup / "cgroup.procs").write_text(pid)

    def read_total(self, name: str) -> int:
        match = re.search(rf"^{self.device} Read (\d+)", (self.cgroup / f"blkio.throttle.{name}").read_text(), re.MULTILINE)
        return int(match[1]) if match else 0


@contextmanager
def create_cgroup(name: str) -> Iterator[Path]:
    """Create a child of this process's cgroup, so that the limits of that one still apply. On exit, its processes move to the parent."""
    parent = CGROUP_ROOT / next(line.split(":/", 1)[1] for line in Path("/proc/self/cgroup").read_text().splitlines() if ":blkio:" in line)
    cgroup = parent / name
    cgroup.mkdir()
    try:
        yield cgroup
    finally:
        for pid in (cgroup / "cgroup.procs").read_text().split():
            with suppress(ProcessLookupError):
                (parent / "cgroup.procs").write_text(pid)
        cgroup.rmdir()


def find_device(directory: Path) -> str:
    """Return MAJOR:MINOR of the whole block device, since a cgroup cannot limit a partition."""
    number = directory.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    if not device.exists():
        sys.exit(f"--dir={directory} is not on a block device")
    return ((device.parent if (device / "partition").exists() else device) / "dev").read_text().strip()


def evict_files(directory: Path) -> None:
    """Pages that a running worker has mapped stay cached."""
    for path in directory.rglob("*.parquet"):
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_with_disks(command: list[str], disks: list[Disk], noise: float, generator: random.Random) -> int:
    for disk in disks:
        disk.update_limits(noise, generator)
        disk.attach_workers()
    with subprocess.Popen(command) as process:
        try:
            while True:
                with suppress(subprocess.TimeoutExpired):
                    return process.wait(UPDATE_INTERVAL_SECONDS)
                for disk in disks:
                    disk.attach_workers()
                    if noise:
                        disk.update_limits(noise, generator)
        finally:
            process.terminate()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="of a running local cluster")
    parser.add_argument("--mib-per-second", type=float, default=60, help="a disk's limit for each of its workers (default: %(default)s)")
    parser.add_argument("--operations-per-second", type=float, default=1500, help="likewise (default: %(default)s)")
    parser.add_argument("--workers-per-disk", type=int, default=1, help="consecutive workers that share a disk (default: %(default)s)")
    parser.add_argument("--noise", type=float, default=0.1, help="the relative standard deviation of a disk's limits over time (default: %(default)s)")
    parser.add_argument("--first-disk-speed", type=float, default=1, help="a factor for the limits of one disk, such as 0.25 (default: %(default)s)")
    parser.add_argument("--keep-cache", action="store_true", help="do not evict the workers' files")
    parser.add_argument("--seed", type=int, default=1, help="of the noise (default: %(default)s)")
    parser.add_argument("command", nargs="+", help="after --; its exit status becomes this tool's")
    arguments = parser.parse_args()
    for name in ("mib_per_second", "operations_per_second", "workers_per_disk", "first_disk_speed"):
        if not 0 < getattr(arguments, name) < math.inf:
            parser.error(f"--{name.replace('_', '-')}={getattr(arguments, name)} is not a positive number")
    if not 0 <= arguments.noise <= 1:
        parser.error(f"--noise={arguments.noise} is not between 0 and 1")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    pid_files = sorted(arguments.dir.glob("run/worker-*.pid"), key=lambda path: int(path.stem.removeprefix("worker-")))
    if not pid_files:
        sys.exit(f"--dir={arguments.dir} has no run/worker-N.pid; run 'skyshard cluster start' first")
    if not os.access(CGROUP_ROOT / "cgroup.procs", os.W_OK):
        sys.exit(f"{CGROUP_ROOT} is not a writable hierarchy of cgroup v1")
    device = find_device(arguments.dir)
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with ExitStack() as cgroups:
        disks = []
        for index in range(0, len(pid_files), arguments.workers_per_disk):
            members = pid_files[index:index + arguments.workers_per_disk]
            factor = len(members) * (arguments.first_disk_speed if index == 0 else 1)
            cgroup = cgroups.enter_context(create_cgroup(f"skyshard-{os.getpid()}-disk-{index}"))
            disks.append(Disk(cgroup, device, members, factor * arguments.mib_per_second * 2**20, factor * arguments.operations_per_second))
        if not arguments.keep_cache:
            evict_files(arguments.dir / "data")
        status = run_with_disks(arguments.command, disks, arguments.noise, random.Random(arguments.seed))
        for disk in disks:
            print(f"disk of {', '.join(path.stem for path in disk.pid_files)}: {disk.read_total('io_service_bytes') / 1e6:.0f} MB"
                  f" in {disk.read_total('io_serviced')} reads", file=sys.stderr)
    return status


if __name__ == "__main__":
    sys.exit(main())
