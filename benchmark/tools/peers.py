"""DuckDB and ClickHouse, each with the catalog in its native format. Results are written as Parquet, as Skyshard's are."""

import argparse
import json
import os
import subprocess
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Protocol

import duckdb

from dialects import CLICKHOUSE, DUCKDB, spell_healpix_column, translate_query
from run_files import Catalog, Record, connect_duckdb, describe_columns, quote_text, spell_files, spell_widened

ENUMERATIONS = {"band": ("g", "i", "r", "u", "y", "z"), "object_class": ("galaxy", "qso", "star", "unknown")}
CLICKHOUSE_TYPES = {"BOOLEAN": "Bool", "SMALLINT": "Int16", "INTEGER": "Int32", "BIGINT": "Int64", "FLOAT": "Float32",
                    "DOUBLE": "Float64"}
CLICKHOUSE_SORT_KEYS = {"object": "healpix", "detection": "object_id", "visit": "visit_id"}
# A query and the file for its result.
Task = tuple[str, Path]


class PeerError(Exception):
    """A query failed, for example by exceeding the memory limit."""


class Peer(Protocol):
    def run_queries(self, tasks: Sequence[Task], concurrency: int) -> None: ...

    def close(self) -> None: ...


def write_object_file(connection: duckdb.DuckDBPyConnection, catalog: Catalog, file: Path) -> None:
    """Write the object table with its HEALPix column."""
    source = spell_healpix_column(spell_files(catalog["object"]))
    connection.execute(f"COPY ({source}) TO {quote_text(file)} (COMPRESSION uncompressed)")


def link_files(files: Sequence[str], directory: Path, create_link: Callable[[str, Path], None]) -> None:
    directory.mkdir(parents=True)
    for index, file in enumerate(files):
        create_link(file, directory / f"{index}.parquet")


class DuckDbPeer:
    """Native tables with ENUM strings, in chunk order, so that each object's detections are adjacent."""

    def __init__(self, catalog: Catalog, directory: Path, arguments: argparse.Namespace) -> None:
        database = ":memory:" if arguments.duckdb_in_memory else str(directory / "catalog.duckdb")
        self.connection = connect_duckdb(database, arguments, directory / "spill")
        self.connection.execute(";".join(DUCKDB.setup))
        for table, files in catalog.items():
            source = f"({spell_healpix_column(spell_files(files))})" if table == "object" else spell_files(files)
            source = spell_widened(self.connection, source) if arguments.double_precision else source
            columns = [f"{name}::ENUM{ENUMERATIONS[name]} AS {name}" if name in ENUMERATIONS else name
                       for name, _ in describe_columns(self.connection, source)]
            self.connection.execute(f"CREATE TABLE {table} AS SELECT {', '.join(columns)} FROM {source}")
        self.connection.execute("CHECKPOINT; SET GLOBAL preserve_insertion_order = false")

    def run_queries(self, tasks: Sequence[Task], concurrency: int) -> None:
        with ThreadPoolExecutor(concurrency) as threads:
            list(threads.map(self.run_query, tasks))

    def run_query(self, task: Task) -> None:
        adql, file = task
        try:
            with self.connection.cursor() as cursor:
                cursor.execute(f"COPY ({translate_query(adql, DUCKDB)}) TO {quote_text(file)} (COMPRESSION uncompressed)")
        except duckdb.Error as error:
            raise PeerError(str(error)) from error

    def close(self) -> None:
        self.connection.close()


class ClickHousePeer:
    """MergeTree tables with Enum8 strings, Nullable only where needed, and no compression for floating-point columns."""

    def __init__(self, catalog: Catalog, directory: Path, arguments: argparse.Namespace) -> None:
        self.memory_bytes: int = arguments.memory_gb * 10**9
        self.thread_count: int = arguments.threads or len(os.sched_getaffinity(0))
        environment = os.environ | {"UV_THREADPOOL_SIZE": "128", "NODE_PATH": str(arguments.node_modules)}
        self.process = subprocess.Popen(
            ["node", str(Path(__file__).with_name("clickhouse_server.cjs")), str(directory / "clickhouse")],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
        self.send_queries([{"sql": sql} for sql in CLICKHOUSE.setup], 1)
        with connect_duckdb(":memory:", arguments, directory / "spill") as connection:
            object_file = directory / "object.parquet"
            write_object_file(connection, catalog, object_file)
            for table, files in (catalog | {"object": [str(object_file)]}).items():
                columns = self.spell_columns(connection, spell_files(files), arguments.double_precision)
                self.load_table(table, columns, files, directory / "input" / table)
            object_file.unlink()

    @staticmethod
    def spell_columns(connection: duckdb.DuckDBPyConnection, source: str, double_precision: bool) -> str:
        has_nulls = connection.execute(f"SELECT count(COLUMNS(*)) < count(*) FROM {source}").fetchall()[0]
        columns = []
        for (name, kind), nullable in zip(describe_columns(connection, source), has_nulls):
            kind = "DOUBLE" if kind == "FLOAT" and double_precision else kind
            spelling = f"Enum8{ENUMERATIONS[name]}" if name in ENUMERATIONS else CLICKHOUSE_TYPES[kind]
            codec = "NONE" if kind in ("FLOAT", "DOUBLE") else "LZ4"
            columns.append(f"`{name}` {f'Nullable({spelling})' if nullable else spelling} CODEC({codec})")
        return ", ".join(columns)

    def load_table(self, table: str, columns: str, files: Sequence[str], link_directory: Path) -> None:
        link_files(files, link_directory, os.symlink)
        # A merge needs space for a second copy of its parts, so large tables are kept as several partitions.
        partition = "PARTITION BY object_id % 8" if table == "detection" else ""
        statements = [
            f"CREATE TABLE {table} ({columns}) ENGINE = MergeTree {partition} ORDER BY {CLICKHOUSE_SORT_KEYS[table]}"
            " SETTINGS old_parts_lifetime = 0, cleanup_delay_period = 1, max_cleanup_delay_period = 1",
            f"INSERT INTO {table} SELECT * FROM file({quote_text(link_directory / '*.parquet')}, Parquet)"
            f" SETTINGS max_insert_threads = {max(1, self.thread_count // 4)}"]
        partitions = [f"PARTITION {index}" for index in range(8)] if partition else [""]
        statements += [f"OPTIMIZE TABLE {table} {each} FINAL" for each in partitions]
        self.send_queries([{"sql": sql} for sql in statements], 1)

    def run_queries(self, tasks: Sequence[Task], concurrency: int) -> None:
        self.send_queries([{"sql": translate_query(adql, CLICKHOUSE), "file": str(file)} for adql, file in tasks], concurrency)

    def send_queries(self, queries: list[Record], concurrency: int) -> None:
        settings = (f"SET max_threads = {self.thread_count}, max_memory_usage = {self.memory_bytes // concurrency},"
                    " group_by_use_nulls = 1, prefer_column_name_to_alias = 1,"
                    " output_format_parquet_compression_method = 'none', output_format_parquet_enum_as_byte_array = 1")
        assert self.process.stdin is not None and self.process.stdout is not None
        print(json.dumps({"concurrency": concurrency, "settings": settings, "queries": queries}), file=self.process.stdin, flush=True)
        reply = json.loads(self.process.stdout.readline() or '{"error": "the ClickHouse process ended"}')
        if "error" in reply:
            raise PeerError(reply["error"])

    def close(self) -> None:
        self.process.communicate()
