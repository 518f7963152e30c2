#!/usr/bin/env python3
"""Print where typical and slow lookups spent their time, from the query logs of coordinators (http/queries.log in their data directories).

The columns after the phases describe the task whose answer came last: the time before its request, which is a hedge's delay or an earlier
stage; its round trip; the part of that on the worker; and of that, the wait for a slot, processor time and reads.
"""

import argparse
import gzip
import json
import math
import sys
from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import Any

Event = dict[str, Any]
PHASES = ("admission", "planning", "pruning", "execution", "delivery")
TASK_FIELDS = ("start", "round_trip", "worker", "queue", "processor", "read")
PERCENTILE_RANGES = ((40, 60), (90, 99), (99, 100))
LISTED_WORKER_COUNT = 5


def read_lookups(path: Path, start_time: float, end_time: float) -> Iterator[Event]:
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
        for line in lines:
            # A coordinator may still be writing the last line.
            if line.endswith("\n") and "last_task" in (event := json.loads(line)) and event["kind"] == "sync":
                if start_time <= datetime.fromisoformat(event["time"]).timestamp() <= end_time:
                    yield event


def list_micros(event: Event) -> list[int]:
    return [event["duration_micros"], *(event["phase_micros"].get(phase, 0) for phase in PHASES),
            *(event["last_task"][f"{field}_micros"] for field in TASK_FIELDS)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("logs", type=Path, nargs="+", help="plain or .gz")
    parser.add_argument("--start", type=float, default=0, help="in seconds since 1970")
    parser.add_argument("--end", type=float, default=math.inf, help="likewise")
    arguments = parser.parse_args()
    events = sorted((event for path in arguments.logs for event in read_lookups(path, arguments.start, arguments.end)),
                    key=lambda event: event["duration_micros"])
    if len(events) < 100:
        sys.exit(f"expected at least 100 lookups between --start and --end, but the logs have {len(events)}")
    print(f"Mean milliseconds of {len(events):,} lookups")
    print(*(f"{title:>10}" for title in ("percentile", "total", *PHASES, *TASK_FIELDS)))
    for low, high in PERCENTILE_RANGES:
        columns = zip(*map(list_micros, events[len(events) * low // 100:len(events) * high // 100]), strict=True)
        print(f"{low} to {high}".rjust(10), *(f"{fmean(micros) / 1000:10.1f}" for micros in columns))
    workers = Counter(event["last_task"]["worker"] for event in events[len(events) * 99 // 100:])
    print("Last workers of the slowest 1%:", ", ".join(f"{worker} ({count})" for worker, count in workers.most_common(LISTED_WORKER_COUNT)))


if __name__ == "__main__":
    main()
