"""What the engines of the comparison have in common. Every engine writes its results as uncompressed Parquet."""

import argparse
import os
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Protocol

import duckdb

from dialects import spell_healpix_column
from run_files import Catalog, quote_text, spell_files

ENUMERATIONS = {"band": ("g", "i", "r", "u", "y", "z"), "object_class": ("galaxy", "qso", "star", "unknown")}
# A query in the peer's dialect, and the file for its result.
Task = tuple[str, Path]


class PeerError(Exception):
    """A query failed, for example by exceeding the memory limit."""


class Peer(Protocol):
    def list_variants(self, adql: str) -> dict[str, str]:
        """Return equivalent translations by name. The names depend only on the query's template."""

    def run_queries(self, tasks: Sequence[Task], concurrency: int, timeout_seconds: float) -> float:
        """Return the elapsed seconds. The timeout applies to each query, and is ignored by a peer without variants."""

    def close(self) -> None: ...


def get_thread_count(arguments: argparse.Namespace) -> int:
    return arguments.threads or len(os.sched_getaffinity(0))


def run_in_threads(run_query: Callable[[Task], None], tasks: Sequence[Task], concurrency: int) -> float:
    start = time.monotonic()
    with ThreadPoolExecutor(concurrency) as threads:
        list(threads.map(run_query, tasks))
    return time.monotonic() - start


def write_object_file(connection: duckdb.DuckDBPyConnection, catalog: Catalog, file: Path) -> None:
    """Write the object table with its HEALPix column."""
    source = spell_healpix_column(spell_files(catalog["object"]))
    connection.execute(f"COPY ({source}) TO {quote_text(file)} (COMPRESSION uncompressed)")


def link_files(files: Sequence[str], directory: Path, create_link: Callable[[str, Path], None]) -> None:
    directory.mkdir(parents=True)
    for index, file in enumerate(files):
        create_link(file, directory / f"{index}.parquet")
