#!/usr/bin/env python3
"""Runs the survey day beside personal tables, uploads, row limits, aborts and closed connections, on nodes of 1 GB.

Fails if a node exits, an answer is wrong, lookups exceed 2 s at p99 in any 10 s, or a resource keeps growing. Needs Linux,
a JDK in JAVA_HOME, and Python's duckdb and requests.
"""

import argparse
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import requests

ROOT = Path(__file__).resolve().parents[2]
NODE_IDS = ("coordinator-0", "coordinator-1", "worker-0", "worker-1", "worker-2", "metadata-0")
TIMEOUT_SECONDS = 600
# The last third of the run may exceed the middle third by half, and by this much.
GROWTH_TOLERANCES = {"heap MB": 30, "direct MB": 30, "threads": 30, "descriptors": 100, "files": 300}


def run_command(*arguments: object) -> str:
    return subprocess.run([str(argument) for argument in arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def fetch_rows(url: str, sql: str, upload: str | None = None, **parameters: str) -> list[str]:
    form = {"QUERY": sql, "FORMAT": "csv", **parameters} | ({"UPLOAD": "ids,param:ids"} if upload else {})
    files = {"ids": ("ids.csv", upload)} if upload else None
    response = requests.post(f"{url}/tap/sync", form, files=files, timeout=TIMEOUT_SECONDS)
    if not response.ok:
        raise RuntimeError(f"{sql} got status {response.status_code}: {response.text}")
    return response.text.splitlines()[1:]


def check_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"{name} is {actual}; expected {expected}")


def use_personal_table(url: str, generator: random.Random, object_ids: list[int]) -> None:
    modulus = generator.choice((1, 3, 211))
    expected_ids = [object_id for object_id in object_ids if object_id % modulus == 0]
    table = f"mydb.t{generator.getrandbits(48)}"
    fetch_rows(url, f"CREATE TABLE {table} AS SELECT object_id, ra, dec FROM object WHERE MOD(object_id, {modulus}) = 0")
    joined = fetch_rows(url, f"SELECT COUNT(*), SUM(o.object_id) FROM {table} JOIN object AS o USING (object_id)")
    check_equal("the join with a personal table", joined, [f"{len(expected_ids)},{sum(expected_ids)}"])
    for _ in range(5):
        check_equal("the row count of TOP 5", len(fetch_rows(url, f"SELECT TOP 5 * FROM {table}")), 5)
    fetch_rows(url, f"DROP TABLE {table}")


def join_upload(url: str, generator: random.Random, object_ids: list[int]) -> None:
    ids = generator.sample(object_ids, generator.choice((100, 5000, 50_000)))
    sql = "SELECT COUNT(*), SUM(object_id) FROM TAP_UPLOAD.ids JOIN object ON object_id = id"
    check_equal("the join with an upload", fetch_rows(url, sql, "\n".join(["id", *map(str, ids)])), [f"{len(ids)},{sum(ids)}"])


def limit_rows(url: str, generator: random.Random, _: list[int]) -> None:
    limit = generator.choice((1, 1000, 20_000))
    check_equal("the row count under MAXREC", len(fetch_rows(url, "SELECT * FROM object", MAXREC=str(limit))), limit)


def abort_job(url: str, generator: random.Random, _: list[int]) -> None:
    form = {"QUERY": "SELECT * FROM detection WHERE MOD(detection_id, 20) = 0 ORDER BY mjd", "PHASE": "RUN"}
    job_url = requests.post(f"{url}/tap/async", form, timeout=TIMEOUT_SECONDS).url
    time.sleep(generator.random())
    response = requests.post(f"{job_url}/phase", {"PHASE": "ABORT"}, timeout=TIMEOUT_SECONDS)
    phase = requests.get(f"{job_url}/phase", timeout=TIMEOUT_SECONDS).text
    check_equal("the outcome of an abort", (response.status_code, phase), (403, "COMPLETED") if phase == "COMPLETED" else (200, "ABORTED"))


def close_download(url: str, _: random.Random, __: list[int]) -> None:
    with requests.post(f"{url}/tap/sync", {"QUERY": "SELECT * FROM object"}, stream=True, timeout=TIMEOUT_SECONDS) as response:
        check_equal("the length of a download's start", len(response.raw.read(100_000)), 100_000)


def repeat_until(deadline: float, action: Callable[[], object]) -> int:
    count = 0
    while time.monotonic() < deadline:
        action()
        count += 1
    return count


def measure_node(directory: Path, node_id: str) -> dict[str, float]:
    """Includes a full collection."""
    pid = (directory / "run" / f"{node_id}.pid").read_text().split()[0]
    jcmd = Path(os.environ["JAVA_HOME"]) / "bin" / "jcmd"
    native_kilobytes = re.findall(r"Other \(reserved=(\d+)KB", run_command(jcmd, pid, "VM.native_memory"))
    return {
        "heap MB": int(run_command(jcmd, pid, "GC.class_histogram").split()[-1]) / 1e6,
        "direct MB": int(native_kilobytes[0]) / 1e3,
        "threads": len(os.listdir(f"/proc/{pid}/task")),
        "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
        "files": sum(len(names) for _, _, names in os.walk(directory / "data" / node_id)),
    }


def list_growing_resources(samples: list[dict[str, dict[str, float]]]) -> list[str]:
    """Compares the least values, since a leak raises them and a burst does not."""
    third = len(samples) // 3
    failures = []
    for node_id in NODE_IDS:
        for name, tolerance in GROWTH_TOLERANCES.items():
            middle, last = (min(sample[node_id][name] for sample in part) for part in (samples[third:-third], samples[-third:]))
            print(f"{node_id} {name}: {middle:.0f}, then {last:.0f}")
            if last > 1.5 * middle + tolerance:
                failures.append(f"{node_id} {name} grew from {middle:.0f} to {last:.0f}")
    return failures


def run_load(launcher: Path, directory: Path, urls: list[str], seconds: int) -> list[str]:
    """Returns the failures."""
    object_ids = [int(row) for row in fetch_rows(urls[0], "SELECT object_id FROM object")]
    deadline = time.monotonic() + seconds
    samples: list[dict[str, dict[str, float]]] = []
    worst_millis: list[float] = []

    def run_survey_day() -> None:
        output = directory / "survey-day"
        run_command(launcher, "benchmark", f"--url={','.join(urls)}", f"--output={output}", f"--seed={len(samples)}",
                    "--scans=80", "--rate=100", "--alone=none")
        worst_millis.append(json.loads((output / "report.json").read_text())["worst_window"]["p99_millis"])
        run_command(sys.executable, ROOT / "benchmark/tools/verify_answers.py", output, f"--data={directory / 'export'}")
        shutil.rmtree(output)
        samples.append({node_id: measure_node(directory / "cluster", node_id) for node_id in NODE_IDS})
        print(f"survey day {len(samples)}: p99 of {worst_millis[-1]:.0f} ms in the worst 10 s", flush=True)

    def run_client(action: Callable[[str, random.Random, list[int]], None]) -> None:
        generator = random.Random(action.__name__)

        def run_action() -> None:
            action(generator.choice(urls), generator, object_ids)
            time.sleep(0.5)

        print(f"{action.__name__} ran {repeat_until(deadline, run_action)} times", flush=True)

    with ThreadPoolExecutor(5) as pool:
        clients = [pool.submit(run_client, action) for action in (use_personal_table, join_upload, limit_rows, abort_job, close_download)]
        repeat_until(deadline, run_survey_day)
    return (
        [str(client.exception()) for client in clients if client.exception()]
        + [f"lookups had a p99 of {millis:.0f} ms" for millis in worst_millis if millis > 2000]
        + list_growing_resources(samples)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory, for about 5 GB")
    parser.add_argument("--seconds", type=int, default=1800)
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("--launcher", type=Path, default=ROOT / "bin/skyshard")
    arguments = parser.parse_args()
    urls = [f"http://127.0.0.1:{arguments.port + index}" for index in range(2)]
    cluster_option = f"--dir={arguments.directory / 'cluster'}"
    try:
        run_command(arguments.launcher, "cluster", "start", cluster_option, f"--port={arguments.port}", "--metadata=3",
                    "--coordinators=2", "--workers=3", "--worker-cores=2", "--worker-memory=1g", "--coordinator-memory=1g",
                    "--set=job.retention=2m", "--jvm-option=-XX:NativeMemoryTracking=summary")
        run_command(arguments.launcher, "release", "generate", "dr1", f"--url={urls[0]}", "--objects=150000", "--publish")
        run_command(arguments.launcher, "release", "export", "dr1", arguments.directory / "export", f"--url={urls[0]}")
        failures = run_load(arguments.launcher, arguments.directory, urls, arguments.seconds)
    finally:
        run_command(arguments.launcher, "cluster", "stop", cluster_option)
    sys.exit("\n".join(failures) or 0)


if __name__ == "__main__":
    main()
