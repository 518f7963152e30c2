package org.skyshard.worker.convoy;

import java.util.concurrent.TimeUnit;

/** The time that a worker needs for its pending chunks, and the rate at which it asks for more. Thread-safe. */
final class WorkerBacklog {
    private static final long MINIMUM_REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final int REQUESTS_PER_BACKLOG = 4;

    private volatile long nanos;
    private long requestNanos;
    private long idleCount;
    private long requestedIdleCount;

    synchronized void update(long backlogNanos) {
        idleCount += backlogNanos == 0 && nanos != 0 ? 1 : 0;
        if (nanos == 0 && backlogNanos != 0) {
            requestNanos = System.nanoTime();
        }
        nanos = backlogNanos;
    }

    long getNanos() {
        return nanos;
    }

    /**
     * Returns true if the worker should ask for chunks now. It asks through one task only, since each request moves chunks for all queries.
     */
    synchronized boolean tryRequestChunks() {
        long now = System.nanoTime();
        boolean due = idleCount != requestedIdleCount
                || now - requestNanos > Math.max(MINIMUM_REQUEST_INTERVAL_NANOS, nanos / REQUESTS_PER_BACKLOG);
        if (due) {
            requestNanos = now;
            requestedIdleCount = idleCount;
        }
        return due;
    }
}
