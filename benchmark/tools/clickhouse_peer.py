"""Embedded ClickHouse with the catalog in MergeTree tables, and the alternative plans that it is allowed to choose from."""

import argparse
import json
import os
import re
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

import duckdb

from dialects import CLICKHOUSE, translate_query
from peers import ENUMERATIONS, PeerError, Task, get_thread_count, link_files, write_object_file
from run_files import Catalog, Record, connect_duckdb, describe_columns, quote_text, spell_files

TYPES = {"BOOLEAN": "Bool", "SMALLINT": "Int16", "INTEGER": "Int32", "BIGINT": "Int64", "FLOAT": "Float32", "DOUBLE": "Float64"}
PARTITION_COUNT = 8
VISIT_JOIN = " JOIN visit AS v ON v.visit_id = d.visit_id"
# The condition cache would remember a predicate's granules from the warm-up.
SETTINGS = ("group_by_use_nulls = 1, join_use_nulls = 1, prefer_column_name_to_alias = 1, use_query_condition_cache = 0,"
            " output_format_parquet_write_bloom_filter = 0,"
            " output_format_parquet_compression_method = 'none', output_format_parquet_enum_as_byte_array = 1")
# The right side of a join is its build side, and the translation puts the smaller table there.
WRITTEN_ORDER = "query_plan_join_swap_table = 0, query_plan_optimize_join_order_limit = 0"
SHARDED = f"{WRITTEN_ORDER}, query_plan_join_shard_by_pk_ranges = 1"


class ClickHousePeer:
    """Tables sorted by their join key and --order-by, with Enum8 strings, Nullable only where needed, and uncompressed floats."""

    def __init__(self, catalog: Catalog, directory: Path, arguments: argparse.Namespace) -> None:
        self.memory_bytes: int = arguments.memory_gb * 10**9
        self.thread_count = get_thread_count(arguments)
        self.sort_keys = {"object": "object_id", "detection": ", ".join(["object_id", *arguments.order_by]), "visit": "visit_id"}
        environment = os.environ | {"UV_THREADPOOL_SIZE": "128", "NODE_PATH": str(arguments.node_modules)}
        self.process = subprocess.Popen(
            ["node", str(Path(__file__).with_name("clickhouse_server.cjs")), str(directory / "clickhouse")],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
        self.execute_statements(CLICKHOUSE.setup)
        with connect_duckdb(":memory:", arguments, directory / "spill") as connection:
            object_file = directory / "object.parquet"
            write_object_file(connection, catalog, object_file)
            for table, files in (catalog | {"object": [str(object_file)]}).items():
                columns = spell_columns(connection, spell_files(files), arguments.double_precision)
                self.load_table(table, columns, files, directory / "input" / table)
            object_file.unlink()
            attributes = [f"{name} {TYPES.get(kind, 'String')}" for name, kind
                          in describe_columns(connection, spell_files(catalog["visit"])) if name != "visit_id"]
        attributes = [each.replace("Float32", "Float64") if arguments.double_precision else each for each in attributes]
        self.execute_statements([
            f"CREATE DICTIONARY visit_dictionary (visit_id UInt64, {', '.join(attributes)}) PRIMARY KEY visit_id"
            " SOURCE(CLICKHOUSE(TABLE 'visit')) LAYOUT(FLAT(MAX_ARRAY_SIZE 10000000)) LIFETIME(0)",
            "SYSTEM RELOAD DICTIONARY visit_dictionary"])

    def load_table(self, table: str, columns: str, files: Sequence[str], link_directory: Path) -> None:
        link_files(files, link_directory, os.symlink)
        # Each partition is inserted as one block, which becomes one sorted part: merging would need a second copy on disk.
        # The generator's IDs lie between 2^60 and 2^61, so the partitions are ranges of the sort key.
        partition = f"bitShiftRight(object_id, 57) % {PARTITION_COUNT}"
        conditions = [f"{partition} = {index}" for index in range(PARTITION_COUNT)] if table == "detection" else ["true"]
        self.execute_statements([f"CREATE TABLE {table} ({columns}) ENGINE = MergeTree"
                                 f" {f'PARTITION BY {partition}' if table == 'detection' else ''} ORDER BY ({self.sort_keys[table]})"])
        source = f"file({quote_text(link_directory / '*.parquet')}, Parquet)"
        self.send_queries([{"sql": f"INSERT INTO {table} SELECT * FROM {source} WHERE {condition} SETTINGS max_insert_threads = 1,"
                                   " min_insert_block_size_rows = 1000000000, min_insert_block_size_bytes = 0"}
                           for condition in conditions], 4, 0)

    def list_variants(self, adql: str) -> dict[str, str]:
        sql = translate_query(adql, CLICKHOUSE).replace("object AS o JOIN detection AS d", "detection AS d JOIN object AS o")
        settings = {"default": ""}
        if " JOIN " in sql:
            settings["hash"] = f"{WRITTEN_ORDER}, join_algorithm = 'parallel_hash'"
        if "JOIN object AS o" in sql:
            settings["sharded_hash"] = f"{SHARDED}, join_algorithm = 'hash'"
            settings["sharded_merge"] = f"{SHARDED}, join_algorithm = 'full_sorting_merge,hash'"
        if "detection" in sql and re.search(r"GROUP BY (\w\.)?object_id", sql):
            settings["in_order"] = f"{WRITTEN_ORDER}, optimize_aggregation_in_order = 1"
        if " OVER " in sql and "detection" in sql:
            settings["ordered_window"] = "query_plan_reuse_storage_ordering_for_window_functions = 1"
        if not re.search(r"GROUP BY|ORDER BY|COUNT|JOIN", sql):
            settings["one_prewhere_step"] = "enable_multiple_prewhere_read_steps = 0"
            settings["no_prewhere"] = "optimize_move_to_prewhere = 0"
        if " JOIN " in sql and "detection" in sql:
            # The first variant runs without a timeout, and the optimizer's join order can exhaust the memory.
            settings = {"no_filter": f"{settings['hash']}, enable_join_runtime_filters = 0"} | settings
        variants = {name: f"{sql} SETTINGS {text}" if text else sql for name, text in settings.items()}
        if VISIT_JOIN in sql:
            variants["dictionary"] = spell_dictionary_lookups(variants["hash"])
        return variants

    def run_queries(self, tasks: Sequence[Task], concurrency: int, timeout_seconds: float) -> float:
        start = time.monotonic()
        self.send_queries([{"sql": sql, "file": str(file)} for sql, file in tasks], concurrency, timeout_seconds)
        return time.monotonic() - start

    def execute_statements(self, statements: Sequence[str]) -> None:
        self.send_queries([{"sql": sql} for sql in statements], 1, 0)

    def send_queries(self, queries: list[Record], concurrency: int, timeout_seconds: float) -> None:
        """A timeout of 0 means none. Each query may use all of the memory, because few of them need much."""
        settings = (f"SET max_threads = {self.thread_count}, max_memory_usage = {self.memory_bytes},"
                    f" max_execution_time = {timeout_seconds}, {SETTINGS}")
        assert self.process.stdin is not None and self.process.stdout is not None
        print(json.dumps({"concurrency": concurrency, "settings": settings, "queries": queries}), file=self.process.stdin, flush=True)
        reply = json.loads(self.process.stdout.readline() or '{"error": "the ClickHouse process ended"}')
        if "error" in reply:
            raise PeerError(reply["error"])

    def close(self) -> None:
        self.process.communicate()


def spell_columns(connection: duckdb.DuckDBPyConnection, source: str, double_precision: bool) -> str:
    has_nulls = connection.execute(f"SELECT count(COLUMNS(*)) < count(*) FROM {source}").fetchall()[0]
    columns = []
    for (name, kind), nullable in zip(describe_columns(connection, source), has_nulls):
        kind = "DOUBLE" if kind == "FLOAT" and double_precision else kind
        spelling = f"Enum8{ENUMERATIONS[name]}" if name in ENUMERATIONS else TYPES[kind]
        codec = "NONE" if kind in ("FLOAT", "DOUBLE") else "LZ4"
        columns.append(f"`{name}` {f'Nullable({spelling})' if nullable else spelling} CODEC({codec})")
    return ", ".join(columns)


def spell_dictionary_lookups(sql: str) -> str:
    """Replace the join with visit by lookups, which is valid because every detection has its visit."""
    sql = sql.replace(VISIT_JOIN, "").replace("v.visit_id", "d.visit_id")
    return re.sub(r"\bv\.(\w+)", r"dictGet('visit_dictionary', '\1', toUInt64(d.visit_id))", sql)
