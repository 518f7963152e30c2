"""Scans that bypass the page cache, under a limit on bandwidth and reads."""

import os
import re

import duckdb

from goals.session import Session
from goals.summaries import print_report
from goals.tap_jobs import open_query
from run_files import Catalog, Record, find_catalog

READS_PER_SECOND = 4000
SCAN_PATTERN = re.compile(r"Scan (\w+)[a-z ]* \(([^)]*)\)")
Column = tuple[str, str]


def list_scanned_columns(url: str, sql: str) -> set[Column]:
    with open_query(url, f"EXPLAIN {sql}", "csv") as response:
        return {(table, name) for table, names in SCAN_PATTERN.findall(response.read().decode()) for name in names.split(", ")}


def compute_union_bytes(url: str, scans: list[Record], catalog: Catalog) -> int:
    """The columns come from EXPLAIN, and their sizes from the Parquet metadata."""
    columns = {column for scan in scans for column in list_scanned_columns(url, scan["sql"])}
    query = "SELECT path_in_schema, SUM(total_compressed_size) FROM parquet_metadata(?) GROUP BY 1"
    return sum(size for table, files in catalog.items() for name, size in duckdb.execute(query, [files]).fetchall()
               if (table, name) in columns)


def evict_release(session: Session) -> None:
    """Drop the release, with its index, from the page cache, so that interactive queries also read the disk."""
    for file in session.main_directory.rglob("*.parquet"):
        with file.open("rb") as stream:
            os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_limited_scans(session: Session, sharing: bool, repetition_count: int) -> None:
    bytes_per_second = session.arguments.disk_mib_per_second << 20
    session.start_main_cluster("--set=scan.mode=direct", f"--set=scan.bytes_per_second={bytes_per_second}",
                               f"--set=scan.reads_per_second={READS_PER_SECOND}", f"--set=scan.sharing={str(sharing).lower()}")
    for index in range(repetition_count):
        evict_release(session)
        report = session.run_benchmark(scans=80, warmup=0, alone="none", seed=session.arguments.seed + index)
        print_report("disk-bound, " + ("shared" if sharing else "unshared"), report)
        union_bytes = compute_union_bytes(session.url, report["scans"], find_catalog([session.main_directory]))
        print(f" column union {union_bytes / 1e9:.1f} GB; {report['scan_seconds'] * bytes_per_second / union_bytes:.2f} times"
              f" one read of it; lookups read {report['counters']['lookup_bytes_read'] / 1e9:.1f} GB", flush=True)


def measure_shared_scans(session: Session) -> None:
    """80 scans with direct I/O at a limited rate, beside interactive queries that start with an empty cache"""
    run_limited_scans(session, True, session.arguments.repetitions)


def measure_unshared_scans(session: Session) -> None:
    """the first list of disk-bound, with a pass for each scan"""
    run_limited_scans(session, False, 1)
