"""Runs Skyshard's command line."""

import json
import subprocess
import sys
from pathlib import Path

from run_files import Record

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "skyshard"


def run_command(*words: object, launcher: Path = LAUNCHER) -> str:
    """Return the standard output. A failure ends this process."""
    command = [str(word) for word in (launcher, *words)]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        sys.exit(f"{process.stdout[-600:]}{process.stderr[-600:]}\n{' '.join(command)} exited with {process.returncode}")
    return process.stdout


def run_benchmark(url: str, output_directory: Path, **options: object) -> Record:
    """Return the report of `skyshard benchmark`. An option whose value is True is a flag."""
    words = [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}") for name, value in options.items()]
    return json.loads(run_command("benchmark", "--url", url, "--json", "--output", output_directory, *words))
