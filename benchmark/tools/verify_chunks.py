#!/usr/bin/env python3
"""Check a cluster whose generated release does not fit on one machine against DuckDB, chunk by chunk. Requires duckdb."""

import argparse
import csv
import json
import sys
from collections import Counter
from pathlib import Path

import duckdb

from launcher import run_command

Rows = list[list[str]]

# Each query has one key column, and integer columns whose values add up over chunks.
QUERIES = {
    "filtered aggregate": "SELECT band, COUNT(*), SUM(detection_id), COUNT(ap_flux) FROM detection"
                          " WHERE psf_flux > 512 AND flags = 0 GROUP BY band",
    "join": "SELECT o.object_class, COUNT(*), SUM(d.visit_id) FROM object AS o JOIN detection AS d"
            " ON d.object_id = o.object_id WHERE d.psf_flux > o.r_psf_flux GROUP BY o.object_class",
    "per-object statistics": "SELECT n, COUNT(*), SUM(object_id) FROM (SELECT object_id, COUNT(*) AS n FROM detection"
                             " WHERE band = 'r' AND object_id IS NOT NULL GROUP BY object_id"
                             " HAVING MAX(mjd) - MIN(mjd) > 3000) AS curves WHERE n < 20 GROUP BY n",
}


def query_chunks(arguments: argparse.Namespace) -> None:
    connection = duckdb.connect()
    for path in arguments.directory.glob("**/releases/*/object/rows/*.parquet"):
        connection.read_parquet(str(path)).create_view("object")
        connection.read_parquet(str(path.parents[2] / "detection" / "rows" / path.name)).create_view("detection")
        results = {name: sorted([str(value) for value in row] for row in connection.sql(sql).fetchall())
                   for name, sql in QUERIES.items()}
        print(json.dumps({"source": path.stem, "results": results}))


def query_cluster(arguments: argparse.Namespace) -> None:
    command = ["query", "--url", arguments.url, "--format", "csv"]
    results = {name: list(csv.reader(run_command(*command, sql).splitlines()))[1:]
               for name, sql in QUERIES.items()}
    print(json.dumps({"source": "cluster", "results": results}))


def sum_cells(rows: Rows) -> Counter[tuple[str, int]]:
    totals: Counter[tuple[str, int]] = Counter()
    for key, *values in rows:
        totals.update({(key, column): int(value) for column, value in enumerate(values)})
    return totals


def compare_results(arguments: argparse.Namespace) -> None:
    sources: dict[str, dict[str, Rows]] = {}
    for path in arguments.files:
        for record in map(json.loads, path.read_text().splitlines()):
            if sources.setdefault(record["source"], record["results"]) != record["results"]:
                sys.exit(f"the replicas of chunk {record['source']} differ")
    actual = sources.pop("cluster")
    for name in QUERIES:
        if sum_cells(actual[name]) != sum_cells([row for results in sources.values() for row in results[name]]):
            sys.exit(f"the {name} differs from DuckDB's result over {len(sources)} chunks")
    print(f"{len(QUERIES)} results equal DuckDB's over {len(sources)} chunks")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    chunks = commands.add_parser("chunks", help="print DuckDB's results for each chunk on this machine")
    chunks.add_argument("directory", type=Path, help="holds workers' data directories, which have one release")
    chunks.set_defaults(run_subcommand=query_chunks)
    cluster = commands.add_parser("cluster", help="print Skyshard's results")
    cluster.add_argument("url", help="a coordinator's base URL")
    cluster.set_defaults(run_subcommand=query_cluster)
    compare = commands.add_parser("compare", help="compare the outputs of the other commands")
    compare.add_argument("files", type=Path, nargs="+")
    compare.set_defaults(run_subcommand=compare_results)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    parsed_arguments.run_subcommand(parsed_arguments)
