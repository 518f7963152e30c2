package org.skyshard.coordinator.schedule;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.AdmissionQueue;

/** How far an execution is. {@code acceptedChunks} belongs to its earliest unfinished scan stage, or else its last. */
public record ExecutionProgress(
        long acceptedUnitCount,
        long plannedUnitCount,
        long elapsedNanos,
        RoaringBitmap acceptedChunks,
        Map<String, Long> counters) {
    public static final ExecutionProgress NONE = new ExecutionProgress(0, 0, 0, new RoaringBitmap(), Map.of());

    /** Extrapolates the mean rate under all owners, so lost work and waiting both delay the estimate. Returns 0 if it is unknown. */
    public long estimateRemainingMillis(AdmissionQueue.@Nullable Ticket ticket) {
        if (ticket != null && !ticket.isAdmitted()) {
            return Math.ceilDiv(ticket.estimateRemainingNanos(), 1_000_000);
        } else if (acceptedUnitCount == 0) {
            return 0;
        }
        return Math.max(
                1,
                TimeUnit.NANOSECONDS.toMillis(elapsedNanos)
                        * (plannedUnitCount - acceptedUnitCount)
                        / acceptedUnitCount);
    }
}
