package org.skyshard.coordinator.job;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.coordinator.protocol.ProgressReport;
import org.skyshard.coordinator.query.AdmissionQueue;
import org.skyshard.coordinator.schedule.ExecutionProgress;
import org.skyshard.exchange.UnitSets;

/** The progress of a job on its owner, and the estimate of its remaining time. Thread-safe. */
final class ProgressTracker {
    private AdmissionQueue.@Nullable Ticket ticket;
    private ExecutionProgress progress = ExecutionProgress.NONE;
    private long firstReportNanos;
    private long firstAcceptedCount = -1;

    /** 0 until the current execution has made measurable progress. */
    private long remainingMillis;

    synchronized void setTicket(AdmissionQueue.Ticket newTicket) {
        ticket = newTicket;
        firstAcceptedCount = -1;
        remainingMillis = 0;
    }

    synchronized ExecutionProgress getProgress() {
        return progress;
    }

    synchronized void recordProgress(ExecutionProgress current) {
        progress = current;
        if (firstAcceptedCount < 0) {
            firstAcceptedCount = current.acceptedUnitCount();
            firstReportNanos = System.nanoTime();
        } else if (current.acceptedUnitCount() > firstAcceptedCount) {
            remainingMillis = Math.max(
                    1,
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - firstReportNanos)
                            * (current.plannedUnitCount() - current.acceptedUnitCount())
                            / (current.acceptedUnitCount() - firstAcceptedCount));
        }
    }

    synchronized ProgressReport createReport() {
        return ProgressReport.newBuilder()
                .setQueuePosition(ticket == null ? 0 : ticket.getPosition())
                .setCompletedUnitCount(progress.acceptedUnitCount())
                .setPlannedUnitCount(progress.plannedUnitCount())
                .setRemainingMillis(
                        remainingMillis > 0 || ticket == null
                                ? remainingMillis
                                : Math.ceilDiv(ticket.estimateRemainingNanos(), 1_000_000))
                .setCompletedChunks(UnitSets.encode(progress.acceptedChunks()))
                .putAllCounters(progress.counters())
                .build();
    }
}
