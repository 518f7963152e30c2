package org.skyshard.cli.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.skyshard.cluster.concurrent.BackgroundTask;

/**
 * Detects a heap so full that the node does little but collect garbage. The collector then throws no OutOfMemoryError for as long as
 * each full collection frees a little.
 */
final class HeapWatchdog {
    static final Duration INTERVAL = Duration.ofSeconds(5);
    /** Counting intervals disregards one long pause of the process within a collection. */
    static final int FATAL_INTERVAL_COUNT = 6;

    private static final double MAXIMUM_COLLECTION_SHARE = 0.9;

    private static final double MAXIMUM_OCCUPANCY = 0.8;
    private static final Set<String> FULL_COLLECTOR_NAMES = Set.of("G1 Old Generation", "ZGC Major Cycles");

    private long previousCollectionMillis;
    private int saturatedIntervalCount;

    static BackgroundTask startWatchdog() {
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> FULL_COLLECTOR_NAMES.contains(collector.getName()))
                .toList();
        HeapWatchdog watchdog = new HeapWatchdog();
        BackgroundTask task = new BackgroundTask(
                "heap-watchdog",
                INTERVAL,
                () -> collectors.forEach(collector ->
                        watchdog.checkCollectionTime(collector.getCollectionTime(), hasConcurrentHeadroom())));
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

    /** Ends an interval, given the total time of full collections. Throws an Error if the heap is exhausted. */
    void checkCollectionTime(long collectionMillis, boolean hasHeadroom) {
        boolean saturated = !hasHeadroom
                && collectionMillis - previousCollectionMillis > MAXIMUM_COLLECTION_SHARE * INTERVAL.toMillis();
        previousCollectionMillis = collectionMillis;
        saturatedIntervalCount = saturated ? saturatedIntervalCount + 1 : 0;
        if (saturatedIntervalCount >= FATAL_INTERVAL_COUNT) {
            throw new InternalError("the heap is exhausted: full collections have occupied " + saturatedIntervalCount
                    + " successive intervals of " + INTERVAL.toSeconds() + " s");
        }
    }
}
