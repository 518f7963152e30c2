#!/usr/bin/env python3
"""Times CREATE TABLE with WITH against `release load` of the same rows, alternately, and then INSERT and queries.

It needs DuckDB, and a cluster without accounts whose quota `mydb.bytes_per_user` admits the rows.
"""

import argparse
import statistics
import subprocess
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path

import duckdb

SKYSHARD = Path(__file__).parents[2] / "bin/skyshard"
# By layout: the columns, and the keys of the table in a manifest and in WITH.
LAYOUTS = {
    "parent": ("id, z", {"parent": "measured.object", "parent_id_column": "id"}),
    "position": ("id, ra, dec, z", {"id_column": "id", "ra_column": "ra", "dec_column": "dec"}),
}


def run_query(url: str, sql: str) -> str:
    form = urllib.parse.urlencode({"LANG": "ADQL", "QUERY": sql, "RESPONSEFORMAT": "csv"}).encode()
    with urllib.request.urlopen(url + "/tap/sync", form) as response:
        return str(response.read().decode())


def run_release_command(url: str, *arguments: str) -> None:
    subprocess.run([SKYSHARD, "release", *arguments, "--url", url], check=True, stdout=subprocess.DEVNULL)


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def write_manifest(directory: Path, header: str, layout: str) -> str:
    keys = "".join(f", {key}: {value}" for key, value in LAYOUTS[layout][1].items())
    kind = "child" if layout == "parent" else "partitioned"
    path = directory / "manifest.yaml"
    path.write_text(f"{header}\ntables:\n  - {{name: object, kind: {kind}, files: [{layout}.parquet]{keys}}}\n")
    return str(path.resolve())


def measure_layout(url: str, directory: Path, layout: str, repetition_count: int) -> None:
    columns, keys = LAYOUTS[layout]
    manifest = write_manifest(directory, "catalog: loaded", layout)
    properties = ", ".join(f"{key} = {value}" for key, value in keys.items())
    command_seconds = measure_seconds(partial(run_release_command, url, "list"))
    for _ in range(repetition_count):
        run_query(url, "DROP TABLE IF EXISTS mydb.t")
        load_seconds = measure_seconds(partial(run_release_command, url, "load", manifest, "--replication", "2")) - command_seconds
        run_release_command(url, "drop", "loaded")
        creation_seconds = measure_seconds(partial(run_query, url, f"CREATE TABLE mydb.t WITH ({properties}) AS SELECT {columns} FROM measured.object"))
        print(f"{layout}: load {load_seconds:.1f} s, CREATE TABLE {creation_seconds:.1f} s, ratio {creation_seconds / load_seconds:.2f}", flush=True)
    for index in range(1, repetition_count + 1):
        rows = f"SELECT id + {index}, {columns.removeprefix('id, ')}" if layout == "position" else f"SELECT {columns}"
        seconds = measure_seconds(partial(run_query, url, f"INSERT INTO mydb.t {rows} FROM measured.object WHERE z < 0.001"))
        print(f"{layout}: INSERT of 0.1% {seconds:.1f} s", flush=True)
    queries = ["SELECT * FROM mydb.t WHERE id = {}00", "SELECT SUM(t.z * o.ra + {}) FROM mydb.t AS t JOIN measured.object AS o USING (id)"]
    for query in queries if layout == "parent" else [queries[0], "SELECT * FROM mydb.t WHERE DISTANCE(ra, dec, {}, 0) < 0.1"]:
        times = [measure_seconds(partial(run_query, url, query.format(number))) for number in range(1, 41)]
        print(f"{layout}: median {1000 * statistics.median(times):.1f} ms, maximum {1000 * max(times):.0f} ms for {query}", flush=True)
    run_query(url, "DROP TABLE mydb.t")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True)
    parser.add_argument("--directory", type=Path, required=True, help="for the input files")
    parser.add_argument("--rows", type=int, default=100_000_000)
    parser.add_argument("--repetitions", type=int, default=3)
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    duckdb.sql(f"""SELECT 100 * range AS id, 360 * random() AS ra, degrees(asin(2 * random() - 1)) AS dec, random()::REAL AS z
                   FROM range({options.rows})""").write_parquet(str(options.directory / "position.parquet"))
    duckdb.read_parquet(str(options.directory / "position.parquet")).select("id, z").write_parquet(str(options.directory / "parent.parquet"))
    run_release_command(options.url, "load", write_manifest(options.directory, "release: measured", "position"), "--replication", "2", "--publish")
    for layout in LAYOUTS:
        measure_layout(options.url, options.directory, layout, options.repetitions)
    run_release_command(options.url, "drop", "measured")


if __name__ == "__main__":
    main()
