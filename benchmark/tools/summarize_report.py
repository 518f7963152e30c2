#!/usr/bin/env python3
"""Condense the output of `skyshard benchmark --json`, on standard input, to a few lines for comparing runs."""

import argparse
import json
import sys


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--templates", action="store_true", help="also list each template's milliseconds alone")
    arguments = parser.parse_args()
    report = json.load(sys.stdin)
    counters, problems = report["counters"], report["problems"]
    print(f"{report['scans_per_hour']:.0f} scans/h, {report['scan_seconds']:.2f} s, CPU {counters['cpu_nanos'] / 1e9:.0f} s,"
          f" scan threads {counters.get('scan_nanos', 0) / 1e9:.0f} s, GC {counters['gc_millis'] / 1e3:.1f} s,"
          f" {counters['scan_bytes_read'] / 1e9:.1f} GB,"
          f" failed {problems['failed_count']}, wrong {problems['wrong_count']}", *(text[:200] for text in problems["messages"][:1]))
    if report["scan_classes"]:
        print(" p50 s/alone s/slowdown p95/max:", *(
            f"{name[:3]} {float(scans['seconds']['p50']):.1f}/{float(scans['alone_seconds']['p50']):.2f}"
            f"/{float(scans['slowdown']['p95']):.0f}/{float(scans['slowdown']['maximum']):.0f}"
            for name, scans in report["scan_classes"].items()))
    if report["interactive_millis"]:
        print(" ms p50/p99/p99.9:", *(f"{name} " + "/".join(f"{float(millis[key]):.0f}" for key in ("p50", "p99", "p999"))
                                      for name, millis in report["interactive_millis"].items()))
    if arguments.templates:
        print(*(f"{name} {seconds * 1000:.0f}" for name, seconds in report["alone_seconds_by_template"].items()))


if __name__ == "__main__":
    main()
