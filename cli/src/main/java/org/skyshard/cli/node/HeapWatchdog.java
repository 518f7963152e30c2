package org.skyshard.cli.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import org.skyshard.cluster.concurrent.BackgroundTask;

/**
 * Detects a heap so full that the node does little but collect garbage. G1 then throws no OutOfMemoryError for as long as
 * each full collection frees a little.
 */
final class HeapWatchdog {
    static final Duration INTERVAL = Duration.ofSeconds(5);
    /** Counting intervals disregards one long pause of the process within a collection. */
    static final int FATAL_INTERVAL_COUNT = 6;

    private static final double MAXIMUM_COLLECTION_SHARE = 0.9;

    private long previousCollectionMillis;
    private int saturatedIntervalCount;

    static BackgroundTask startWatchdog() {
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals("G1 Old Generation"))
                .toList();
        HeapWatchdog watchdog = new HeapWatchdog();
        BackgroundTask task = new BackgroundTask(
                "heap-watchdog",
                INTERVAL,
                () -> collectors.forEach(collector -> watchdog.checkCollectionTime(collector.getCollectionTime())));
        task.start();
        return task;
    }

    /** Ends an interval, given the total time of full collections. Throws an Error if the heap is exhausted. */
    void checkCollectionTime(long collectionMillis) {
        boolean saturated =
                collectionMillis - previousCollectionMillis > MAXIMUM_COLLECTION_SHARE * INTERVAL.toMillis();
        previousCollectionMillis = collectionMillis;
        saturatedIntervalCount = saturated ? saturatedIntervalCount + 1 : 0;
        if (saturatedIntervalCount >= FATAL_INTERVAL_COUNT) {
            throw new InternalError("the heap is exhausted: full collections have occupied " + saturatedIntervalCount
                    + " successive intervals of " + INTERVAL.toSeconds() + " s");
        }
    }
}
