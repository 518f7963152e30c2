package org.skyshard.cluster.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;

/** Orders each unit's replicas so that scans are balanced with all workers live, and after any one has failed. */
final class ReplicaOrder {
    private static final int REFINEMENT_PASSES = 4;

    private ReplicaOrder() {}

    /** Permutes, in place, the {@code replicaCount} consecutive entries of each unit in {@code workerIndexes}. */
    static void orderReplicas(long[] unitBytes, int[] workerIndexes, int replicaCount, int workerCount) {
        int[] units = ReplicaAssignment.sortUnitsBySize(unitBytes);
        long[] scanBytes = new long[workerCount];
        for (int pass = 0; pass <= REFINEMENT_PASSES; pass++) {
            for (int unit : units) {
                int first = unit * replicaCount;
                long bytes = Math.max(1, unitBytes[unit]);
                if (pass > 0) {
                    scanBytes[workerIndexes[first]] -= bytes;
                }
                moveMinimumToFront(workerIndexes, first, first + replicaCount, worker -> scanBytes[worker]);
                scanBytes[workerIndexes[first]] += bytes;
            }
        }
        if (replicaCount < 3) {
            return;
        }
        // Keyed by (first replica, second replica): the bytes that the second takes over when the first fails.
        Map<Long, Long> failoverBytes = new HashMap<>();
        for (int unit : units) {
            int first = unit * replicaCount;
            long keyBase = (long) workerIndexes[first] * workerCount;
            moveMinimumToFront(
                    workerIndexes,
                    first + 1,
                    first + replicaCount,
                    worker -> failoverBytes.getOrDefault(keyBase + worker, 0L));
            failoverBytes.merge(keyBase + workerIndexes[first + 1], Math.max(1, unitBytes[unit]), Long::sum);
        }
    }

    private static void moveMinimumToFront(int[] workerIndexes, int from, int to, IntToLongFunction load) {
        for (int slot = from + 1; slot < to; slot++) {
            int worker = workerIndexes[slot];
            if (load.applyAsLong(worker) < load.applyAsLong(workerIndexes[from])) {
                workerIndexes[slot] = workerIndexes[from];
                workerIndexes[from] = worker;
            }
        }
    }
}
