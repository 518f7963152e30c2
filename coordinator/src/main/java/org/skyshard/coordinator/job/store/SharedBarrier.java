package org.skyshard.coordinator.job.store;

import java.util.concurrent.CompletableFuture;

/**
 * Write barriers that reuse the commits of this process. Any successful write that begins after a reader's request
 * makes later reads include every commit that was acknowledged before that request. Thread-safe.
 */
final class SharedBarrier {
    private record Write(long sequence, CompletableFuture<Boolean> success) {}

    private final Runnable barrierWrite;
    private Write latestWrite = new Write(0, CompletableFuture.completedFuture(false));

    SharedBarrier(Runnable barrierWrite) {
        this.barrierWrite = barrierWrite;
    }

    /** Returns the sequence number of the latest write that has begun. */
    long getSequence() {
        return getLatestWrite().sequence();
    }

    /** Runs a quorum write, which has succeeded unless it throws. */
    void runWrite(Runnable action) {
        Write write = beginWrite();
        try {
            action.run();
            write.success().complete(true);
        } finally {
            write.success().complete(false);
        }
    }

    /** Returns once a write that began after {@code sequence} has succeeded. */
    void awaitWriteAfter(long sequence) {
        Write write = getLatestWrite();
        if (write.sequence() <= sequence || !write.success().join()) {
            runWrite(barrierWrite);
        }
    }

    private synchronized Write beginWrite() {
        latestWrite = new Write(latestWrite.sequence() + 1, new CompletableFuture<>());
        return latestWrite;
    }

    private synchronized Write getLatestWrite() {
        return latestWrite;
    }
}
