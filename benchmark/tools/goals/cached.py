"""Measurements on the main release in the page cache."""

import argparse
import math
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from statistics import mean
from threading import Event

from goals.session import Session
from goals.summaries import describe_throughput, print_report
from goals.tap_jobs import delete_job, open_query, submit_job, wait_for_job
from run_files import CLASSES, Record
from verify_answers import verify_run

COST_FACTOR = 100


def verify_latest_run(session: Session) -> None:
    """DuckDB recomputes every scan and 1,000 interactive queries of the latest run"""
    arguments = argparse.Namespace(**vars(session.arguments), run_directory=session.get_run_directory(),
                                   data=[session.main_directory], one_per_template=False, threads=None)
    if verify_run(arguments) > 0:
        sys.exit(1)


def measure_survey_day(session: Session) -> None:
    """240 scans, 80 at once, beside 500 interactive queries per second"""
    session.start_warm_cluster()
    for _ in range(session.arguments.repetitions):
        print_report("survey day", session.run_benchmark(warmup=8))


def measure_cold_start(session: Session) -> None:
    """the first 80 scans of new JVMs, and the next 80"""
    session.start_main_cluster()
    session.stop_cluster()
    session.start_main_cluster()
    for title in ("first scans", "next scans"):
        print_report(title, session.run_benchmark(scans=80, rate=0, warmup=0, alone="none"))


def measure_held_out(session: Session) -> None:
    """the survey day on 80 scans of the held-out templates"""
    session.start_warm_cluster()
    for index in range(session.arguments.repetitions):
        print_report("held out", session.run_benchmark(templates="held-out", scans=80, warmup=8 if index else 80, alone="none"))


def measure_concurrency(session: Session) -> None:
    """one list of 160 scans with 1 to 160 of them in flight"""
    session.start_warm_cluster()
    seed = session.seed + 1
    for concurrency in (160, 80, 40, 20, 10, 1):
        report = session.run_benchmark(scans=160, concurrency=concurrency, rate=0, warmup=0, alone="none", seed=seed)
        print(f"{concurrency} at once: {describe_throughput(report)}", flush=True)


def spell_costly_query(term_count: int) -> str:
    terms = " + ".join(f"SIN(mjd * {1 + index / 1000} + ra) * COS(dec * {2 + index / 1000})" for index in range(term_count))
    return f"SELECT band, AVG({terms}) AS power FROM detection GROUP BY band"


def run_job(url: str, sql: str, stop: Event) -> float:
    """Return the seconds until the job completed, or NaN if it was stopped first."""
    start = time.monotonic()
    job_url = submit_job(url, sql, "csv")
    while not (has_completed := wait_for_job(job_url, 1)) and not stop.is_set():
        pass
    seconds = time.monotonic() - start
    delete_job(job_url)
    return seconds if has_completed else math.nan


def repeat_job(url: str, sql: str, stop: Event) -> None:
    while not stop.is_set():
        run_job(url, sql, stop)


def describe_slowdowns_against(report: Record, alone_seconds: dict[str, float]) -> str:
    cells = []
    for name in CLASSES:
        slowdowns = sorted(scan["seconds"] / alone_seconds[scan["template"]] for scan in report["scans"] if scan["class_name"] == name)
        cells.append(f"{name[:3]} {slowdowns[math.ceil(0.95 * len(slowdowns)) - 1]:.0f}/{slowdowns[-1]:.0f}")
    return "slowdown p95/max: " + " ".join(cells)


def measure_costly_query(session: Session) -> None:
    """the survey day while one query of 100 times the mean cost is always running"""
    session.start_warm_cluster()
    reference = session.run_benchmark(warmup=8)
    print_report("without the costly query", reference)
    alone_seconds = reference["alone_seconds_by_template"]
    mean_seconds = mean(alone_seconds[scan["template"]] for scan in reference["scans"])
    stop = Event()
    term_count = 1
    while (seconds := run_job(session.url, spell_costly_query(term_count), stop)) < COST_FACTOR * mean_seconds / 5:
        term_count *= 2
    term_count = math.ceil(term_count * COST_FACTOR * mean_seconds / seconds)
    sql = spell_costly_query(term_count)
    seconds = run_job(session.url, sql, stop)
    print(f"costly query: {term_count} terms, {seconds:.1f} s alone, {seconds / mean_seconds:.0f} times the mean")
    with ThreadPoolExecutor(1) as thread:
        jobs = thread.submit(repeat_job, session.url, sql, stop)
        try:
            report = session.run_benchmark(warmup=0, alone="none", seed=reference["seed"])
        finally:
            stop.set()
        jobs.result()
    print_report("with it", report)
    print(" " + describe_slowdowns_against(report, alone_seconds), flush=True)


def download_table(url: str, result_format: str, as_job: bool) -> tuple[int, float, float]:
    """Return the bytes, and the seconds from the request to the response's headers and to its last byte."""
    sql, buffer, byte_count, start = "SELECT * FROM object", bytearray(1 << 20), 0, time.monotonic()
    job_url = submit_job(url, sql, result_format) if as_job else None
    while job_url and not wait_for_job(job_url, 30):
        pass
    with urllib.request.urlopen(f"{job_url}/results/result") if job_url else open_query(url, sql, result_format) as response:
        header_seconds = time.monotonic() - start
        while length := response.readinto(buffer):
            byte_count += length
    seconds = time.monotonic() - start
    if job_url:
        delete_job(job_url)
    return byte_count, header_seconds, seconds


def measure_extraction(session: Session) -> None:
    """SELECT * FROM object to one client, from the request to the last byte"""
    session.start_warm_cluster()
    for result_format, as_job in (("parquet", False), ("parquet", True), ("votable", False)):
        downloads = [download_table(session.url, result_format, as_job) for _ in range(session.arguments.repetitions)]
        print(f"{result_format} {'async' if as_job else 'sync'}, {downloads[0][0] / 1e9:.2f} GB, MB/s (s to headers):",
              *(f"{size / seconds / 1e6:.0f} ({header_seconds:.1f})" for size, header_seconds, seconds in downloads), flush=True)


def measure_lookups(session: Session) -> None:
    """10,000 single-row ID lookups per second for 10 s"""
    session.start_warm_cluster()
    session.run_benchmark(lookups_only=True, classes="id_row", rate=3000, duration=3)
    for _ in range(session.arguments.repetitions):
        print_report("10,000 lookups/s", session.run_benchmark(lookups_only=True, classes="id_row", rate=10_000, duration=10))


def measure_small_worker(session: Session) -> None:
    """the survey day on a worker with 2 GB of memory and all cores"""
    session.start_main_cluster(worker_memory="2g")
    print_report("2 GB worker", session.run_benchmark(alone="none"))
