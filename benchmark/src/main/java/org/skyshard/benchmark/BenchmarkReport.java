package org.skyshard.benchmark;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The figures of one run. */
public final class BenchmarkReport {
    static final int FORMAT_VERSION = 1;

    /** {@code slowdown} is a scan's time over its time alone. */
    record ScanClass(Distribution seconds, Distribution aloneSeconds, Distribution slowdown) {}

    /** The 10 s of scheduled send times with the highest p99. */
    record WorstWindow(int startSecond, double p99Millis) {}

    /** A guard is met if {@code value} is at most {@code limit}. */
    record Guard(String name, double value, double limit, boolean met) {}

    /** The contents of report.json. {@code scansPerHour} is 0 if any query failed or was wrong. */
    record Figures(
            int formatVersion,
            String release,
            long objectCount,
            long detectionCount,
            long seed,
            String templates,
            int scanCount,
            int concurrency,
            double rate,
            double scanSeconds,
            double scansPerHour,
            Map<String, ScanClass> scanClasses,
            TimeBreakdown timeBreakdown,
            Map<String, Double> aloneSecondsByTemplate,
            Map<String, Distribution> interactiveMillis,
            WorstWindow worstWindow,
            List<Guard> guards,
            Map<String, Long> counters,
            long retryCount,
            int comparedScanCount,
            Problems.Summary problems) {}

    private final Figures figures;

    BenchmarkReport(Figures figures) {
        this.figures = figures;
    }

    /** Returns false if a query failed or a built-in check found a wrong answer. */
    public boolean isValid() {
        return figures.problems.wrongCount() + figures.problems.failedCount() == 0;
    }

    public String toJson() {
        try {
            return RunFiles.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(figures) + "\n";
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String toText(boolean showsGuards) {
        StringBuilder text = new StringBuilder();
        text.append(String.format(
                Locale.ROOT,
                "Survey day on release %s: %,d objects, %,d detections (seed %d)%n",
                figures.release,
                figures.objectCount,
                figures.detectionCount,
                figures.seed));
        if (figures.scanCount > 0) {
            appendScans(text);
            TimeBreakdownText.appendTables(text, figures.timeBreakdown);
        }
        if (!figures.interactiveMillis.isEmpty()) {
            appendInteractive(text);
        }
        appendTotals(text, showsGuards ? figures.guards : List.of());
        return text.toString();
    }

    private void appendScans(StringBuilder text) {
        text.append(String.format(
                Locale.ROOT,
                "%n%,.0f scans per hour: %d scans, %d at once, in %.1f s%n%n",
                figures.scansPerHour,
                figures.scanCount,
                figures.concurrency,
                figures.scanSeconds));
        appendRow(text, "scan class", "count", "p50 s", "max s", "alone s", "slow p95", "slow max");
        figures.scanClasses.forEach((name, scans) -> appendRow(
                text,
                name,
                scans.seconds.count(),
                scans.seconds.p50(),
                scans.seconds.maximum(),
                scans.aloneSeconds.p50(),
                scans.slowdown.p95(),
                scans.slowdown.maximum()));
    }

    private void appendInteractive(StringBuilder text) {
        text.append(String.format(Locale.ROOT, "%nInteractive queries at %,.0f per second%n%n", figures.rate));
        appendRow(text, "class", "count", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
        figures.interactiveMillis.forEach((name, millis) ->
                appendRow(text, name, millis.count(), millis.p50(), millis.p99(), millis.p999(), millis.maximum()));
    }

    private void appendTotals(StringBuilder text, List<Guard> guards) {
        text.append('\n');
        for (Guard guard : guards) {
            text.append(String.format(
                    Locale.ROOT,
                    "%-7s %s: %.1f (limit %.0f)%n",
                    guard.met ? "met" : "MISSED",
                    guard.name,
                    guard.value,
                    guard.limit));
        }
        text.append(String.format(
                Locale.ROOT,
                "%nScans read %.2f GB; the nodes used %.1f s of CPU; %d requests were retried.%n"
                        + "%d failed queries and %d wrong answers; %d scans were compared with a run alone.%n",
                figures.counters.getOrDefault("scan_bytes_read", 0L) / 1e9,
                figures.counters.getOrDefault("cpu_nanos", 0L) / 1e9,
                figures.retryCount,
                figures.problems.failedCount(),
                figures.problems.wrongCount(),
                figures.comparedScanCount));
        figures.problems
                .messages()
                .forEach(message -> text.append("  ").append(message).append('\n'));
    }

    static String formatCell(Object cell) {
        return cell instanceof Double number
                ? (number.isNaN() ? "-" : String.format(Locale.ROOT, "%.2f", number))
                : cell.toString();
    }

    static void appendRow(StringBuilder text, String name, Object... cells) {
        text.append(String.format(Locale.ROOT, "%-16s", name));
        for (Object cell : cells) {
            text.append(String.format(Locale.ROOT, " %9s", formatCell(cell)));
        }
        text.append('\n');
    }
}
