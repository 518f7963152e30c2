"""Times queries of shapes.sql alone, on a local cluster with one generated release and optionally on DuckDB.

Prints the query's name, the least elapsed milliseconds through TAP and, with --duckdb, DuckDB's. Both engines encode the
result in --format, without compression. Answers are not compared.
"""

import argparse
import functools
import os
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path

import duckdb

from run_files import find_catalog, spell_files

WARM_UP_SECONDS = 5.0
COPY_OPTIONS = {"parquet": "FORMAT parquet, COMPRESSION uncompressed", "csv": "FORMAT csv"}


def read_shapes() -> dict[str, str]:
    entries = Path(__file__).with_name("shapes.sql").read_text().split("-- ")[1:]
    return {name: sql.strip().removesuffix(";") for name, _, sql in (entry.partition("\n") for entry in entries)}


def run_tap_query(url: str, result_format: str, sql: str) -> None:
    parameters = urllib.parse.urlencode({"LANG": "ADQL", "FORMAT": result_format, "QUERY": sql})
    with urllib.request.urlopen(f"{url}/tap/sync", parameters.encode()) as response:
        buffer = bytearray(1 << 18)
        while response.readinto(buffer):
            pass


def run_duckdb_query(connection: duckdb.DuckDBPyConnection, result_format: str, sql: str) -> None:
    connection.execute(f"COPY ({sql}) TO '{os.devnull}' ({COPY_OPTIONS[result_format]}, USE_TMP_FILE false)")


def open_duckdb(database: Path, cluster_directory: Path, thread_count: int) -> duckdb.DuckDBPyConnection:
    """Opens the database, and on first use copies one replica of each of the cluster's files into native tables."""
    connection = duckdb.connect(database, config={"threads": thread_count})
    connection.execute("SET enable_progress_bar = false")
    for table, files in find_catalog([cluster_directory]).items():
        connection.execute(f"CREATE TABLE IF NOT EXISTS {table} AS FROM {spell_files(files)}")
    return connection


def measure_milliseconds(run_query: Callable[[], None], total_seconds: float) -> int:
    """Repeats the query for total_seconds and at least three times, and returns its least elapsed time."""
    durations: list[float] = []
    while sum(durations) < total_seconds or len(durations) < 3:
        start = time.perf_counter()
        run_query()
        durations.append(time.perf_counter() - start)
    return round(1000 * min(durations))


def main() -> None:
    shapes = read_shapes()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="a coordinator's base URL")
    parser.add_argument("--dir", required=True, type=Path, help="the local cluster's directory")
    parser.add_argument("--duckdb", type=Path, help="DuckDB's database file, which is created if it is missing")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="DuckDB's thread count (default: all processors)")
    parser.add_argument("--format", choices=COPY_OPTIONS, default="parquet", help="of the results (default: parquet)")
    parser.add_argument("--seconds", type=float, default=0.7, help="of repetitions for each query and engine (default: 0.7)")
    parser.add_argument("--shapes", nargs="+", choices=shapes, default=list(shapes), metavar="NAME", help="default: all")
    arguments = parser.parse_args()
    engines = [functools.partial(run_tap_query, arguments.url, arguments.format)]
    if arguments.duckdb:
        connection = open_duckdb(arguments.duckdb, arguments.dir, arguments.threads)
        engines.append(functools.partial(run_duckdb_query, connection, arguments.format))
    measure_milliseconds(functools.partial(engines[0], shapes[arguments.shapes[0]]), WARM_UP_SECONDS)
    for name in arguments.shapes:
        print(name, *(measure_milliseconds(functools.partial(engine, shapes[name]), arguments.seconds) for engine in engines), flush=True)


if __name__ == "__main__":
    main()
