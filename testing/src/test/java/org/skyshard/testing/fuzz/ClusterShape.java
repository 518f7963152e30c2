package org.skyshard.testing.fuzz;

import java.util.List;

/**
 * The settings of a test cluster that must not change any answer.
 *
 * @param exchangeBytes the planner's size thresholds; small ones give distributed plans for small tables
 * @param scanMemoryBytes operator memory on each node; little of it makes scans spill
 * @param scanBytesPerSecond a limit that slows passes, or 0; with a limit, queries start in bursts and share passes
 * @param restartsWorkers whether workers are killed and restarted in turn while queries run
 */
record ClusterShape(
        int workerCount,
        int chunkBytes,
        long exchangeBytes,
        long scanMemoryBytes,
        boolean restartsWorkers,
        long scanBytesPerSecond) {
    /** The settings cycle with different periods, so successive seeds give different combinations. */
    static ClusterShape pick(long seed, FuzzCatalog catalog) {
        int workerCount = pickSetting(seed, List.of(4, 3, 1, 3, 2, 4, 3));
        // A catalog of light curves counts as an ordinary one with as many detections.
        int objectCount = catalog.getTable("detection").rows().size() / 3;
        return new ClusterShape(
                workerCount,
                Math.max(1024, objectCount * pickSetting(seed, List.of(40, 10, 150, 6, 2000))),
                objectCount * pickSetting(seed, List.of(4L, 1L, 30L, 1L, 200_000L, 8L, 2L, 100L, 1L, 200_000L, 15L)),
                pickSetting(seed / 2, List.of(100_000L, 200_000_000L)),
                workerCount >= 3 && pickSetting(seed, List.of(false, true)),
                objectCount * pickSetting(seed / 3, List.of(2000L, 0L)));
    }

    private static <T> T pickSetting(long seed, List<T> values) {
        return values.get(Math.floorMod(seed, values.size()));
    }
}
