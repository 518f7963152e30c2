package org.skyshard.coordinator.query;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.AdmissionQueue;

/**
 * One query's memory. Planning and interactive execution, which are short, draw on one budget, and scans on another, so that
 * only scans wait for scans. For one thread.
 */
public final class QueryMemory implements AutoCloseable {
    /** Ends a run whose scan has no memory yet. The caller drops the plan, calls {@link #awaitAdmission} and plans again. */
    public static final class DeferralException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final QueryMemoryBudget scanBudget;
    private final Function<QueryMemoryBudget, AdmissionQueue.Ticket> request;
    private AdmissionQueue.Ticket ticket;
    private boolean isScan;

    /** Covers the plan of a deferred scan until that is dropped. */
    private AdmissionQueue.@Nullable Ticket planningTicket;

    /** For a query that is known to be a scan, {@code planningBudget} is {@code scanBudget}. */
    public QueryMemory(
            QueryMemoryBudget planningBudget,
            QueryMemoryBudget scanBudget,
            Function<QueryMemoryBudget, AdmissionQueue.Ticket> request) {
        this.scanBudget = scanBudget;
        this.request = request;
        isScan = planningBudget.equals(scanBudget);
        ticket = request.apply(planningBudget);
    }

    public AdmissionQueue.Ticket getTicket() {
        return ticket;
    }

    /** Call this while the query holds no plan. */
    public void awaitAdmission() throws InterruptedException {
        closePlanningTicket();
        ticket.awaitAdmission();
    }

    /** Requests the memory of a scan, and returns false if the scan must wait for it. */
    public boolean tryBeginScan() {
        if (!isScan) {
            isScan = true;
            planningTicket = ticket;
            ticket = request.apply(scanBudget);
        }
        if (!ticket.isAdmitted()) {
            return false;
        }
        closePlanningTicket();
        return true;
    }

    private void closePlanningTicket() {
        if (planningTicket != null) {
            planningTicket.close();
        }
    }

    @Override
    public void close() {
        closePlanningTicket();
        ticket.close();
    }
}
