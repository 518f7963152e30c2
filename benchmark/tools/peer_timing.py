"""Tunes a peer on one scan list, and times it on others."""

import argparse
import math
import sys
from collections.abc import Sequence
from pathlib import Path

from peers import Peer, PeerError
from run_files import CLASSES, MIX, TIMED_CLASSES, Record, select_one_per_template


class PeerTimer:
    """Chooses each template's fastest variant and each class's best concurrency. Those trials are also the warm-up."""

    def __init__(self, peer: Peer, result_directory: Path, arguments: argparse.Namespace) -> None:
        self.peer = peer
        self.result_directory = result_directory
        self.arguments = arguments
        self.variants: dict[str, str] = {}

    def time_lists(self, tuning_list: list[Record], timed_lists: Sequence[list[Record]]) -> Record:
        """The result directory is left with the results of the last list."""
        variant_trials = {scan["template"]: self.time_variants(scan) for scan in select_one_per_template(tuning_list)}
        self.variants = {template: min(trials, key=trials.__getitem__) for template, trials in variant_trials.items()}
        trials = {name: {level: self.time_class(tuning_list, name, level) for level in self.arguments.concurrency}
                  for name in TIMED_CLASSES}
        levels = {name: min(trials[name], key=trials[name].__getitem__) for name in TIMED_CLASSES}
        if not self.arguments.no_mix:
            level = min(self.arguments.concurrency, key=lambda each: sum(trials[name][each] for name in CLASSES))
            trials[MIX] = {level: self.time_class(tuning_list, MIX, level)}
            if trials[MIX][level] < sum(trials[name][levels[name]] for name in CLASSES):
                levels[MIX] = level
        lone_seconds: dict[str, list[float]] = {}
        for scans in timed_lists[:self.arguments.lone_repetitions]:
            for scan in select_one_per_template(scans):
                lone_seconds.setdefault(scan["template"], []).append(self.time_scans([scan], 1))
        runs = [{name: self.time_class(scans, name, level) for name, level in levels.items()} for scans in timed_lists]
        return {"variant_trials": variant_trials, "concurrency_trials": trials, "runs": runs, "lone_seconds": lone_seconds}

    def time_variants(self, scan: Record) -> dict[str, float]:
        """A variant is stopped once it is slower than the best so far, and then has an infinite time."""
        variants = self.peer.list_variants(scan["sql"])
        if len(variants) == 1:
            return dict.fromkeys(variants, 0)
        trials: dict[str, float] = {}
        first_variant = next(iter(variants.items()))
        # The first variant runs twice, because its first run may read the disk.
        for name, sql in (first_variant, *variants.items()):
            best_seconds = min((seconds for other, seconds in trials.items() if other != name), default=math.inf)
            try:
                trials[name] = self.peer.run_queries(
                    [(sql, self.get_result_file(scan))], 1, best_seconds if math.isfinite(best_seconds) else 0)
            except PeerError as error:
                trials[name] = math.inf
                if "TIMEOUT_EXCEEDED" not in str(error):
                    print(f"variant {name} of {scan['template']} failed: {str(error)[:200]}", file=sys.stderr)
        return trials

    def time_class(self, scans: list[Record], class_name: str, concurrency: int) -> float:
        seconds = self.time_scans([scan for scan in scans if class_name in (MIX, *scan["selecting_classes"])], concurrency)
        print(f"{class_name} at concurrency {concurrency}: {seconds:.2f} s", file=sys.stderr, flush=True)
        return seconds

    def time_scans(self, scans: list[Record], concurrency: int) -> float:
        """Return infinity if a query fails."""
        tasks = [(self.peer.list_variants(scan["sql"])[self.variants[scan["template"]]], self.get_result_file(scan))
                 for scan in scans]
        try:
            return self.peer.run_queries(tasks, concurrency, 0)
        except PeerError as error:
            print(f"a query failed at concurrency {concurrency}: {str(error)[:300]}", file=sys.stderr)
            return math.inf

    def get_result_file(self, scan: Record) -> Path:
        return self.result_directory / f"{scan['index']}.parquet"
