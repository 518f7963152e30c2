#!/usr/bin/env python3
"""Compare the results that `skyshard benchmark` saved with DuckDB's answers on the same Parquet files. Requires duckdb."""

import argparse
import json
import math
import sys
import tempfile
from pathlib import Path

import duckdb

from dialects import DUCKDB, spell_healpix_column, translate_query
from run_files import (Catalog, Record, add_common_arguments, connect_duckdb, describe_columns, find_catalog,
                       find_difference, has_outer_order, quote_text, list_result_files, read_records, select_one_per_template, spell_files,
                       spell_widened)

CELLS_PER_DEGREE = 10
RA_CELL_COUNT = 360 * CELLS_PER_DEGREE


def create_views(connection: duckdb.DuckDBPyConnection, catalog: Catalog, report: Record) -> None:
    connection.execute(";".join(DUCKDB.setup))
    # With several threads, this optimization of DuckDB 1.5.1 sometimes drops rows from a join with a grouped subquery.
    connection.execute("SET disabled_optimizers = 'join_filter_pushdown'")
    connection.execute(f"CREATE TABLE stored_object AS {spell_healpix_column(spell_files(catalog['object']))}")
    sources = {table: spell_files(files) for table, files in catalog.items()} | {"object": "stored_object"}
    for table, source in sources.items():
        connection.execute(f"CREATE VIEW {table} AS FROM {spell_widened(connection, source)}")
    for table in ("object", "detection"):
        row_count = connection.execute(f"SELECT count(*) FROM {table}").fetchall()[0][0]
        if row_count != report[f"{table}_count"]:
            sys.exit(f"--data has {row_count} rows in {table}, but the run's release has {report[f'{table}_count']}")


def list_cells(ra: float, dec: float, radius: float) -> list[int]:
    """Return the cells of a coordinate grid that a circle may touch."""
    half_width = 180 if abs(dec) + radius > 89 else 1.01 * radius / math.cos(math.radians(abs(dec) + radius))
    zones = range(math.floor((dec - radius) * CELLS_PER_DEGREE), math.floor((dec + radius) * CELLS_PER_DEGREE) + 1)
    columns = range(math.floor((ra - half_width) * CELLS_PER_DEGREE), math.floor((ra + half_width) * CELLS_PER_DEGREE) + 1)
    return [zone * RA_CELL_COUNT + column % RA_CELL_COUNT for zone in zones for column in columns]


def restrict_views(connection: duckdb.DuckDBPyConnection, answers: list[Record]) -> None:
    """Copy the rows that the interactive queries can select, so that each of them need not scan the catalog."""
    ids = sorted({object_id for answer in answers for object_id in answer["ids"]})
    cells = sorted({cell for answer in answers if answer["region"] for cell in list_cells(*answer["region"])})
    for name, values in (("ids", ids), ("cells", cells)):
        connection.execute(f"CREATE TABLE {name} AS SELECT unnest(?::JSON::BIGINT[])", [json.dumps(values)])
    in_region = f"(floor(dec * {CELLS_PER_DEGREE}) * {RA_CELL_COUNT} + floor(ra * {CELLS_PER_DEGREE}))::BIGINT IN (FROM cells)"
    connection.execute(f"""
        CREATE TABLE some_object AS FROM object WHERE object_id IN (FROM ids) OR {in_region};
        CREATE TABLE some_detection AS FROM detection WHERE object_id IN (SELECT object_id FROM some_object) OR {in_region};
        CREATE OR REPLACE VIEW object AS FROM some_object;
        CREATE OR REPLACE VIEW detection AS FROM some_detection""")


def compute_expected(connection: duckdb.DuckDBPyConnection, adql: str) -> None:
    connection.execute(f"CREATE OR REPLACE TEMPORARY TABLE expected AS {translate_query(adql, DUCKDB)}")


def check_scan(connection: duckdb.DuckDBPyConnection, scan: Record, run_directory: Path) -> str | None:
    if not math.isfinite(float(scan["seconds"])):
        return "the scan failed"
    if scan.get("uploaded_ids"):
        connection.execute("CREATE SCHEMA IF NOT EXISTS TAP_UPLOAD")
        connection.execute("CREATE OR REPLACE TABLE TAP_UPLOAD.ids AS SELECT unnest(?::JSON::BIGINT[]) AS id", [json.dumps(scan["uploaded_ids"])])
    compute_expected(connection, scan["sql"])
    result_file = spell_files(list_result_files(run_directory / "results" / f"{scan['index']}.parquet"))
    return find_difference(connection, result_file, "expected", has_outer_order(scan["sql"]))


def check_answer(connection: duckdb.DuckDBPyConnection, answer: Record, stored_types: dict[str, str]) -> str | None:
    compute_expected(connection, answer["sql"])
    columns = describe_columns(connection, "expected")
    if any(len(row) != len(columns) for row in answer["rows"]):
        return f"a row does not have {len(columns)} columns"
    # CSV has the shortest digits that identify a REAL, so such a column is parsed as REAL before it is widened.
    casts = [f"fields[{index + 1}]::{stored_types.get(name, kind)}::{kind} AS {name}" for index, (name, kind) in enumerate(columns)]
    rows = f"(SELECT unnest({quote_text(json.dumps(answer['rows']))}::JSON::VARCHAR[][]) AS fields)"
    connection.execute(f"CREATE OR REPLACE TEMPORARY TABLE actual AS SELECT {', '.join(casts)} FROM {rows}")
    return find_difference(connection, "actual", "expected", has_outer_order(answer["sql"]))


def report_difference(query: Record, difference: str | None) -> int:
    """Return 1 if there is a difference, and otherwise 0."""
    if difference is not None:
        print(f"WRONG {query['template']}: {difference}\n  {query['sql']}", flush=True)
    return int(difference is not None)


def verify_run(arguments: argparse.Namespace) -> int:
    """Return the number of wrong answers."""
    run_directory: Path = arguments.run_directory
    scans, answers = read_records(run_directory / "scans.jsonl"), read_records(run_directory / "interactive.jsonl")
    if arguments.one_per_template:
        scans = select_one_per_template(scans)
    wrong_count = 0
    with tempfile.TemporaryDirectory() as temporary, connect_duckdb(":memory:", arguments, Path(temporary)) as connection:
        catalog = find_catalog(arguments.data)
        stored_types = dict(column for files in catalog.values() for column in describe_columns(connection, spell_files(files[:1])))
        create_views(connection, catalog, json.loads((run_directory / "report.json").read_text()))
        for number, scan in enumerate(scans, 1):
            wrong_count += report_difference(scan, check_scan(connection, scan, run_directory))
            if sys.stderr.isatty():
                print(f"checked {number} of {len(scans)} scans", end="\r", file=sys.stderr)
        if answers:
            restrict_views(connection, answers)
        wrong_count += sum(report_difference(answer, check_answer(connection, answer, stored_types)) for answer in answers)
    print(f"{len(scans)} scans and {len(answers)} interactive answers checked: {wrong_count} wrong")
    return wrong_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="the --output of skyshard benchmark")
    parser.add_argument("--one-per-template", action="store_true", help="check only the first scan of each template")
    add_common_arguments(parser)
    return 1 if verify_run(parser.parse_args()) else 0


if __name__ == "__main__":
    sys.exit(main())
