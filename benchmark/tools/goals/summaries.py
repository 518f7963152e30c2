"""Condenses a benchmark report to a few lines."""

from run_files import Record


def describe_throughput(report: Record) -> str:
    counters = report["counters"]
    return (f"{report['scans_per_hour']:.0f} scans/h, {report['scan_seconds']:.2f} s, CPU {counters['cpu_nanos'] / 1e9:.0f} s,"
            f" GC {counters['gc_millis'] / 1e3:.1f} s, {counters['scan_bytes_read'] / 1e9:.1f} GB")


def describe_slowdowns(report: Record) -> str:
    return "p50 s/alone s/slowdown p95/max: " + " ".join(
        f"{name[:3]} {float(scans['seconds']['p50']):.1f}/{float(scans['alone_seconds']['p50']):.2f}"
        f"/{float(scans['slowdown']['p95']):.0f}/{float(scans['slowdown']['maximum']):.0f}"
        for name, scans in report["scan_classes"].items())


def describe_latencies(report: Record) -> str:
    return "ms p50/p99/p99.9: " + " ".join(f"{name} " + "/".join(f"{float(millis[key]):.0f}" for key in ("p50", "p99", "p999"))
                                           for name, millis in report["interactive_millis"].items())


def print_report(title: str, report: Record) -> None:
    lines = [describe_throughput(report)] if report["scans"] else []
    lines += [describe_slowdowns(report)] if report["alone_seconds_by_template"] else []
    lines += [describe_latencies(report)] if report["interactive_millis"] else []
    print(f"{title}:", "\n ".join(lines), flush=True)
