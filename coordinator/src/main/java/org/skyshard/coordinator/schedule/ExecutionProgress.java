package org.skyshard.coordinator.schedule;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.AdmissionQueue;

/**
 * How far an execution is.
 *
 * @param remainingNanos an estimate, or 0 if it is unknown
 * @param waitReason why some of its work cannot run now, or empty
 * @param acceptedChunks those of its earliest unfinished scan stage, or else of its last
 */
public record ExecutionProgress(
        long acceptedUnitCount,
        long plannedUnitCount,
        long elapsedNanos,
        long remainingNanos,
        String waitReason,
        RoaringBitmap acceptedChunks,
        Map<String, Long> counters) {
    public static final ExecutionProgress NONE = new ExecutionProgress(0, 0, 0, 0, "", new RoaringBitmap(), Map.of());

    /** Returns the wait for the slot of a queued query, and otherwise the remaining time. Returns 0 if it is unknown. */
    public long estimateRemainingMillis(AdmissionQueue.@Nullable Ticket ticket) {
        return Math.ceilDiv(
                ticket != null && !ticket.isAdmitted() ? ticket.estimateRemainingNanos() : remainingNanos, 1_000_000);
    }
}
