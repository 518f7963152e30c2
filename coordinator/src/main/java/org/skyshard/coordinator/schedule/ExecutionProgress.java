package org.skyshard.coordinator.schedule;

import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** How far an execution is. {@code acceptedChunks} belongs to its earliest unfinished scan stage, or else its last. */
public record ExecutionProgress(
        long acceptedUnitCount,
        long plannedUnitCount,
        long elapsedNanos,
        RoaringBitmap acceptedChunks,
        Map<String, Long> counters) {
    public static final ExecutionProgress NONE = new ExecutionProgress(0, 0, 0, new RoaringBitmap(), Map.of());
}
