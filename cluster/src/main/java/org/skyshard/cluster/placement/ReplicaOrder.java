package org.skyshard.cluster.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;

/** Orders each unit's replicas so that scans are balanced with all workers live, and after any one has failed. */
final class ReplicaOrder {
    private static final int PASS_COUNT = 4;

    private ReplicaOrder() {}

    /**
     * Permutes, in place, the {@code replicaCount} consecutive entries of each unit in {@code workerIndexes}. A first
     * replica changes only if that improves the balance, so most scans stay on a worker that has their data cached.
     */
    static void orderReplicas(long[] unitBytes, int[] workerIndexes, int replicaCount, int workerCount) {
        int[] units = ReplicaAssignment.sortUnitsBySize(unitBytes);
        long[] scanBytes = new long[workerCount];
        // Keyed by (first replica, peer): the bytes that the first scans and the peer also stores. Without this term a
        // worker could scan all units of a few copysets, whose few members would inherit its whole load.
        Map<Long, Long> sharedBytes = new HashMap<>();
        for (int pass = 0; pass <= PASS_COUNT; pass++) {
            for (int unit : units) {
                int first = unit * replicaCount;
                int end = first + replicaCount;
                long bytes = Math.max(1, unitBytes[unit]);
                if (pass > 0) {
                    addScanBytes(workerIndexes, first, end, -bytes, scanBytes, sharedBytes);
                    moveMinimumToFront(workerIndexes, first, end, worker -> {
                        long cost = scanBytes[worker] * replicaCount;
                        for (int slot = first; slot < end; slot++) {
                            cost += sharedBytes.getOrDefault((long) worker * workerCount + workerIndexes[slot], 0L);
                        }
                        return cost;
                    });
                }
                addScanBytes(workerIndexes, first, end, bytes, scanBytes, sharedBytes);
            }
        }
        // Keyed by (first replica, second replica): the bytes that the second takes over when the first fails.
        Map<Long, Long> failoverBytes = new HashMap<>();
        for (int index = 0; index < units.length && replicaCount > 2; index++) {
            int first = units[index] * replicaCount;
            long keyBase = (long) workerIndexes[first] * workerCount;
            moveMinimumToFront(
                    workerIndexes,
                    first + 1,
                    first + replicaCount,
                    worker -> failoverBytes.getOrDefault(keyBase + worker, 0L));
            failoverBytes.merge(keyBase + workerIndexes[first + 1], Math.max(1, unitBytes[units[index]]), Long::sum);
        }
    }

    private static void addScanBytes(
            int[] workerIndexes, int first, int end, long bytes, long[] scanBytes, Map<Long, Long> sharedBytes) {
        scanBytes[workerIndexes[first]] += bytes;
        for (int slot = first + 1; slot < end; slot++) {
            sharedBytes.merge((long) workerIndexes[first] * scanBytes.length + workerIndexes[slot], bytes, Long::sum);
        }
    }

    private static void moveMinimumToFront(int[] workerIndexes, int from, int to, IntToLongFunction cost) {
        for (int slot = from + 1; slot < to; slot++) {
            int worker = workerIndexes[slot];
            if (cost.applyAsLong(worker) < cost.applyAsLong(workerIndexes[from])) {
                workerIndexes[slot] = workerIndexes[from];
                workerIndexes[from] = worker;
            }
        }
    }
}
