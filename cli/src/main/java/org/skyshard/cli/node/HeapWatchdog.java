package org.skyshard.cli.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.skyshard.cluster.concurrent.BackgroundTask;

/**
 * Detects a heap so full that the node does little but collect garbage. The collector then throws no OutOfMemoryError for as long as
 * each full collection frees a little.
 */
final class HeapWatchdog {
    static final Duration INTERVAL = Duration.ofSeconds(5);
    private static final Duration FATAL_DURATION = Duration.ofSeconds(30);

    /** An allocation stall lengthens an interval. The limit disregards one long pause of the process within a collection. */
    private static final long MAXIMUM_INTERVAL_MILLIS = FATAL_DURATION.toMillis() / 2;

    private static final double MAXIMUM_COLLECTION_SHARE = 0.88;

    private static final double MAXIMUM_OCCUPANCY = 0.8;
    private static final Set<String> FULL_COLLECTOR_NAMES = Set.of("G1 Old Generation", "ZGC Major Cycles");

    private record Interval(long durationMillis, long collectionMillis) {}

    /** The intervals since the heap last had headroom, newest first. */
    private final Deque<Interval> intervals = new ArrayDeque<>();

    private long previousUptimeMillis;
    private long previousCollectionMillis;

    static BackgroundTask startWatchdog() {
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> FULL_COLLECTOR_NAMES.contains(collector.getName()))
                .toList();
        HeapWatchdog watchdog = new HeapWatchdog();
        BackgroundTask task = new BackgroundTask("heap-watchdog", INTERVAL, () -> {
            boolean hasHeadroom = hasConcurrentHeadroom();
            for (GarbageCollectorMXBean collector : collectors) {
                watchdog.checkCollectionTime(
                        ManagementFactory.getRuntimeMXBean().getUptime(), collector.getCollectionTime(), hasHeadroom);
            }
        });
        task.start();
        return task;
    }

    /** ZGC's cycles are concurrent, so on busy processors they can follow each other although the heap has room. */
    private static boolean hasConcurrentHeadroom() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .anyMatch(pool -> pool.getName().equals("ZGC Old Generation")
                        && (double) pool.getUsage().getUsed()
                                < MAXIMUM_OCCUPANCY
                                        * (double) Runtime.getRuntime().maxMemory());
    }

    /**
     * Ends an interval, given the total time of full collections. Throws an Error if the heap is exhausted. ZGC reports a cycle's time
     * only at its end, which can be several intervals later, so only a sum of intervals is meaningful.
     */
    void checkCollectionTime(long uptimeMillis, long collectionMillis, boolean hasHeadroom) {
        intervals.addFirst(new Interval(
                Math.min(uptimeMillis - previousUptimeMillis, MAXIMUM_INTERVAL_MILLIS),
                Math.min(collectionMillis - previousCollectionMillis, MAXIMUM_INTERVAL_MILLIS)));
        previousUptimeMillis = uptimeMillis;
        previousCollectionMillis = collectionMillis;
        if (hasHeadroom) {
            intervals.clear();
        } else if (intervals.size() > FATAL_DURATION.dividedBy(INTERVAL) + 1) {
            intervals.removeLast();
        }
        long windowMillis = 0;
        long windowCollectionMillis = 0;
        for (Interval interval : intervals) {
            if (windowMillis < FATAL_DURATION.toMillis()) {
                windowMillis += interval.durationMillis();
                windowCollectionMillis += interval.collectionMillis();
            }
        }
        if (windowMillis >= FATAL_DURATION.toMillis()
                && (double) windowCollectionMillis > MAXIMUM_COLLECTION_SHARE * (double) windowMillis) {
            throw new InternalError("the heap is exhausted: full collections of " + windowCollectionMillis
                    + " ms in total have ended within " + windowMillis + " ms");
        }
    }
}
