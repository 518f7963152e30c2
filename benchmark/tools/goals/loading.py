"""The rate of `skyshard release load` from Parquet."""

import os
import re
import time

import duckdb

from goals.session import Session
from run_files import quote_text, spell_files


def measure_load(session: Session) -> None:
    """a fifth of the objects from Parquet, with detections in visit order, into new JVMs and then again"""
    with session.start_temporary_cluster("--workers=1", f"--worker-memory={session.arguments.worker_memory}") as directory:
        session.generate_release("source", session.arguments.objects // 5, "--replication=1")
        export = directory / "export"
        session.run_command("release", "export", "--url", session.url, "source", export)
        files = sorted((export / "detection").glob("*.parquet"))
        with duckdb.connect(config={"temp_directory": str(directory / "spill")}) as connection:
            row_count = connection.execute(
                f"COPY (FROM {spell_files([str(file) for file in files])} ORDER BY visit_id) TO {quote_text(export / 'detection')}"
                " (FORMAT parquet, FILE_SIZE_BYTES '256MB', FILENAME_PATTERN 'by_visit_{i}', OVERWRITE_OR_IGNORE)").fetchall()[0][0]
        for file in files:
            file.unlink()
        manifest = next(export.glob("*.yaml"))
        with session.start_temporary_cluster("--workers=1", f"--worker-memory={session.arguments.worker_memory}") as target:
            rates = []
            for index in range(session.arguments.repetitions):
                renamed = export / f"load{index}.yaml"
                renamed.write_text(manifest.read_text().replace("source", f"load{index}", 1))
                os.sync()
                start = time.monotonic()
                session.run_command("release", "load", renamed, "--url", session.url, "--replication=1")
                rates.append(row_count / (time.monotonic() - start))
                session.run_command("release", "drop", "--url", session.url, f"load{index}")
            phases = re.findall(r"(\w+) took (\d+) ms", (target / "logs" / "coordinator-0.log").read_text())
    print("milliseconds by phase:", *(f"{name} {millis}" for name, millis in phases))
    print(f"load of {row_count:,} detections, million rows/s:", *(f"{rate / 1e6:.1f}" for rate in rates), flush=True)
