package org.skyshard.worker.convoy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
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
    private final Executor executor;
    private final List<Runnable> deferredActions = new ArrayList<>();

    SchedulerLock(Executor executor) {
        this.executor = executor;
    }

    Condition createCondition() {
        return lock.newCondition();
    }

    void acquire() {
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
        actions.forEach(executor::execute);
    }

    /** Submits the action to the executor at the next {@link #release}. Requires the lock. */
    void executeAfterRelease(Runnable action) {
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
