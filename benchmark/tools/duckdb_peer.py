"""DuckDB with the catalog in a database file."""

import argparse
from collections.abc import Sequence
from pathlib import Path

import duckdb

from dialects import DUCKDB, spell_healpix_column, translate_query
from peers import ENUMERATIONS, PeerError, Task, run_in_threads
from run_files import Catalog, connect_duckdb, describe_columns, quote_text, spell_files, spell_widened

MINIMUM_LOAD_GIGABYTES = 8


class DuckDbPeer:
    """Native tables with ENUM strings and uncompressed floats, in chunk order, so that an object's detections are adjacent."""

    def __init__(self, catalog: Catalog, directory: Path, arguments: argparse.Namespace) -> None:
        self.connection = connect_duckdb(str(directory / "catalog.duckdb"), arguments, directory / "spill")
        self.connection.execute(";".join(DUCKDB.setup))
        # The limit also sizes DuckDB's cache, and may be too small to load a wide table.
        self.connection.execute(f"SET memory_limit = '{max(arguments.memory_gb, MINIMUM_LOAD_GIGABYTES)}GB'")
        for table, files in catalog.items():
            source = f"({spell_healpix_column(spell_files(files))})" if table == "object" else spell_files(files)
            source = spell_widened(self.connection, source) if arguments.double_precision else source
            columns = [f"{name} {f'ENUM{ENUMERATIONS[name]}' if name in ENUMERATIONS else kind}"
                       + (" USING COMPRESSION uncompressed" if kind in ("FLOAT", "DOUBLE") else "")
                       for name, kind in describe_columns(self.connection, source)]
            self.connection.execute(f"CREATE TABLE {table} ({', '.join(columns)}); INSERT INTO {table} FROM {source}")
        self.connection.execute("CHECKPOINT; SET GLOBAL preserve_insertion_order = false")
        self.connection.execute(f"SET memory_limit = '{arguments.memory_gb}GB'")

    def list_variants(self, adql: str) -> dict[str, str]:
        return {"default": translate_query(adql, DUCKDB)}

    def run_queries(self, tasks: Sequence[Task], concurrency: int, timeout_seconds: float) -> float:
        return run_in_threads(self.run_query, tasks, concurrency)

    def run_query(self, task: Task) -> None:
        sql, file = task
        try:
            with self.connection.cursor() as cursor:
                cursor.execute(f"COPY ({sql}) TO {quote_text(file)} (COMPRESSION uncompressed)")
        except duckdb.Error as error:
            raise PeerError(str(error)) from error

    def close(self) -> None:
        self.connection.close()
