package org.skyshard.coordinator.api;

import java.util.concurrent.atomic.AtomicInteger;

/** The retries of one request. All layers draw on it, so their limits add up instead of multiplying. Thread-safe. */
public final class RetryBudget {
    private static final int PARTIAL_RERUN_COUNT = 20;
    private static final int PARTIAL_RERUNS_PER_RESTART = 5;

    private final AtomicInteger remainingCount = new AtomicInteger(PARTIAL_RERUN_COUNT);

    /** Returns true if the query may start again: on a peer, on another release, or from the admission queue. */
    public boolean tryRestart() {
        return remainingCount.addAndGet(-PARTIAL_RERUNS_PER_RESTART) >= 0;
    }

    /** For a request that has side effects. */
    public void forbidRestarts() {
        remainingCount.set(0);
    }

    /** Returns true if a lost part of the result may be computed again. */
    public boolean tryPartialRerun() {
        return remainingCount.decrementAndGet() >= 0;
    }
}
