#!/usr/bin/env python3
"""Start N scans together, and compare the bytes that the workers read with the size of the union of the scans' columns.

The columns come from EXPLAIN, and their sizes from the Parquet metadata of one replica of each chunk. Requires duckdb.
"""

import argparse
import json
import re
import subprocess
import tempfile
import urllib.parse
import urllib.request
from pathlib import Path

import duckdb

from run_files import Catalog, Record, add_common_arguments, find_catalog, read_records

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "skyshard"
SCAN_PATTERN = re.compile(r"Scan (\w+)[a-z ]* \(([^)]*)\)")
Column = tuple[str, str]


def read_column_sizes(catalog: Catalog) -> dict[Column, int]:
    query = "SELECT path_in_schema, SUM(total_compressed_size) FROM parquet_metadata(?) GROUP BY 1"
    return {(table, name): size for table, files in catalog.items() for name, size in duckdb.execute(query, [files]).fetchall()}


def list_scanned_columns(url: str, sql: str) -> set[Column]:
    form = urllib.parse.urlencode({"LANG": "ADQL", "RESPONSEFORMAT": "csv", "QUERY": f"EXPLAIN {sql}"}).encode()
    with urllib.request.urlopen(f"{url}/tap/sync", form) as response:
        return {(table, name) for table, names in SCAN_PATTERN.findall(response.read().decode()) for name in names.split(", ")}


def run_scans(arguments: argparse.Namespace, count: int, seed: int) -> tuple[Record, list[Record]]:
    with tempfile.TemporaryDirectory() as directory:
        command = [str(LAUNCHER), "benchmark", "--url", arguments.url, "--json", "--rate", "0", "--warmup", "0", "--alone", "none",
                   "--templates", "all", "--scans", str(count), "--concurrency", str(count), "--seed", str(seed),
                   "--output", directory]
        report = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
        return report, read_records(Path(directory) / "scans.jsonl")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True)
    parser.add_argument("--counts", type=int, nargs="+", default=[1, 10, 20, 40, 80, 160])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    add_common_arguments(parser)
    arguments = parser.parse_args()
    sizes = read_column_sizes(find_catalog(arguments.data))
    print("scans  seed  seconds  scans/hour  CPU seconds  GB read  GB in union  ratio")
    for count in arguments.counts:
        for seed in arguments.seeds:
            report, scans = run_scans(arguments, count, seed)
            columns = {column for scan in scans for column in list_scanned_columns(arguments.url, scan["sql"])}
            union_bytes = sum(sizes.get(column, 0) for column in columns)
            read_bytes = report["counters"]["scan_bytes_read"]
            print(f"{count:5} {seed:5} {report['scan_seconds']:8.2f} {report['scans_per_hour']:11,.0f} {report['counters']['cpu_nanos'] / 1e9:12.1f}"
                  f" {read_bytes / 1e9:8.2f} {union_bytes / 1e9:12.2f} {read_bytes / union_bytes:6.2f}", flush=True)


if __name__ == "__main__":
    main()
