#!/usr/bin/env python3
"""Export a generated release as input for `skyshard release load`, with its detections in visit order. Requires duckdb.

That order spreads every file over the whole sky, which is the loader's worst case. Every run writes the same bytes and
modification times, so machines without a shared file system can each run it for the same directory.
"""

import argparse
import os
import re
import shutil
from pathlib import Path

import duckdb

from launcher import run_command
from run_files import quote_text

FILE_ROW_COUNT = 2_000_000


def write_load_input(url: str, release: str, directory: Path, table_count: int = 1) -> int:
    """Write directory/release.yaml for a release named `loaded`, and return its number of detections."""
    run_command("release", "export", "--url", url, release, directory)
    exported = (directory / "detection").rename(directory / "exported")
    (directory / "detection").mkdir()
    with duckdb.connect(config={"temp_directory": str(exported / "spill")}) as connection:
        source = quote_text(exported / "*.parquet")
        row_count: int = connection.execute(f"SELECT COUNT(*) FROM {source}").fetchall()[0][0]
        file_count = row_count // FILE_ROW_COUNT + 1
        for index in range(file_count):
            connection.execute(f"CREATE OR REPLACE TABLE part AS FROM {source} WHERE hash(visit_id) % {file_count} = {index}"
                               " ORDER BY visit_id, detection_id")
            # One thread cuts the same row groups on every machine.
            connection.execute(f"SET threads = 1; COPY part TO {quote_text(directory / 'detection' / f'{index}.parquet')}; RESET threads")
    shutil.rmtree(exported)
    for file in directory.rglob("*.parquet"):
        os.utime(file, (1e9, 1e9))
    manifest = directory / "release.yaml"
    header, *tables = re.split(r"(?m)^(?=- name: )", manifest.read_text())
    detection = next(table for table in tables if table.startswith("- name: detection"))
    tables += [detection.replace("detection", f"detection{index}", 1) for index in range(1, table_count)]
    manifest.write_text(header.replace(f"release: {release}", "release: loaded") + "".join(tables))
    return row_count * table_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release")
    parser.add_argument("directory", type=Path)
    parser.add_argument("--url", required=True)
    parser.add_argument("--tables", type=int, default=1, help="child tables that share the detection files, for a load larger than they are")
    arguments = parser.parse_args()
    print(f"{write_load_input(arguments.url, arguments.release, arguments.directory, arguments.tables):,} detections")


if __name__ == "__main__":
    main()
