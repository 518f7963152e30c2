package org.skyshard.common.io;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.channels.ClosedByInterruptException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** Admits the reads or the writes of one disk, by start-time fair queueing among their classes. The small requests of a class have their own turns, so that they do not wait for its large ones. Thread-safe. */
final class RequestQueue {
    /** The share of the disk that any request counts as. */
    private static final int MINIMUM_COST_BYTES = 64 << 10;

    /** The concurrent collectors report their cycles separately from their pauses. */
    private static final List<GarbageCollectorMXBean> COLLECTORS =
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(collector -> !collector.getName().endsWith("Cycles"))
                    .toList();

    private record Waiter(long startTag, Condition condition) {}

    private final ReentrantLock lock = new ReentrantLock();
    private final Queue<Waiter> waiters = new PriorityQueue<>(Comparator.comparingLong(Waiter::startTag));
    private final long[] finishTags = new long[2 * IoClass.values().length];
    private final DepthLimit depth = new DepthLimit();
    private final Pacer pacer = new Pacer(System.nanoTime());
    private long virtualTime;
    private long pauseNanos;

    /** Blocks until the request may start. Unless this throws, the caller must call {@link #finishRequest}. */
    void startRequest(IoClass ioClass, long byteCount) throws ClosedByInterruptException {
        lock.lock();
        try {
            int flow = 2 * ioClass.ordinal() + (byteCount <= MINIMUM_COST_BYTES ? 0 : 1);
            Waiter waiter = new Waiter(Math.max(virtualTime, finishTags[flow]), lock.newCondition());
            finishTags[flow] = waiter.startTag + Math.max(MINIMUM_COST_BYTES, byteCount) / ioClass.weight;
            awaitAdmission(waiter);
            virtualTime = waiter.startTag;
            long nanos = System.nanoTime();
            depth.recordDispatch(byteCount, nanos);
            pacer.recordDispatch(byteCount, nanos);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new ClosedByInterruptException();
        } finally {
            lock.unlock();
        }
    }

    void finishRequest(long byteCount) {
        lock.lock();
        try {
            long nanos = System.nanoTime();
            long previousPauseNanos = pauseNanos;
            pauseNanos = getCollectionPauseNanos();
            pacer.recordCompletion(depth.recordCompletion(byteCount, nanos) - (pauseNanos - previousPauseNanos), nanos);
            signalFirstWaiter();
        } finally {
            lock.unlock();
        }
    }

    void recordLookup(long byteCount) {
        lock.lock();
        try {
            pacer.recordLookup(byteCount, System.nanoTime());
        } finally {
            lock.unlock();
        }
    }

    long getStallCount() {
        lock.lock();
        try {
            return pacer.getTotalStallCount();
        } finally {
            lock.unlock();
        }
    }

    PacedRates getPacedRates() {
        lock.lock();
        try {
            return pacer.getRates(System.nanoTime());
        } finally {
            lock.unlock();
        }
    }

    void raiseIfAtypical(PacedRates typical) {
        lock.lock();
        try {
            pacer.raiseIfAtypical(typical, System.nanoTime());
        } finally {
            lock.unlock();
        }
    }

    /** A pause of the process must not count as a stall of the disk. */
    private static long getCollectionPauseNanos() {
        long millis = 0;
        for (GarbageCollectorMXBean collector : COLLECTORS) {
            millis += collector.getCollectionTime();
        }
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }

    private void awaitAdmission(Waiter waiter) throws InterruptedException {
        waiters.add(waiter);
        try {
            while (true) {
                if (!waiter.equals(waiters.peek()) || !depth.hasCapacity()) {
                    waiter.condition.await();
                    continue;
                }
                long delayNanos = pacer.getDelayNanos(System.nanoTime());
                if (delayNanos == 0) {
                    return;
                }
                var _ = waiter.condition.awaitNanos(delayNanos);
            }
        } finally {
            waiters.remove(waiter);
            signalFirstWaiter();
        }
    }

    private void signalFirstWaiter() {
        Waiter first = waiters.peek();
        if (first != null) {
            first.condition.signal();
        }
    }
}
