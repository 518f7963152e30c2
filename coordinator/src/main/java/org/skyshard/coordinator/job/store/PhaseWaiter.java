package org.skyshard.coordinator.job.store;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.protocol.JobRecord;

/** Blocks callers until a job changes its phase. One watch on all records serves all of them. Thread-safe. */
public final class PhaseWaiter {
    /** Bounds the delay that a missed notification causes. */
    private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final JobStore store;
    private final Multimap<String, Semaphore> waitersByPath = HashMultimap.create();

    public PhaseWaiter(JobStore store) {
        this.store = store;
    }

    /** Receives the events of a watch on {@link JobIds#ROOT}. The store gets them first, so that a waiter reads the change. */
    public void handleChange(String path) {
        store.handleChange(path);
        wakeWaiters(path);
    }

    private synchronized void wakeWaiters(String path) {
        (path.equals(JobIds.ROOT) ? waitersByPath.values() : waitersByPath.get(path)).forEach(Semaphore::release);
    }

    /**
     * Returns the current record once its phase is final or differs from {@code phase}, or after the timeout. The commit
     * that ends the wait usually serves as the write barrier.
     *
     * @param phase null for the phase at this call
     */
    public JobRecord waitForPhaseChange(String id, @Nullable JobPhase phase, Duration timeout)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        long writeSequence = store.getWriteSequence();
        String path = JobIds.getRecordPath(id);
        Semaphore changes = new Semaphore(0);
        addWaiter(path, changes);
        try {
            JobRecord record = store.getRecentRecord(id);
            JobPhase initialPhase = phase == null ? JobViews.getPhase(record) : phase;
            while (true) {
                long remainingNanos = deadlineNanos - System.nanoTime();
                if (remainingNanos <= 0 || hasLeftPhase(record, initialPhase)) {
                    record = store.getRecordAfter(id, writeSequence);
                    if (remainingNanos <= 0 || hasLeftPhase(record, initialPhase)) {
                        return record;
                    }
                }
                var _ = changes.tryAcquire(Math.min(remainingNanos, POLL_NANOS), TimeUnit.NANOSECONDS);
                record = store.getRecentRecord(id);
            }
        } finally {
            removeWaiter(path, changes);
        }
    }

    private static boolean hasLeftPhase(JobRecord record, JobPhase phase) {
        return phase.isFinal() || JobViews.getPhase(record) != phase;
    }

    private synchronized void addWaiter(String path, Semaphore changes) {
        waitersByPath.put(path, changes);
    }

    private synchronized void removeWaiter(String path, Semaphore changes) {
        waitersByPath.remove(path, changes);
    }
}
