package org.skyshard.worker.convoy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A lock for critical sections of a few microseconds that all scan threads enter. Waking a parked thread takes about 100
 * microseconds, and parked threads leave a lock's queue one at a time, so this lock spins first, and starts background
 * work only after it is released.
 */
final class SchedulerLock {
    private static final long MAXIMUM_SPIN_NANOS = 50_000;

    private final ReentrantLock lock = new ReentrantLock();
    private final List<Runnable> deferredActions = new ArrayList<>();
    private long acquisitionNanos = System.nanoTime();

    /** Returns a time that is constant within a critical section, so that all its decisions agree. Requires the lock. */
    long getAcquisitionNanos() {
        return acquisitionNanos;
    }

    Condition createCondition() {
        return lock.newCondition();
    }

    void acquire() {
        spinAndLock();
        acquisitionNanos = System.nanoTime();
    }

    /** Releases the lock until a signal, or just to run the deferred actions if there are any. */
    @SuppressWarnings("WaitNotInLoop")
    void awaitChange(Condition condition) throws InterruptedException {
        if (deferredActions.isEmpty()) {
            condition.await();
            acquisitionNanos = System.nanoTime();
        } else {
            release();
            acquire();
        }
    }

    private void spinAndLock() {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < MAXIMUM_SPIN_NANOS) {
            if (!lock.isLocked() && lock.tryLock()) {
                return;
            }
            Thread.onSpinWait();
        }
        lock.lock();
    }

    void release() {
        List<Runnable> actions = List.copyOf(deferredActions);
        deferredActions.clear();
        lock.unlock();
        actions.forEach(Runnable::run);
    }

    /** Runs the action after the next {@link #release}. Requires the lock. */
    void runAfterRelease(Runnable action) {
        deferredActions.add(action);
    }

    void runLocked(Runnable action) {
        acquire();
        try {
            action.run();
        } finally {
            release();
        }
    }
}
