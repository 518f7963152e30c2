package org.skyshard.coordinator.query;

import org.skyshard.coordinator.schedule.ExecutionProgress;
import org.skyshard.coordinator.schedule.QueryExecution;

/** Follows an execution on its driver thread. An exception ends the execution. */
public interface ExecutionObserver {
    ExecutionObserver NONE = new ExecutionObserver() {};

    default void handleQueued(AdmissionQueue.Ticket ticket) {}

    default void handleAdmitted() {}

    /** Called several times a second. Must not block. */
    default void handleProgress(QueryExecution execution) {}

    /** Receives the complete result. If it throws an UnreadablePartialException, that partial is computed again. */
    default void handleResult(QueryOutput output, ExecutionProgress progress) throws InterruptedException {}
}
