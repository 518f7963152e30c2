package org.skyshard.coordinator.schedule;

import java.util.concurrent.TimeUnit;

/**
 * Counts successive failures of one kind. Tasks that ran at the same time fail in the same round, and a long time without a
 * failure starts the count again.
 */
final class FailureRounds {
    private static final long RESET_NANOS = TimeUnit.MINUTES.toNanos(15);

    private int roundCount;
    private long failureNanos;

    FailureRounds(int roundCount, long nanos) {
        this.roundCount = roundCount;
        this.failureNanos = nanos;
    }

    /** Returns the number of rounds, including that of this failure. */
    int countFailure(Task task, long nanos) {
        if (task.startNanos - failureNanos >= 0) {
            roundCount = task.partialNanos - failureNanos > RESET_NANOS ? 1 : roundCount + 1;
            failureNanos = nanos;
        }
        return roundCount;
    }

    int getRoundCount() {
        return roundCount;
    }
}
