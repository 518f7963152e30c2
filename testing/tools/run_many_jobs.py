#!/usr/bin/env python3
"""Submits many jobs with large aggregate states at once, and compares each result with one computed without overload."""

import argparse
import hashlib
import sys
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor

TEMPLATES = (
    "SELECT MEDIAN(psf_flux), MEDIAN(mjd) FROM detection WHERE detector <> {}",
    "SELECT COUNT(DISTINCT detection_id) FROM detection WHERE detector <> {}",
    "SELECT MOD(detection_id, 200003) AS k, COUNT(*) AS n, SUM(psf_flux) AS s FROM detection WHERE detector <> {}"
    " GROUP BY k ORDER BY s, k LIMIT 100",
)
CONSTANT_COUNT = 7
POLL_SECONDS = 1


def submit_job(base_url: str, sql: str) -> str:
    """Returns the job's URL."""
    form = urllib.parse.urlencode({"LANG": "ADQL", "FORMAT": "csv", "PHASE": "RUN", "QUERY": sql})
    with urllib.request.urlopen(f"{base_url}/tap/async", form.encode()) as response:
        return str(response.url)


def fetch_text(url: str) -> str:
    with urllib.request.urlopen(url) as response:
        return str(response.read().decode())


def wait_for_digest(job_url: str) -> str:
    while (phase := fetch_text(f"{job_url}/phase").strip()) in ("QUEUED", "EXECUTING"):
        time.sleep(POLL_SECONDS)
    if phase != "COMPLETED":
        sys.exit(f"{job_url} ended in phase {phase}: {fetch_text(f'{job_url}/error')}")
    return hashlib.sha256(fetch_text(f"{job_url}/results/result").encode()).hexdigest()


def run_jobs(base_urls: list[str], queries: list[str]) -> list[str]:
    """Returns the digest of each query's result."""
    start_time = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        job_urls = list(pool.map(submit_job, base_urls * len(queries), queries))
    digests = [wait_for_digest(job_url) for job_url in job_urls]
    print(f"{len(queries)} jobs completed in {time.monotonic() - start_time:.0f} s", flush=True)
    return digests


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="comma-separated base URLs of coordinators without accounts")
    parser.add_argument("--jobs", type=int, default=1000)
    arguments = parser.parse_args()
    base_urls = arguments.url.split(",")
    queries = [template.format(constant) for constant in range(CONSTANT_COUNT) for template in TEMPLATES]
    expected_digests = dict(zip(queries, run_jobs(base_urls, queries), strict=True))
    workload = [queries[index % len(queries)] for index in range(arguments.jobs)]
    for sql, digest in zip(workload, run_jobs(base_urls, workload), strict=True):
        if digest != expected_digests[sql]:
            sys.exit(f"the result differs under load: {sql}")


if __name__ == "__main__":
    main()
