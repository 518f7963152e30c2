"""A one-node Trino server on the loopback interface, which reads Parquet through its Hive connector."""

import argparse
import json
import os
import shutil
import subprocess
import time
import urllib.request
import uuid
from collections.abc import Sequence
from pathlib import Path

from dialects import TRINO, translate_query
from peers import PeerError, Task, get_thread_count, link_files, run_in_threads, write_object_file
from run_files import Catalog, connect_duckdb, describe_columns, spell_files

START_TIMEOUT_SECONDS = 180
HEADERS = {"X-Trino-User": "benchmark", "X-Trino-Catalog": "hive", "X-Trino-Schema": "sky"}


class TrinoPeer:
    """Reads Skyshard's own detection files. A result is a table, whose directory is then moved to the result's path."""

    def __init__(self, catalog: Catalog, directory: Path, arguments: argparse.Namespace) -> None:
        self.url = f"http://127.0.0.1:{arguments.trino_port}"
        self.directory = directory
        self.write_configuration(arguments)
        with (directory / "trino.log").open("w") as log:
            self.process = subprocess.Popen(
                [arguments.trino_home / "bin" / "launcher", "run", "-etc-dir", directory / "etc", "-data-dir", directory],
                stdout=log, stderr=subprocess.STDOUT)
        try:
            self.wait_until_started()
            self.create_tables(catalog, arguments)
        except BaseException:
            self.close()
            raise

    def write_configuration(self, arguments: argparse.Namespace) -> None:
        thread_count = get_thread_count(arguments)
        query_megabytes = arguments.memory_gb * 650
        files = {
            "node.properties": ["node.environment=benchmark", "node.bind-ip=127.0.0.1", "node.internal-address=127.0.0.1"],
            "jvm.config": [f"-Xmx{arguments.memory_gb}G", f"-XX:ActiveProcessorCount={thread_count}",
                           "-XX:ReservedCodeCacheSize=512M", "-Djdk.attach.allowAttachSelf=true"],
            "config.properties": [f"http-server.http.port={arguments.trino_port}", f"discovery.uri={self.url}",
                                  f"query.max-memory={query_megabytes}MB", f"query.max-memory-per-node={query_megabytes}MB"],
            "catalog/hive.properties": ["connector.name=hive", "hive.metastore=file", "fs.native-local.enabled=true",
                                        "hive.metastore.catalog.dir=local:///metastore", f"local.location={self.directory}",
                                        "hive.storage-format=PARQUET", "hive.compression-codec=NONE",
                                        "hive.collect-column-statistics-on-write=false"]}
        (self.directory / "etc" / "catalog").mkdir(parents=True)
        for name, lines in files.items():
            (self.directory / "etc" / name).write_text("\n".join(lines) + "\n")

    def wait_until_started(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while "SERVER STARTED" not in (log := (self.directory / "trino.log").read_text()):
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise PeerError(f"Trino did not start: {log[-2000:]}")
            time.sleep(0.5)
        self.execute_statement("CREATE SCHEMA sky")
        # The node runs queries on a catalog only after it has announced that catalog, some seconds later.
        while True:
            try:
                self.execute_statement("CREATE TABLE probe AS SELECT 1 AS one")
                return
            except PeerError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(1)

    def create_tables(self, catalog: Catalog, arguments: argparse.Namespace) -> None:
        with connect_duckdb(":memory:", arguments, self.directory / "spill") as connection:
            write_object_file(connection, catalog, self.directory / "object.parquet")
            for table, files in (catalog | {"object": [str(self.directory / "object.parquet")]}).items():
                # Trino takes the size of a symbolic link for that of its file.
                link_files(files, self.directory / "input" / table, os.link)
                columns = ", ".join(f"{name} {kind.replace('FLOAT', 'REAL')}"
                                    for name, kind in describe_columns(connection, spell_files(files[:1])))
                self.execute_statement(f"CREATE TABLE {table} ({columns}) WITH (external_location = 'local:///input/{table}')")
                self.execute_statement(f"ANALYZE {table}")
            names = ", ".join(name for name, _ in describe_columns(connection, spell_files(catalog["object"][:1])))
        self.execute_statement(f"CREATE VIEW object_without_healpix AS SELECT {names} FROM object")

    def list_variants(self, adql: str) -> dict[str, str]:
        return {"default": f"WITH {', '.join(TRINO.setup)} {translate_query(adql, TRINO)}"}

    def run_queries(self, tasks: Sequence[Task], concurrency: int, timeout_seconds: float) -> float:
        return run_in_threads(self.run_query, tasks, concurrency)

    def run_query(self, task: Task) -> None:
        sql, result_path = task
        table = f"result_{uuid.uuid4().hex}"
        self.execute_statement(f"CREATE TABLE {table} AS {sql}")
        shutil.rmtree(result_path, ignore_errors=True)
        (self.directory / "metastore" / "sky" / table).rename(result_path)

    def execute_statement(self, sql: str) -> None:
        request: urllib.request.Request | None = urllib.request.Request(f"{self.url}/v1/statement", sql.encode(), HEADERS)
        while request is not None:
            with urllib.request.urlopen(request) as response:
                reply = json.load(response)
            if "error" in reply:
                raise PeerError(reply["error"]["message"])
            request = urllib.request.Request(reply["nextUri"], headers=HEADERS) if "nextUri" in reply else None

    def close(self) -> None:
        self.process.terminate()
        self.process.wait()
