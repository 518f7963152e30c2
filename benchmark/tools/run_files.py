"""Finds a release's Parquet files, reads the output of `skyshard benchmark`, and compares results in DuckDB."""

import argparse
import json
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import duckdb

TABLES = ("object", "detection", "visit")
CLASSES = ("object", "detection", "join", "neighbor")
# Joins with visit belong to "join" too.
TIMED_CLASSES = (*CLASSES, "visit_join")
MIX = "mix"
FLOATING_POINT_TYPES = ("FLOAT", "DOUBLE")
Record = dict[str, Any]
Catalog = dict[str, list[str]]


def add_common_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--data", type=Path, nargs="+", required=True, metavar="DIRECTORY",
                        help="a directory with TABLE/*.parquet, a local cluster's directory, or one release's directories")
    parser.add_argument("--threads", type=int, help="default: all processors")
    parser.add_argument("--memory-gb", type=int, default=16, help="the engine's memory limit (default: 16)")


def find_catalog(directories: Sequence[Path]) -> Catalog:
    """Return each table's files, with one replica of each chunk."""
    catalog: Catalog = {}
    for table in TABLES:
        files: dict[str, Path] = {}
        table_directories = [path for root in directories for path in root.resolve().rglob(table)
                             if path.is_dir() and ".staging" not in path.parts]
        releases = sorted({path.parent.name for path in table_directories})
        if len(releases) != 1:
            sys.exit(f"--data must hold table {table} of exactly one release, but holds {len(releases)}: {releases}")
        for directory in table_directories:
            files |= {path.name: path for pattern in ("*.parquet", "rows/*.parquet") for path in directory.glob(pattern)}
        # Chunk IDs follow HEALPix order, and shorter numbers sort first.
        catalog[table] = [str(files[name]) for name in sorted(files, key=lambda name: (len(name), name))]
    return catalog


def read_records(path: Path) -> list[Record]:
    if not path.is_file():
        sys.exit(f"{path} does not exist; {path.parent} is not the output of a finished benchmark run")
    return [json.loads(line) for line in path.read_text().splitlines()]


def select_one_per_template(scans: Sequence[Record]) -> list[Record]:
    """Return the first scan of each template, which is the one that `skyshard benchmark` repeats alone."""
    return list({scan["template"]: scan for scan in reversed(scans)}.values())


def quote_text(value: object) -> str:
    return "'" + str(value).replace("'", "''") + "'"


def spell_files(files: Sequence[str]) -> str:
    return f"read_parquet([{', '.join(map(quote_text, files))}], hive_partitioning = false)"


def list_result_files(result_path: Path) -> list[str]:
    """Return the result's file, or the parts in its directory in the order of their rows."""
    return [str(path) for path in (result_path, *sorted(result_path.glob("[!.]*"))) if path.is_file() and path.stat().st_size > 0]


def connect_duckdb(database: str, arguments: argparse.Namespace, temporary_directory: Path) -> duckdb.DuckDBPyConnection:
    config: Record = {"memory_limit": f"{arguments.memory_gb}GB", "temp_directory": str(temporary_directory)}
    connection = duckdb.connect(database, config=config | ({"threads": arguments.threads} if arguments.threads else {}))
    connection.execute("SET enable_progress_bar = false")
    return connection


def describe_columns(connection: duckdb.DuckDBPyConnection, source: str) -> list[tuple[str, str]]:
    return [(row[0], row[1]) for row in connection.execute(f"DESCRIBE FROM {source}").fetchall()]


def spell_widened(connection: duckdb.DuckDBPyConnection, source: str) -> str:
    """Return the source with REAL columns as DOUBLE, which is how Skyshard computes with them."""
    columns = [f"{name}::DOUBLE AS {name}" if kind == "FLOAT" else name for name, kind in describe_columns(connection, source)]
    return f"(SELECT {', '.join(columns)} FROM {source})"


def has_outer_order(sql: str) -> bool:
    tail = sql[sql.rfind("ORDER BY"):]
    return "ORDER BY" in sql and tail.count(")") == tail.count("(")


def find_difference(connection: duckdb.DuckDBPyConnection, actual: str, expected: str, ordered: bool,
                    relative_tolerance: float = 1e-8) -> str | None:
    """Describe the first difference of two tables. Floating-point values may differ by the reference's summation error."""
    actual_columns, expected_columns = describe_columns(connection, actual), describe_columns(connection, expected)
    counts = connection.execute(f"SELECT (SELECT count(*) FROM {actual}), (SELECT count(*) FROM {expected})").fetchall()[0]
    if len(actual_columns) != len(expected_columns) or counts[0] != counts[1]:
        return f"{counts[0]} rows of {len(actual_columns)} columns, expected {counts[1]} of {len(expected_columns)}"
    tests = []
    for index, ((_, actual_type), (_, expected_type)) in enumerate(zip(actual_columns, expected_columns)):
        test = f"a{index} IS NOT DISTINCT FROM e{index}"
        if actual_type in FLOATING_POINT_TYPES and expected_type in FLOATING_POINT_TYPES:
            test += f" OR isfinite(e{index}) AND abs(a{index} - e{index}) <= {relative_tolerance} * (0.1 + abs(e{index}))"
            # An expression that would be NaN is NULL in Skyshard.
            test += f" OR isnan(e{index}) AND a{index} IS NULL"
        tests.append(f"coalesce({test}, false)")
    sides = []
    for source, prefix in ((actual, "a"), (expected, "e")):
        names = ", ".join(f"{prefix}{index}" for index in range(len(tests)))
        sides.append(f"(SELECT * FROM {source} AS side({names}){'' if ordered else ' ORDER BY ALL'})")
    rows = connection.execute(f"FROM {sides[0]} POSITIONAL JOIN {sides[1]} WHERE NOT ({' AND '.join(tests)}) LIMIT 1").fetchall()
    return f"row {rows[0][:len(tests)]}, expected {rows[0][len(tests):]}" if rows else None
