package org.skyshard.coordinator.job;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.ProgressReport;
import org.skyshard.coordinator.schedule.ExecutionProgress;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.UnitSets;

/** The progress of a job on its owner, and the estimate of its remaining time. Thread-safe. */
final class ProgressTracker {
    private static final int MAXIMUM_REASON_LENGTH = 1000;

    private AdmissionQueue.@Nullable Ticket ticket;
    private ExecutionProgress progress = ExecutionProgress.NONE;
    private final LongSupplier nanoClock;

    /** The greatest count of accepted units so far, or -1 before any execution, and when it was first recorded. */
    private long peakUnitCount = -1;

    private long peakNanos;

    /** The error that ended the last attempt, until the job makes progress again. */
    private String retryReason = "";

    ProgressTracker(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    synchronized void setTicket(AdmissionQueue.Ticket newTicket) {
        ticket = newTicket;
    }

    synchronized ExecutionProgress getProgress() {
        return progress;
    }

    synchronized void recordProgress(ExecutionProgress current) {
        progress = current;
        if (current.acceptedUnitCount() > peakUnitCount) {
            retryReason = "";
            peakUnitCount = current.acceptedUnitCount();
            peakNanos = nanoClock.getAsLong();
        }
    }

    synchronized void recordRetry(SkyshardException failure) {
        retryReason = failure.getMessage();
    }

    /** Returns whether another attempt that fails as slowly as the last one would leave the job without progress for {@code limit}. */
    synchronized boolean wouldStallBeyond(Duration limit, long attemptStartNanos) {
        long nanos = nanoClock.getAsLong();
        long stallNanos = nanos - peakNanos;
        return peakUnitCount >= 0 && stallNanos + Math.min(stallNanos, nanos - attemptStartNanos) > limit.toNanos();
    }

    synchronized ProgressReport createReport() {
        return ProgressReport.newBuilder()
                .setQueuePosition(ticket == null ? 0 : ticket.getPosition())
                .setCompletedUnitCount(progress.acceptedUnitCount())
                .setPlannedUnitCount(progress.plannedUnitCount())
                .setRemainingMillis(progress.estimateRemainingMillis(ticket))
                .setWaitReason(Ascii.truncate(
                        progress.waitReason().isEmpty() ? retryReason : progress.waitReason(),
                        MAXIMUM_REASON_LENGTH,
                        "..."))
                .setCompletedChunks(UnitSets.encode(progress.acceptedChunks()))
                .putAllCounters(progress.counters())
                .build();
    }
}
