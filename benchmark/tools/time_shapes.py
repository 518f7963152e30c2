"""Times each query of shapes.sql alone, on a local cluster with one generated release and optionally on DuckDB.

Prints the query's name, the least elapsed milliseconds through TAP and, with --duckdb, DuckDB's. Answers are not compared.
"""

import argparse
import functools
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path

import duckdb

MEASURED_SECONDS = 0.7
WARM_UP_SECONDS = 5.0


def read_shapes() -> dict[str, str]:
    entries = Path(__file__).with_name("shapes.sql").read_text().split("-- ")[1:]
    return {
        name: sql.strip().removesuffix(";")
        for name, _, sql in (entry.partition("\n") for entry in entries)
    }


def run_tap_query(url: str, sql: str) -> None:
    parameters = urllib.parse.urlencode({"LANG": "ADQL", "FORMAT": "csv", "QUERY": sql})
    with urllib.request.urlopen(f"{url}/tap/sync", parameters.encode()) as response:
        response.read()


def run_duckdb_query(connection: duckdb.DuckDBPyConnection, sql: str) -> None:
    connection.execute(sql).fetchall()


def open_duckdb(
    database: Path, cluster_directory: Path, thread_count: int
) -> duckdb.DuckDBPyConnection:
    """Opens the database, and on first use copies one replica of each of the cluster's files into native tables."""
    connection = duckdb.connect(database, config={"threads": thread_count})
    connection.execute("SET enable_progress_bar = false")
    for table, pattern in (
        ("object", "rows/*"),
        ("detection", "rows/*"),
        ("visit", "replicated"),
    ):
        files = {
            path.name: str(path)
            for path in cluster_directory.rglob(f"{table}/{pattern}.parquet")
        }
        connection.execute(
            f"CREATE TABLE IF NOT EXISTS {table} AS FROM read_parquet(?)",
            [list(files.values())],
        )
    return connection


def measure_milliseconds(run_query: Callable[[], None], total_seconds: float) -> int:
    """Repeats the query for total_seconds, and returns its least elapsed time."""
    durations: list[float] = []
    while sum(durations) < total_seconds:
        start = time.perf_counter()
        run_query()
        durations.append(time.perf_counter() - start)
    return round(1000 * min(durations))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="a coordinator's base URL")
    parser.add_argument(
        "--dir", required=True, type=Path, help="the local cluster's directory"
    )
    parser.add_argument(
        "--duckdb",
        type=Path,
        help="DuckDB's database file, which is created if it is missing",
    )
    parser.add_argument("--threads", type=int, default=16, help="DuckDB's thread count")
    arguments = parser.parse_args()
    engines = [functools.partial(run_tap_query, arguments.url)]
    if arguments.duckdb:
        connection = open_duckdb(arguments.duckdb, arguments.dir, arguments.threads)
        engines.append(functools.partial(run_duckdb_query, connection))
    shapes = read_shapes()
    measure_milliseconds(
        functools.partial(engines[0], next(iter(shapes.values()))), WARM_UP_SECONDS
    )
    for name, sql in shapes.items():
        print(
            name,
            *(
                measure_milliseconds(functools.partial(engine, sql), MEASURED_SECONDS)
                for engine in engines
            ),
        )


if __name__ == "__main__":
    main()
