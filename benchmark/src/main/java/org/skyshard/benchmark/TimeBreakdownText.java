package org.skyshard.benchmark;

import static org.skyshard.benchmark.BenchmarkReport.appendRow;
import static org.skyshard.benchmark.BenchmarkReport.formatCell;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.skyshard.benchmark.TimeBreakdown.CoordinatorUse;
import org.skyshard.benchmark.TimeBreakdown.WorkerUse;

/** Formats the tables of a {@link TimeBreakdown}. */
final class TimeBreakdownText {
    private static final int LISTED_WORKER_COUNT = 5;

    private record Column(String title, ToDoubleFunction<WorkerUse> measure) {}

    private static final List<Column> WORKER_COLUMNS = List.of(
            new Column("was last", WorkerUse::lastScanCount),
            new Column("tail s", WorkerUse::tailSeconds),
            new Column("cores", WorkerUse::cores),
            new Column("in scans", WorkerUse::scanCores),
            new Column("paused %", worker -> 100 * worker.pausedShare()),
            new Column("disk busy", WorkerUse::diskBusyShare),
            new Column("disk MB/s", worker -> worker.diskBytesPerSecond() / 1e6),
            new Column("cached", WorkerUse::cachedShare),
            new Column("chunks", WorkerUse::chunkExecutionCount),
            new Column("per read", WorkerUse::scansPerRead),
            new Column("yielded", WorkerUse::yieldedChunkCount));

    private TimeBreakdownText() {}

    static void appendTables(StringBuilder text, TimeBreakdown breakdown) {
        text.append("\nWhere the time goes: seconds of the wait, and median seconds until a share of the chunks\n\n");
        appendRow(
                text, "scan class", "wait p50", "wait p95", "half", "90%", "all", "tail p50", "tail p95", "other p50");
        breakdown
                .scanClasses()
                .forEach((name, times) -> appendRow(
                        text,
                        name,
                        times.total().p50(),
                        times.total().p95(),
                        times.halfChunks().p50(),
                        times.ninetyPercentChunks().p50(),
                        times.allChunks().p50(),
                        times.tail().p50(),
                        times.tail().p95(),
                        times.other().p50()));
        appendWorkers(text, breakdown.workers());
        text.append('\n');
        appendRow(text, "coordinator", "cores", "paused %", "hedges", "refused");
        for (CoordinatorUse use : breakdown.coordinators()) {
            appendRow(
                    text,
                    use.id(),
                    use.cores(),
                    100 * use.pausedShare(),
                    use.allowedHedgeCount(),
                    use.refusedHedgeCount());
        }
        text.append("\nScans read %s bytes from disk for each detection and scan.\n"
                        .formatted(formatCell(breakdown.diskBytesPerDetection())))
                .append("Spread evenly, this work needs %s s of the workers' cores and %s s of their disks.\n"
                        .formatted(
                                formatCell(breakdown.processorLimitSeconds()),
                                formatCell(breakdown.diskLimitSeconds())));
    }

    private static void appendWorkers(StringBuilder text, List<WorkerUse> workers) {
        text.append('\n');
        appendRow(
                text,
                workers.size() + " workers",
                WORKER_COLUMNS.stream().map(Column::title).toArray());
        appendSummary(text, "minimum", workers, Distribution::minimum);
        appendSummary(text, "median", workers, Distribution::p50);
        appendSummary(text, "maximum", workers, Distribution::maximum);
        workers.stream()
                .filter(worker -> worker.lastScanCount() > 0)
                .limit(LISTED_WORKER_COUNT)
                .forEach(worker -> appendSummary(text, worker.id(), List.of(worker), Distribution::p50));
    }

    private static void appendSummary(
            StringBuilder text, String name, List<WorkerUse> workers, ToDoubleFunction<Distribution> statistic) {
        appendRow(
                text,
                name,
                WORKER_COLUMNS.stream()
                        .map(column -> statistic.applyAsDouble(Distribution.summarize(workers, column.measure)))
                        .toArray());
    }
}
