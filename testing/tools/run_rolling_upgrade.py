#!/usr/bin/env python3
"""Upgrades a local cluster node by node, as docs/deployment.md describes, and compares every answer during the upgrade."""

import argparse
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import requests

CHECKOUT = Path(__file__).resolve().parents[2]
WORKER_COUNT = 4
COORDINATOR_COUNT = 2
TIMEOUT_SECONDS = 600
# The last bit of these functions can change between versions. A count of distinct values shows whether all workers of a query agree.
ROUNDED_KEYS = (
    "POWER(1.1 + detector / 7.0 + MOD(visit_id, 50) / 911.0, 3)",
    "POWER(0.3 + detector + MOD(visit_id, 50) / 911.0, -2)",
    "ATAN2(detector + 0.5, 3.3)",
    "DISTANCE(0, 0, detector + 0.1, 11)",
)
QUERIES = (
    "SELECT COUNT(*), SUM(psf_flux), AVG(mjd), STDDEV(ap_flux), MIN(band), MAX(dec), CORR(psf_flux, ap_flux) FROM detection",
    "SELECT MEDIAN(psf_flux), PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY mjd), COUNT(DISTINCT detection_id) FROM detection",
    "SELECT band, MEDIAN(psf_flux), COUNT(DISTINCT detector), MAX(band), BOOL_OR(flags > 0) FROM detection GROUP BY ROLLUP (band)",
    "SELECT MOD(detection_id, 50021) AS k, band, COUNT(*), SUM(psf_flux), MIN(mjd) FROM detection GROUP BY k, band",
    "SELECT COUNT(*), SUM(n * n) FROM (SELECT mjd, CAST(detector / 50 AS VARCHAR) AS v, COUNT(*) AS n FROM detection GROUP BY mjd, v) AS t",
    "SELECT COUNT(*), SUM(a.psf_flux) FROM detection AS a JOIN detection AS b ON a.x = b.y",
    "SELECT detection_id, psf_flux FROM detection WHERE detector < 30 ORDER BY psf_flux, detection_id",
    "SELECT SUM(r * MOD(detection_id, 97)) FROM (SELECT detection_id, RANK() OVER (PARTITION BY visit_id ORDER BY x) AS r FROM detection) AS t",
    "SELECT TOP 50 detection_id FROM detection ORDER BY ap_flux, detection_id",
    "SELECT v.band, COUNT(*), AVG(o.ebv) FROM object AS o JOIN detection AS d USING (object_id) JOIN visit AS v USING (visit_id) GROUP BY 1",
    "SELECT a.object_id, b.object_id FROM object AS a JOIN object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.001 AND a.ra < b.ra",
    "SELECT object_id, GALACTIC_LONGITUDE(ra, dec), GALACTIC_LATITUDE(ra, dec) FROM object",
    "SELECT object_id, EXP(ebv), LN(ra), SIN(dec), POWER(ra, 1.7), MOD(ra, 0.7), ROUND(dec, 3), CAST(ebv AS VARCHAR) FROM object",
    "SELECT COUNT(*) FROM object WHERE 1 = CONTAINS(POINT(ra, dec), CIRCLE(266, -29, 20))",
    "SELECT u.id, o.object_id FROM TAP_UPLOAD.targets AS u JOIN object AS o ON DISTANCE(u.ra, u.dec, o.ra, o.dec) < 0.001",
    "SELECT u.id, COUNT(*) FROM TAP_UPLOAD.targets AS u JOIN detection AS d ON d.object_id = u.id GROUP BY u.id",
    # Kept rows, prefilters, nearest neighbors and counts over an inequality, whose plans changed in 0.6.0.
    "WITH s AS (SELECT psf_flux AS f FROM detection WHERE MOD(detection_id, 9) = 0) "
    "SELECT MEDIAN(ABS(f - m)), COUNT(*) FROM s, (SELECT MEDIAN(f) AS m FROM s) AS t",
    "SELECT d.detection_id, d.psf_flux FROM object AS o JOIN detection AS d USING (object_id) WHERE MOD(o.object_id, 997) = 1",
    "SELECT COUNT(*), SUM(psf_flux) FROM detection WHERE MOD(visit_id, 500) = 7",
    "SELECT i, j FROM (SELECT a.object_id AS i, b.object_id AS j, ROW_NUMBER() OVER (PARTITION BY a.object_id "
    "ORDER BY DISTANCE(a.ra, a.dec, b.ra, b.dec), b.object_id) AS n FROM object AS a, object AS b WHERE MOD(a.tract, 5) = 0) AS t WHERE n <= 3",
    "SELECT a.object_id, COUNT(*) FROM object AS a JOIN object AS b ON a.ebv < b.ebv GROUP BY a.object_id",
    *(f"SELECT COUNT(DISTINCT {key}) FROM detection" for key in ROUNDED_KEYS),
)
TABLE_SOURCE = "SELECT object_id, ra, dec, tract FROM object WHERE MOD(tract, 3) = 0"
TABLE_QUERIES = (
    "SELECT COUNT(*), SUM(d.psf_flux) FROM {table} AS t JOIN detection AS d USING (object_id)",
    "SELECT COUNT(*), SUM(o.ebv) FROM {table} AS t JOIN object AS o ON DISTANCE(t.ra, t.dec, o.ra, o.dec) < 0.001",
)


def run_command(launcher: Path, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    process = subprocess.run([launcher, *map(str, arguments)], capture_output=True, text=True, check=False, timeout=TIMEOUT_SECONDS)
    if check and process.returncode:
        raise RuntimeError(f"skyshard {arguments} exited with {process.returncode}: {process.stderr}")
    return process


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} within {TIMEOUT_SECONDS} s")
        time.sleep(0.2)


def build_launcher(version: str) -> Path:
    """Returns the launcher that version names, or else that of the commit version, built under target/."""
    if Path(version).is_file():
        return Path(version).resolve()
    directory = CHECKOUT / "target" / "released" / version
    if not directory.exists():
        archive = subprocess.check_output(["git", "archive", version], cwd=CHECKOUT)
        directory.mkdir(parents=True)
        subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    run_command(directory / "bin" / "skyshard", "--version")
    return directory / "bin" / "skyshard"


@dataclass
class Client:
    """Sends each request to a coordinator that is not being restarted, as a load balancer would."""

    urls: list[str]
    upload: str = ""
    stopped_url: str = ""
    request_count: int = 0

    def send_request(self, path: str, sql: str | None = None, is_repeatable: bool = True) -> requests.Response:
        while True:
            self.request_count += 1
            urls = [url for url in self.urls if url != self.stopped_url]
            url = urls[self.request_count % len(urls)]
            form = {"LANG": "ADQL", "FORMAT": "csv", "QUERY": sql, "MAXREC": "10000000"} | (
                {"PHASE": "RUN"} if path == "/tap/async" else {}
            )
            files = {"targets": ("targets.csv", self.upload)} if sql and "TAP_UPLOAD" in sql else None
            form |= {"UPLOAD": "targets,param:targets"} if files else {}
            try:
                response = requests.request(
                    "POST" if sql else "GET",
                    url + path,
                    data=form if sql else None,
                    files=files,
                    allow_redirects=False,
                    timeout=TIMEOUT_SECONDS,
                )
                if response.status_code >= 400:
                    raise RuntimeError(f"{url}{path} gave status {response.status_code}: {response.text[-600:]}")
                return response
            except (RuntimeError, requests.RequestException):
                # A request in progress on a coordinator that stops may fail.
                if url != self.stopped_url:
                    raise
                if not is_repeatable:
                    raise InterruptedError from None

    def run_query(self, sql: str) -> str:
        return str(self.send_request("/tap/sync", sql).text)

    def run_job(self, sql: str) -> str:
        """Returns the path of the completed job."""
        location = self.send_request("/tap/async", sql, sql.startswith("SELECT")).headers["Location"]
        path = "/tap/async/" + str(location).rsplit("/", 1)[1]
        wait_until(lambda: self.send_request(f"{path}/phase").text.strip() not in ("QUEUED", "EXECUTING"), f"{path} did not end")
        if (phase := self.send_request(f"{path}/phase").text.strip()) != "COMPLETED":
            raise RuntimeError(f"{path} ended in phase {phase}: {self.send_request(f'{path}/error').text[-600:]}")
        return path

    def fetch_result(self, job_path: str) -> str:
        return str(self.send_request(f"{job_path}/results/result").text)


def normalize_rows(sql: str, text: str) -> list[str]:
    rows = text.splitlines()[1:]
    return rows if "ORDER BY" in sql.rsplit(")", 1)[-1] else sorted(rows)


class Workload:
    """Repeats lookups, queries, jobs and personal tables, and compares them with the answers at its creation."""

    def __init__(self, client: Client) -> None:
        self.client = client
        targets = client.run_query("SELECT object_id AS id, ra, dec FROM object WHERE MOD(tract, 11) = 0")
        client.upload = targets
        object_ids = [row.split(",")[0] for row in targets.splitlines()[1:20]]
        lookups = [f"SELECT * FROM {table} WHERE object_id = {key}" for key in object_ids for table in ("object", "detection")]
        client.run_job(f"CREATE TABLE mydb.kept AS {TABLE_SOURCE}")
        queries = [*QUERIES, *(sql.format(table="mydb.kept") for sql in TABLE_QUERIES)]
        self.expected_rows = {sql: normalize_rows(sql, client.run_query(sql)) for sql in lookups + queries}
        self.results: list[tuple[str, str]] = []
        self.failures: list[str] = []
        self.counts: Counter[str] = Counter()
        self.stop_event = threading.Event()
        self.table_numbers = itertools.count()
        self.loops: dict[str, tuple[Callable[[str], None], list[str]]] = {
            "lookups": (self.check_query, lookups),
            "queries": (self.check_query, queries),
            "jobs": (self.check_job, queries),
            "reversed jobs": (self.check_job, queries[::-1]),
            "tables": (self.check_table, list(TABLE_QUERIES)),
        }
        self.threads = [threading.Thread(target=self.run_loop, args=(name,), daemon=True) for name in self.loops]

    def compare_rows(self, sql: str, text: str) -> None:
        rows, expected = normalize_rows(sql, text), self.expected_rows[sql]
        if rows != expected:
            difference = next(pair for pair in itertools.zip_longest(rows, expected) if pair[0] != pair[1])
            raise RuntimeError(f"got {len(rows)} rows and expected {len(expected)}; first difference: {difference}")

    def check_query(self, sql: str) -> None:
        self.compare_rows(sql, self.client.run_query(sql))

    def check_job(self, sql: str) -> None:
        path = self.client.run_job(sql)
        self.compare_rows(sql, self.client.fetch_result(path))
        self.results.append((sql, path))

    def check_table(self, template: str) -> None:
        table = f"mydb.table_{next(self.table_numbers)}"
        self.client.run_job(f"CREATE TABLE {table} AS {TABLE_SOURCE}")
        self.compare_rows(template.format(table="mydb.kept"), self.client.run_query(template.format(table=table)))
        self.client.run_job(f"DROP TABLE {table}")

    def run_loop(self, name: str) -> None:
        check, statements = self.loops[name]
        for sql in itertools.cycle(statements):
            if self.stop_event.wait(0.05):
                return
            try:
                check(sql)
            except InterruptedError:
                pass
            except (RuntimeError, OSError) as failure:
                self.failures.append(f"{name}: {sql}: {failure}")
                print("FAILED", self.failures[-1], flush=True)
            self.counts[name] += 1

    def wait_for_cycle(self) -> None:
        """Returns once each loop has run all its statements."""
        targets = {name: self.counts[name] + len(statements) for name, (_, statements) in self.loops.items()}
        wait_until(lambda: all(self.counts[name] > count for name, count in targets.items()), "the workload did not finish a cycle")


def upgrade_nodes(launcher: Path, directory: Path, workload: Workload) -> None:
    location = f"--dir={directory}"
    node_ids = [f"metadata-{index}" for index in range(3)] + [f"worker-{index}" for index in range(WORKER_COUNT)]
    coordinator_urls = {f"coordinator-{index}": url for index, url in enumerate(workload.client.urls)}
    for node_id in [*node_ids, *coordinator_urls]:
        workload.client.stopped_url = coordinator_urls.get(node_id, "")
        run_command(launcher, "cluster", "stop", location, f"--node={node_id}")
        run_command(launcher, "cluster", "start", location, f"--node={node_id}")
        if node_id.startswith("worker"):
            wait_until(lambda: run_command(launcher, "cluster", "health", location, check=False).returncode == 0, "no health")
        elif node_id.startswith("coordinator"):
            wait_until(lambda: requests.get(f"{workload.client.stopped_url}/health/ready").ok, f"{node_id} was not ready")
        workload.client.stopped_url = ""
        if node_id != "metadata-0":
            workload.wait_for_cycle()
        print(f"upgraded {node_id}: {dict(workload.counts)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", help="the commit of the previous release, or the path of its bin/skyshard")
    parser.add_argument("--launcher", type=Path, default=CHECKOUT / "bin" / "skyshard", help="the new version")
    parser.add_argument("--port", type=int, default=18080, help="the first coordinator's HTTP port")
    parser.add_argument("--objects", type=int, default=10_000)
    arguments = parser.parse_args()
    old_launcher = build_launcher(arguments.version)
    run_command(arguments.launcher, "--version")
    client = Client([f"http://127.0.0.1:{arguments.port + index}" for index in range(COORDINATOR_COUNT)])
    os.environ["SKYSHARD_URL"] = client.urls[0]
    directory = Path(tempfile.mkdtemp(prefix="skyshard-upgrade-"))
    print(f"the cluster is in {directory}", flush=True)
    try:
        layout = f"--metadata=3 --workers={WORKER_COUNT} --coordinators={COORDINATOR_COUNT} --port={arguments.port}"
        # Small exchanges give the small tables the distributed joins, sorts, windows and percentiles of large ones.
        sizes = "--worker-cores=2 --worker-memory=800m --coordinator-memory=1g --set=planner.exchange_bytes=256k"
        run_command(old_launcher, "cluster", "start", f"--dir={directory}", *layout.split(), *sizes.split())
        run_command(old_launcher, "release", "generate", "dr1", f"--objects={arguments.objects}", "--chunk-size=1m", "--publish")
        workload = Workload(client)
        for thread in workload.threads:
            thread.start()
        upgrade_nodes(arguments.launcher, directory, workload)
        workload.stop_event.set()
        for thread in workload.threads:
            thread.join()
        for sql, path in workload.results:
            workload.compare_rows(sql, client.fetch_result(path))
        print(f"{len(workload.failures)} failures in {dict(workload.counts)}")
    finally:
        run_command(arguments.launcher, "cluster", "stop", f"--dir={directory}")
    if workload.failures:
        sys.exit(1)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
