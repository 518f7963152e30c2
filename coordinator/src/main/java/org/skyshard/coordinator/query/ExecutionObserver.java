package org.skyshard.coordinator.query;

import java.util.Optional;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.schedule.ExecutionProgress;
import org.skyshard.coordinator.schedule.QueryExecution;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.protocol.Partial;

/** Follows an execution on its driver thread. An exception ends the execution. */
public interface ExecutionObserver {
    ExecutionObserver NONE = new ExecutionObserver() {};

    /** Returns the request for a scan slot that was made before planning, if any. The caller closes it. */
    default Optional<AdmissionQueue.Ticket> takeReservedSlot() {
        return Optional.empty();
    }

    default void handleQueued(AdmissionQueue.Ticket ticket) {}

    default void handleAdmitted() {}

    /** Called several times a second. Must not block. */
    default void handleProgress(QueryExecution execution) {}

    /** Receives a partial of the last stage when it arrives; the ledger may reject or revoke it. Must not block. */
    default void handleResultPartial(Partial partial) {}

    /** Receives the query with the plan to which all later snapshots belong. */
    default void handleNewPlan(PreparedQuery query) {}

    /** Receives the state of an execution that a failure has ended, from which another attempt can continue. */
    default void handleSuspended(ExecutionSnapshot snapshot) {}

    /** Receives the lack of a resource for which the query is queued again. */
    default void handleRequeued(SkyshardException failure) {}

    /** Receives the complete result. If it throws an UnreadablePartialException, that partial is computed again. */
    default void handleResult(QueryOutput output, ExecutionProgress progress) throws InterruptedException {}

    /** An interactive job has asked for its slot. The observer may close {@code ticket} early, in {@link #handleResult}. */
    default void handleInteractiveTicket(AdmissionQueue.Ticket ticket) {}
}
