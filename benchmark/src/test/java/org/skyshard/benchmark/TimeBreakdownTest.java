package org.skyshard.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.skyshard.benchmark.ScanRunner.Completion;
import org.skyshard.benchmark.TimeBreakdown.WorkerUse;

class TimeBreakdownTest {
    private static final long SECOND = 1_000_000_000;
    private static final Scan SCAN = new Scan(0, "histogram", QueryGroup.OBJECT, "");
    private static final NodeCounters START = new NodeCounters(Map.of(), 0);

    @Test
    void attributesTheTailToTheLastWorkerAndComputesTheLimits() {
        Completion scan = new Completion(SCAN, 9, 1, 0, new ScanTimeline(1, 2, 8, List.of("slow", "fast")));
        NodeCounters end = new NodeCounters(
                Map.of(
                        "fast", createWorkerCounters(2 * SECOND),
                        "slow", createWorkerCounters(8 * SECOND),
                        "coordinator",
                                Map.of(
                                        "scan_queries",
                                        4L,
                                        "cpu_nanos",
                                        99 * SECOND,
                                        "running_scans",
                                        0L,
                                        "gc_millis",
                                        150L,
                                        "allowed_hedges",
                                        7L,
                                        "refused_hedges",
                                        3L)),
                10 * SECOND);

        TimeBreakdown breakdown =
                TimeBreakdown.computeBreakdown(List.of(scan, scan), 2, 100, new TimeBreakdown.Samples(START, end, end));

        assertThat(breakdown.workers())
                .containsExactly(
                        new WorkerUse("slow", 2, 12, 0.4, 0.1, 0.02, 0.8, 80, 0.5, 12, 3, 1),
                        new WorkerUse("fast", 0, 0, 0.4, 0.1, 0.02, 0.2, 80, 0.5, 12, 3, 1));
        // The cluster ran 4 scans, of which this client submitted 2.
        assertThat(breakdown.diskBytesPerDetection()).isEqualTo(4);
        assertThat(breakdown.processorLimitSeconds()).isEqualTo(2);
        assertThat(breakdown.diskLimitSeconds()).isEqualTo(3.2);
        assertThat(formatTables(breakdown))
                .contains("object 9.00 9.00 1.00 2.00 8.00 6.00 6.00 1.00")
                .contains("coordinator 9.90 1.50 7.00 3.00");
    }

    @Test
    void omitsFiguresWhoseCountersAreAbsent() {
        Completion scan = new Completion(SCAN, 9, 1, 0, ScanTimeline.readCounters(Map.of("last_worker_millis", 8000L)));
        NodeCounters end = new NodeCounters(Map.of("worker", Map.of("scan_bytes_read", 1L)), SECOND);

        TimeBreakdown breakdown =
                TimeBreakdown.computeBreakdown(List.of(scan), 1, 100, new TimeBreakdown.Samples(START, end, end));

        assertThat(formatTables(breakdown))
                .contains("object 9.00 9.00 - - 8.00 - - 1.00")
                .contains("median - - ")
                .contains("needs - s of the workers' cores and - s of their disks");
    }

    private static Map<String, Long> createWorkerCounters(long busyNanos) {
        return ImmutableMap.<String, Long>builder()
                .put("gc_millis", 200L)
                .putAll(Map.of(
                        "cpu_nanos", 4 * SECOND,
                        "processor_count", 2L,
                        "scan_nanos", SECOND,
                        "disk_read_busy_nanos", busyNanos,
                        "disk_scan_bytes", 700L,
                        "disk_scan_demand_bytes", 100L,
                        "scan_bytes_read", 1600L,
                        "chunk_executions", 12L,
                        "chunk_visits", 4L,
                        "yielded_chunks", 1L))
                .buildOrThrow();
    }

    private static String formatTables(TimeBreakdown breakdown) {
        StringBuilder text = new StringBuilder();
        TimeBreakdownText.appendTables(text, breakdown);
        return text.toString().replaceAll(" +", " ");
    }
}
