package org.skyshard.coordinator.schedule;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.roaringbitmap.RoaringBitmap;

/**
 * The chunks that the scans of one coordinator have assigned to peers of unreachable workers. Returning them starts tasks in every scan,
 * so few workers get theirs in each round, and a worker that becomes unreachable again backs off exponentially. Thread-safe.
 */
final class DisplacedChunks {
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int WORKERS_PER_ROUND = 2;
    private static final long INITIAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAXIMUM_DELAY_NANOS = TimeUnit.MINUTES.toNanos(5);
    private static final int BACKOFF_FACTOR = 4;

    record Location(String manifestHash, String peerId) {}

    private static final class Displacement {
        final Map<Location, RoaringBitmap> chunksByLocation = new LinkedHashMap<>();
        long delayNanos = INITIAL_DELAY_NANOS;

        /** When the worker was last seen to be unreachable or stalled. */
        long failureNanos;
    }

    private final Map<String, Displacement> displacementsByWorker = new LinkedHashMap<>();
    private long roundNanos;

    synchronized void addChunks(String workerId, Location location, RoaringBitmap chunks, long nanos) {
        Displacement displacement = displacementsByWorker.computeIfAbsent(workerId, _ -> new Displacement());
        displacement.failureNanos = nanos;
        mergeChunks(displacement.chunksByLocation, location, chunks);
    }

    /** Removes and returns the chunks that the peers should yield now. */
    synchronized Map<Location, RoaringBitmap> removeDueChunks(SchedulerEnvironment environment) {
        long nanos = environment.getNanos();
        if (displacementsByWorker.isEmpty() || Math.abs(nanos - roundNanos) < ROUND_INTERVAL_NANOS) {
            return Map.of();
        }
        roundNanos = nanos;
        displacementsByWorker.forEach((workerId, displacement) -> {
            displacement.chunksByLocation.keySet().removeIf(location -> environment.isLost(location.peerId()));
            if (!displacement.chunksByLocation.isEmpty()
                    && (!environment.isReachable(workerId) || environment.getStallNanos(workerId) >= 0)) {
                displacement.failureNanos = nanos;
            }
        });
        displacementsByWorker
                .values()
                .removeIf(displacement -> displacement.chunksByLocation.isEmpty()
                        && nanos - displacement.failureNanos > 2 * MAXIMUM_DELAY_NANOS);
        Map<Location, RoaringBitmap> dueChunks = new LinkedHashMap<>();
        displacementsByWorker.values().stream()
                .filter(displacement -> !displacement.chunksByLocation.isEmpty()
                        && nanos - displacement.failureNanos >= displacement.delayNanos)
                .limit(WORKERS_PER_ROUND)
                .forEach(displacement -> {
                    displacement.chunksByLocation.forEach(
                            (location, chunks) -> mergeChunks(dueChunks, location, chunks));
                    displacement.chunksByLocation.clear();
                    displacement.delayNanos = Math.min(MAXIMUM_DELAY_NANOS, BACKOFF_FACTOR * displacement.delayNanos);
                });
        return dueChunks;
    }

    private static void mergeChunks(Map<Location, RoaringBitmap> target, Location location, RoaringBitmap chunks) {
        target.computeIfAbsent(location, _ -> new RoaringBitmap()).or(chunks);
    }
}
