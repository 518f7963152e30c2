package org.skyshard.coordinator.query;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.plan.QueryPlan;

/**
 * One query's memory. Planning and interactive execution, which are short, draw on one budget, and scans on another, so that
 * only scans wait for scans. For one thread.
 */
public final class QueryMemory implements AutoCloseable {
    /** Ends a run whose scan has no memory yet. The caller drops the plan, calls {@link #awaitAdmission} and plans again. */
    public static final class DeferralException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** What earlier attempts have shown about a query. */
    public enum Progress {
        UNPLANNED,
        QUEUED_SCAN,
        /** It may be a scan, which then gets its memory ahead of the queued ones. */
        EXECUTING
    }

    /** The text, the plan and the row lists of an IN list of IDs, for each character of its text. */
    private static final int BYTES_PER_CHARACTER = 24;

    /** The messages and chunk lists of a plan, for each of its serialized bytes. A short text can have a large plan. */
    private static final int BYTES_PER_PLAN_BYTE = 8;

    /** Stands for the plan until it is known. */
    private static final long ASSUMED_PLAN_BYTES = 64 << 10;

    private final QueryMemoryBudget scanBudget;
    private final String user;
    private final long textBytes;
    private final long uploadBytes;
    private final boolean beganAsScan;
    private final boolean isResumed;

    /** The scan memory that a resumed job requests before it is planned, so that no queued scan takes it meanwhile. */
    private AdmissionQueue.@Nullable Ticket earlyTicket;

    /** Null while a query that reserves nothing for planning is not known to be a scan. */
    private AdmissionQueue.@Nullable Ticket ticket;

    private boolean hasPlanSize;
    private long retainedBytes;

    /** Covers the plan of a deferred scan until that is dropped. */
    private AdmissionQueue.@Nullable Ticket planningTicket;

    /** {@code planningBudget} is null for a query that must not wait. */
    public QueryMemory(
            @Nullable QueryMemoryBudget planningBudget,
            QueryMemoryBudget scanBudget,
            Progress progress,
            String user,
            long textLength,
            long uploadBytes) {
        this.scanBudget = scanBudget;
        this.user = user;
        this.uploadBytes = uploadBytes;
        textBytes = BYTES_PER_CHARACTER * textLength;
        // Otherwise the query would wait for the size of its plan behind larger scans.
        boolean isLarge = textBytes + uploadBytes > ASSUMED_PLAN_BYTES;
        beganAsScan = progress == Progress.QUEUED_SCAN && isLarge;
        isResumed = progress == Progress.EXECUTING;
        earlyTicket = isResumed && isLarge ? requestMemory(scanBudget, ASSUMED_PLAN_BYTES) : null;
        ticket = planningBudget == null
                ? null
                : requestMemory(beganAsScan ? scanBudget : planningBudget, ASSUMED_PLAN_BYTES);
    }

    private AdmissionQueue.Ticket requestMemory(QueryMemoryBudget budget, long planBytes) {
        long byteCount = Math.max(textBytes, planBytes) + uploadBytes;
        return isResumed ? budget.requestResumedMemory(user, byteCount) : budget.requestMemory(user, byteCount);
    }

    public AdmissionQueue.Ticket getTicket() {
        return Objects.requireNonNull(ticket);
    }

    /** Call this while the query holds no plan. */
    public void awaitAdmission() throws InterruptedException {
        closePlanningTicket();
        if (ticket != null) {
            ticket.awaitAdmission();
        }
    }

    /** Requests the memory of a scan, and returns false if the scan must wait for it. */
    public boolean tryBeginScan(QueryPlan plan) {
        long planBytes = (long) BYTES_PER_PLAN_BYTE * plan.getSerializedSize();
        retainedBytes = Math.max(textBytes, planBytes);
        boolean fitsAssumedSize = planBytes <= Math.max(ASSUMED_PLAN_BYTES, textBytes);
        if (!hasPlanSize && !(beganAsScan && fitsAssumedSize)) {
            planningTicket = ticket;
            if (earlyTicket != null && fitsAssumedSize) {
                ticket = earlyTicket;
            } else {
                // The new request is made first, and so gets the memory that the early one releases.
                ticket = requestMemory(scanBudget, planBytes);
                closeEarlyTicket();
            }
            earlyTicket = null;
        }
        hasPlanSize = true;
        if (!getTicket().isAdmitted()) {
            return false;
        }
        closePlanningTicket();
        return true;
    }

    /** Call this after {@link #tryBeginScan} has returned true, once the query holds no rows of its uploads. */
    public void releaseUploadMemory() {
        getTicket().reduceWeight(QueryMemoryBudget.computeWeight(retainedBytes));
    }

    private void closePlanningTicket() {
        if (planningTicket != null) {
            planningTicket.close();
        }
    }

    private void closeEarlyTicket() {
        if (earlyTicket != null) {
            earlyTicket.close();
        }
    }

    @Override
    public void close() {
        closeEarlyTicket();
        closePlanningTicket();
        if (ticket != null) {
            ticket.close();
        }
    }
}
