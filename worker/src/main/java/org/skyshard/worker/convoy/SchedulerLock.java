package org.skyshard.worker.convoy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A lock for critical sections of a few microseconds that all scan threads enter. A woken thread can wait milliseconds for a
 * core, and parked threads leave the queue of a lock or condition one at a time. This lock therefore has no such queue: a thread
 * spins and then polls. Background work and wake-ups start only after it is released. See journal/short-scans.md.
 */
final class SchedulerLock {
    private static final long MAXIMUM_SPIN_NANOS = 50_000;

    private static final long POLL_INTERVAL_NANOS = 100_000;

    private final ReentrantLock lock = new ReentrantLock();
    private final List<Runnable> deferredActions = new ArrayList<>();
    private long acquisitionNanos = System.nanoTime();

    /** Returns a time that is constant within a critical section, so that all its decisions agree. Requires the lock. */
    long getAcquisitionNanos() {
        return acquisitionNanos;
    }

    void acquire() {
        spinAndLock();
        acquisitionNanos = System.nanoTime();
    }

    private void spinAndLock() {
        long startNanos = System.nanoTime();
        while (lock.isLocked() && !lock.isHeldByCurrentThread() || !lock.tryLock()) {
            if (System.nanoTime() - startNanos < MAXIMUM_SPIN_NANOS) {
                Thread.onSpinWait();
            } else {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS + (System.nanoTime() - startNanos) / 4);
            }
        }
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

    /** A set of threads that wait for work. Its methods require the lock. */
    final class IdleThreads {
        /** The thread that ran last is woken first, since its caches and compiled scans are the most recent. */
        private final Deque<Thread> threads = new ArrayDeque<>();

        /** The threads that were woken and have not run yet. */
        private int wakingCount;

        /** Releases the lock until {@link #wakeThreads} selects this thread, or until a spurious wake-up. */
        void awaitWork() throws InterruptedException {
            // A deferred action may park, which would consume a wake-up.
            boolean parks = deferredActions.isEmpty();
            if (parks) {
                threads.push(Thread.currentThread());
            }
            release();
            if (parks) {
                LockSupport.park(this);
            }
            acquire();
            if (parks && !threads.remove(Thread.currentThread())) {
                wakingCount--;
            }
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }

        /** Wakes up to {@code count} threads. It wakes one even for a count of 0, unless another has yet to run. */
        void wakeThreads(long count) {
            for (long index = 0; (index < count || wakingCount == 0) && !threads.isEmpty(); index++) {
                Thread thread = threads.pop();
                wakingCount++;
                runAfterRelease(() -> LockSupport.unpark(thread));
            }
        }
    }
}
