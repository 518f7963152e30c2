#!/usr/bin/env python3
"""Print the tables of a comparison.json that compare_peers.py wrote."""

import argparse
import json
import math
from pathlib import Path
from statistics import median

from run_files import CLASSES, MIX, TIMED_CLASSES, Record


def list_seconds(engine: Record, class_name: str, is_peer: bool) -> list[float]:
    """Return the time of each run. A peer may run the mix as its classes in turn."""
    if class_name == MIX and is_peer:
        return [min(run.get(MIX, math.inf), sum(run[name] for name in CLASSES)) for run in engine["runs"]]
    return [run[class_name] for run in engine["runs"]]


def list_lone_seconds(engine: Record, templates: list[str]) -> list[float]:
    return [sum(run) for run in zip(*(engine["lone_seconds"].get(template, []) for template in templates))]


def print_row(title: str, engines: list[list[float]]) -> None:
    cells = [f"{median(runs):.2f} ({min(runs):.2f}-{max(runs):.2f})" if runs else "-" for runs in engines]
    peer_seconds = min((median(runs) for runs in engines[1:] if runs), default=math.nan)
    print(f"{title:16}" + "".join(f"{cell:>23}" for cell in cells) + f"{peer_seconds / median(engines[0]):7.2f}")


def print_classes(comparison: Record) -> None:
    engines: Record = comparison["engines"]
    print(f"{'seconds':16}" + "".join(f"{name:>23}" for name in engines) + f"{'ratio':>7}")
    for class_name in (*TIMED_CLASSES, MIX):
        print_row(class_name, [list_seconds(engine, class_name, name != "skyshard") for name, engine in engines.items()])
    for class_name in CLASSES:
        templates = [template for template, each in comparison["classes"].items() if each == class_name]
        print_row(f"lone {class_name}", [list_lone_seconds(engine, templates) for engine in engines.values()])
    print("Median (range). The ratio is the fastest peer's median over Skyshard's.")


def print_templates(comparison: Record) -> None:
    engines = {name: engine["lone_seconds"] for name, engine in comparison["engines"].items() if engine["lone_seconds"]}
    rows = [f"{template} " + " ".join(f"{median(seconds[template]) * 1000:.0f}" for seconds in engines.values())
            for template in sorted(comparison["classes"], key=lambda each: (comparison["classes"][each], each))]
    print("\n".join([f"milliseconds alone: {' '.join(engines)}", *rows]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--templates", action="store_true", help="print each template's median time alone instead")
    arguments = parser.parse_args()
    (print_templates if arguments.templates else print_classes)(json.loads(arguments.file.read_text()))


if __name__ == "__main__":
    main()
