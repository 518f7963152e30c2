package org.skyshard.benchmark;

import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.skyshard.benchmark.ScanRunner.Completion;

/**
 * Where the time of a run's scans went. A figure whose counter the cluster does not report is NaN.
 *
 * @param workers from the start until 90% of the list had ended, by descending {@code tailSeconds}
 * @param diskBytesPerDetection that scans read from the workers' disks, for each detection and scan of the list
 * @param processorLimitSeconds the workers' processor time, divided by their cores
 * @param diskLimitSeconds the time for the scans' disk bytes, if each disk always read at its rate while busy
 */
record TimeBreakdown(
        Map<String, ClassTimes> scanClasses,
        List<WorkerUse> workers,
        List<CoordinatorUse> coordinators,
        double diskBytesPerDetection,
        double processorLimitSeconds,
        double diskLimitSeconds) {
    /** In seconds. {@code total} is the client's wait, and {@code other} its part outside the scan stages: queueing, later stages and the download. */
    record ClassTimes(
            Distribution total,
            Distribution halfChunks,
            Distribution ninetyPercentChunks,
            Distribution allChunks,
            Distribution tail,
            Distribution other) {}

    /**
     * @param lastScanCount the scans whose last chunk this worker delivered
     * @param tailSeconds the sum of those scans' times from 90% to all of their chunks
     * @param cores the process's processor time over the elapsed time; {@code scanCores} is the same for shared scans alone
     * @param pausedShare of the elapsed time, in garbage collections
     * @param diskBusyShare of the elapsed time, with a read queued or in flight
     * @param cachedShare of the scans' bytes, which did not come from the disk
     * @param chunkExecutionCount the chunks that it ran, once for each scan
     * @param scansPerRead the scans that shared a read of a chunk
     */
    record WorkerUse(
            String id,
            double lastScanCount,
            double tailSeconds,
            double cores,
            double scanCores,
            double pausedShare,
            double diskBusyShare,
            double diskBytesPerSecond,
            double cachedShare,
            double chunkExecutionCount,
            double scansPerRead,
            double yieldedChunkCount) {}

    /** A lookup can avoid a paused worker by a hedge, but not its paused coordinator. */
    record CoordinatorUse(
            String id, double cores, double pausedShare, double allowedHedgeCount, double refusedHedgeCount) {}

    /** {@code start}, {@code ninetyPercent} and {@code end} are the counters when none, 90% and all of the list had ended. */
    record Samples(NodeCounters start, NodeCounters ninetyPercent, NodeCounters end) {}

    /** {@code scans} has the {@code listLength} scans of the list, and the periodic ones. */
    static TimeBreakdown computeBreakdown(
            List<Completion> scans, int listLength, long detectionCount, Samples samples) {
        List<Completion> succeeded =
                scans.stream().filter(Completion::hasSucceeded).toList();
        Map<String, ClassTimes> classes = new TreeMap<>();
        succeeded.stream()
                .collect(groupingBy(each -> each.scan().className()))
                .forEach((name, members) -> classes.put(name, summarizeClass(members)));
        List<WorkerUse> workers = samples.ninetyPercent.listWorkerIds().stream()
                .map(id -> summarizeWorker(id, succeeded, samples))
                .sorted(Comparator.comparingDouble(WorkerUse::tailSeconds).reversed())
                .toList();
        double diskBytes = 0;
        double busyBytesPerSecond = 0;
        double processorNanos = 0;
        double coreCount = 0;
        for (String id : samples.end.listWorkerIds()) {
            Map<String, Long> increase = samples.end.subtractNode(id, samples.start);
            diskBytes += getDiskBytes(increase);
            busyBytesPerSecond +=
                    getDiskBytes(increase) * 1e9 / Math.max(1, getValue(increase, "disk_read_busy_nanos"));
            processorNanos += getValue(increase, "cpu_nanos");
            coreCount += getValue(samples.end.getCounters(id), "processor_count");
        }
        // The scans of other clients that run the same benchmark read from these disks too.
        double clientCount = Math.max(
                1, samples.end.subtract(samples.start).getOrDefault("scan_queries", 0L) / (double) scans.size());
        return new TimeBreakdown(
                classes,
                workers,
                samples.ninetyPercent.listCoordinatorIds().stream()
                        .map(id -> summarizeCoordinator(id, samples))
                        .toList(),
                diskBytes / detectionCount / listLength / clientCount,
                processorNanos / 1e9 / coreCount,
                diskBytes / busyBytesPerSecond);
    }

    private static ClassTimes summarizeClass(List<Completion> scans) {
        return new ClassTimes(
                Distribution.summarize(scans, Completion::seconds),
                summarizeTimelines(scans, ScanTimeline::halfSeconds),
                summarizeTimelines(scans, ScanTimeline::ninetyPercentSeconds),
                summarizeTimelines(scans, ScanTimeline::allSeconds),
                summarizeTimelines(scans, ScanTimeline::computeTailSeconds),
                Distribution.summarize(
                        scans, each -> each.seconds() - each.timeline().allSeconds()));
    }

    private static Distribution summarizeTimelines(List<Completion> scans, ToDoubleFunction<ScanTimeline> measure) {
        return Distribution.summarize(scans, each -> measure.applyAsDouble(each.timeline()));
    }

    private static WorkerUse summarizeWorker(String id, List<Completion> scans, Samples samples) {
        List<ScanTimeline> lastScans = scans.stream()
                .map(Completion::timeline)
                .filter(timeline -> timeline.slowestWorkers().indexOf(id) == 0)
                .toList();
        boolean namesWorkers = scans.stream()
                .anyMatch(scan -> !scan.timeline().slowestWorkers().isEmpty());
        Map<String, Long> increase = samples.ninetyPercent.subtractNode(id, samples.start);
        double nanos = samples.ninetyPercent.nanos() - samples.start.nanos();
        return new WorkerUse(
                id,
                namesWorkers ? lastScans.size() : Double.NaN,
                namesWorkers
                        ? lastScans.stream()
                                .mapToDouble(ScanTimeline::computeTailSeconds)
                                .sum()
                        : Double.NaN,
                getValue(increase, "cpu_nanos") / nanos,
                getValue(increase, "scan_nanos") / nanos,
                getValue(increase, "gc_millis") * 1e6 / nanos,
                getValue(increase, "disk_read_busy_nanos") / nanos,
                getDiskBytes(increase) * 1e9 / nanos,
                Math.max(0, 1 - getDiskBytes(increase) / getValue(increase, "scan_bytes_read")),
                getValue(increase, "chunk_executions"),
                getValue(increase, "chunk_executions") / getValue(increase, "chunk_visits"),
                getValue(increase, "yielded_chunks"));
    }

    private static CoordinatorUse summarizeCoordinator(String id, Samples samples) {
        Map<String, Long> increase = samples.ninetyPercent.subtractNode(id, samples.start);
        double nanos = samples.ninetyPercent.nanos() - samples.start.nanos();
        return new CoordinatorUse(
                id,
                getValue(increase, "cpu_nanos") / nanos,
                getValue(increase, "gc_millis") * 1e6 / nanos,
                getValue(increase, "allowed_hedges"),
                getValue(increase, "refused_hedges"));
    }

    private static double getDiskBytes(Map<String, Long> counters) {
        return getValue(counters, "disk_scan_bytes") + getValue(counters, "disk_scan_demand_bytes");
    }

    private static double getValue(Map<String, Long> counters, String name) {
        Long value = counters.get(name);
        return value == null ? Double.NaN : value;
    }
}
