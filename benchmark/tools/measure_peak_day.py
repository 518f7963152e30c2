#!/usr/bin/env python3
"""Measure the peak day and its costs on a local cluster of 4 workers and 2 coordinators. Requires Linux and Python's duckdb."""

import argparse
import os
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from goals.cached import download_table
from goals.indexed_catalog import describe_index_sizes, write_catalog
from goals.indexed_lookups import describe_lookups, send_lookups, verify_lookups
from goals.peak_cluster import PeakCluster
from goals.tap_jobs import delete_job, submit_job, wait_for_job
from launcher import LAUNCHER
from run_files import Record
from verify_answers import verify_run

PERIOD_SEARCH = "SELECT object_id, LOMB_SCARGLE_PERIOD(mjd, psf_flux, psf_flux_err, 0.1, 100) AS best_period FROM detection GROUP BY object_id"


def describe_run(report: Record) -> str:
    cells = [f"{report['scan_count'] * 3600 / report['scan_seconds']:.0f} scans/h"] if report["scan_count"] else []
    percentiles = {name: float(millis["p99"]) for name, millis in report["interactive_millis"].items()}
    worst_class = max(percentiles, key=lambda name: percentiles[name])
    return ", ".join([*cells, f"worst p99 {percentiles[worst_class]:.0f} ms ({worst_class})", f"id_row p99 {percentiles['id_row']:.0f}",
                      f"worst 10 s {float(report['worst_window']['p99_millis']):.0f}", f"{report['problems']['failed_count']} failed"])


def describe_guards(report: Record) -> str:
    tail_millis = max(float(millis["p999"]) for millis in report["interactive_millis"].values())
    p95, maximum = (max(float(scans["slowdown"][key]) for scans in report["scan_classes"].values()) for key in ("p95", "maximum"))
    return f"{describe_run(report)}, worst p99.9 {tail_millis:.0f} ms, slowdown p95 {p95:.0f} and maximum {maximum:.0f}"


def describe_cost(micros: Counter[str], count: float) -> str:
    return f"{micros.total() / count:.0f} us (coordinators {micros['coordinator'] / count:.0f}, workers {micros['worker'] / count:.0f})"


def get_peak_options(cluster: PeakCluster, list_multiple: int) -> Record:
    concurrency = cluster.arguments.concurrency
    return {"scans": list_multiple * concurrency, "concurrency": concurrency, "rate": cluster.arguments.rate, "warmup": 0}


def warm_up_cluster(cluster: PeakCluster) -> None:
    if not cluster.is_warm:
        cluster.run_benchmark(scans=240, rate=cluster.arguments.rate // 5)
        cluster.run_benchmark(**get_peak_options(cluster, 1))
        cluster.is_warm = True


def measure_peak_day(cluster: PeakCluster) -> None:
    """1,200 scans, 400 at once, beside 5,000 interactive queries per second"""
    warm_up_cluster(cluster)
    print("peak day:", describe_run(cluster.run_benchmark(**get_peak_options(cluster, 3))))


def measure_survey_day(cluster: PeakCluster) -> None:
    """480 scans, 80 at once, beside 500 interactive queries per second"""
    warm_up_cluster(cluster)
    print("survey day:", describe_run(cluster.run_benchmark(scans=480, warmup=0)))


def load_indexed_catalog(cluster: PeakCluster) -> None:
    """loads the catalog of indexed-lookups on first use, and prints the size of its indexes"""
    marker = cluster.directory / "indexed"
    if not marker.exists():
        manifest = write_catalog(cluster.arguments.directory / "indexed", cluster.arguments.objects)
        cluster.run_command("release", "load", manifest, "--url", cluster.urls[0], "--publish")
        marker.touch()
        cluster.has_served_requests = True
    print("index bytes for each row:", describe_index_sizes(cluster.directory, cluster.arguments.objects))


def measure_indexed_lookups(cluster: PeakCluster) -> None:
    """the survey day beside lookups by secondary keys, joins with a replicated table and footprint searches"""
    load_indexed_catalog(cluster)
    warm_up_cluster(cluster)
    for title, scan_count in (("warm-up", 240), ("survey day", 800)):
        with cluster.start_benchmark(1, scans=scan_count, warmup=0) as run:
            lookups = send_lookups(cluster, run)
        print(f"{title} with indexed lookups:", describe_run(run.result()), describe_lookups(lookups), sep="\n ")
        verify_lookups(lookups, cluster.arguments.directory / "indexed")


def measure_period_search(cluster: PeakCluster) -> None:
    """the guards of the survey day, without and with a period search of all light curves, which is then cancelled"""
    warm_up_cluster(cluster)
    options = {"scans": 480, "warmup": 0, "alone": "templates"}
    print("without a period search:", describe_guards(cluster.run_benchmark(**options)))
    job_url = submit_job(cluster.urls[0], PERIOD_SEARCH, "parquet")
    with cluster.start_benchmark(1, **options) as run:
        while not cluster.has_finished_scans(run):
            time.sleep(0.02)
        if wait_for_job(job_url, 0):
            print("the period search ended before the survey day")
        delete_job(job_url)
    print("with a period search:", describe_guards(run.result()))


def kill_during_run(cluster: PeakCluster, node_id: str) -> Record:
    """Run the peak load, and kill the node once a fifth of the scans have their results."""
    pid = next(node["pid"] for node in cluster.list_nodes() if node["id"] == node_id)
    with cluster.start_benchmark(cluster.arguments.concurrency, **get_peak_options(cluster, 5)) as run:
        os.kill(pid, signal.SIGKILL)
        return run.result()


def measure_faults(cluster: PeakCluster) -> None:
    """the peak day while a worker, a coordinator or the metadata leader is killed"""
    for role in ("metadata", "worker", "coordinator"):
        warm_up_cluster(cluster)
        node_id = cluster.find_metadata_leader() if role == "metadata" else f"{role}-1"
        print(f"{role} killed:", describe_run(kill_during_run(cluster, node_id)))
        cluster.start_nodes()
        cluster.is_warm = role == "metadata"


def measure_lookup_cost(cluster: PeakCluster) -> None:
    """the nodes' processor time for one row by ID, and for a query of the interactive mix"""
    warm_up_cluster(cluster)
    for title, options in (("id_row", {"classes": "id_row"}), ("mix", {})):
        report = cluster.run_benchmark(lookups_only=True, rate=cluster.arguments.rate, duration=8, **options)
        query_count = sum(millis["count"] for millis in report["interactive_millis"].values())
        print(f"{title} cost: {report['counters']['cpu_nanos'] / 1000 / query_count:.0f} us,", describe_run(report))


def measure_lookup_rate(cluster: PeakCluster) -> None:
    """single rows at 2 to 10 times the peak rate, until the p99 exceeds 100 ms"""
    warm_up_cluster(cluster)
    for multiple in (2, 4, 7, 10):
        report = cluster.run_benchmark(lookups_only=True, classes="id_row", rate=multiple * cluster.arguments.rate, duration=8)
        print(f"{report['rate']:.0f} rows/s:", describe_run(report))
        if float(report["interactive_millis"]["id_row"]["p99"]) > 100:
            break


def measure_result_cost(cluster: PeakCluster) -> None:
    """the nodes' processor time for each MB of a job's Parquet result, from submission to download"""
    for _ in range(3):
        download_table(cluster.urls[0], "parquet", as_job=True)
    initial_micros = cluster.read_processor_micros()
    megabytes = sum(download_table(cluster.urls[0], "parquet", as_job=True)[0] for _ in range(3)) / 1e6
    print(f"result of {megabytes / 3:.0f} MB, each MB:", describe_cost(cluster.read_processor_micros() - initial_micros, megabytes))


def measure_cold_start(cluster: PeakCluster) -> None:
    """the start of all nodes, their first 80 scans, and three more lists of 80"""
    cluster.ensure_new_processes()
    reports = [cluster.run_benchmark(scans=80, rate=0, warmup=0) for _ in range(4)]
    print(f"start: {cluster.start_seconds:.0f} s; seconds for 80 scans:", *(f"{report['scan_seconds']:.1f}" for report in reports))


def measure_cold_lookups(cluster: PeakCluster) -> None:
    """the interactive mix at 4/5 of the peak rate on new processes; of the first 3 s, only failures are reported"""
    cluster.ensure_new_processes()
    report = cluster.run_benchmark(lookups_only=True, rate=cluster.arguments.rate * 4 // 5, duration=3)
    print(f"start: {cluster.start_seconds:.0f} s; first lookups:", describe_run(report))


def verify_latest_run(cluster: PeakCluster) -> None:
    """DuckDB recomputes one scan of each template and 1,000 interactive queries of the latest run"""
    if verify_run(argparse.Namespace(run_directory=cluster.run_directory, data=[cluster.directory], one_per_template=True,
                                     threads=None, memory_gb=cluster.arguments.memory_gb)) > 0:
        sys.exit(1)


MEASUREMENTS: dict[str, Callable[[PeakCluster], None]] = {
    "peak-day": measure_peak_day,
    "survey-day": measure_survey_day,
    "index-size": load_indexed_catalog,
    "indexed-lookups": measure_indexed_lookups,
    "period-search": measure_period_search,
    "faults": measure_faults,
    "lookup-cost": measure_lookup_cost,
    "lookup-rate": measure_lookup_rate,
    "result-cost": measure_result_cost,
    "cold-start": measure_cold_start,
    "cold-lookups": measure_cold_lookups,
    "verify": verify_latest_run,
}


def parse_arguments() -> argparse.Namespace:
    epilog = "measurements:\n" + "\n".join(f"  {name:17}{measure.__doc__}" for name, measure in MEASUREMENTS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS, metavar="MEASUREMENT", help="run in the given order")
    parser.add_argument("--directory", type=Path, required=True, help="keeps the release, in cluster/, and the latest run, in run/")
    parser.add_argument("--objects", type=int, default=2_000_000, help="of the release (default: 2000000, or 18 GB with its replicas)")
    parser.add_argument("--concurrency", type=int, default=400, help="scans in flight at the peak (default: 400)")
    parser.add_argument("--rate", type=int, default=5000, help="interactive queries per second at the peak (default: 5000)")
    parser.add_argument("--templates", default="main", help="the benchmark's template set (default: main)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=8080, help="the first of two free HTTP ports (default: 8080)")
    parser.add_argument("--memory-gb", type=int, default=16, help="DuckDB's memory limit in verify (default: 16)")
    parser.add_argument("--cluster-option", action="append", default=[], metavar="OPTION", help="an option for cluster start")
    parser.add_argument("--launcher", type=Path, default=LAUNCHER, help="another version's bin/skyshard for the nodes")
    parser.add_argument("--client-launcher", type=Path, default=LAUNCHER, help="another version's bin/skyshard for the benchmark client")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.directory = arguments.directory.resolve()
    cluster = PeakCluster(arguments)
    try:
        cluster.start_nodes()
        for name in arguments.measurements:
            MEASUREMENTS[name](cluster)
            sys.stdout.flush()
    finally:
        cluster.stop_nodes()


if __name__ == "__main__":
    main()
