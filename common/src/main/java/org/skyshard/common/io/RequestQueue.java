package org.skyshard.common.io;

import java.nio.channels.ClosedByInterruptException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** Admits the reads or the writes of one disk, by start-time fair queueing among their classes. Thread-safe. */
final class RequestQueue {
    /** The share of the disk that any request counts as. */
    private static final int MINIMUM_COST_BYTES = 64 << 10;

    private record Waiter(long startTag, Condition condition) {}

    private final ReentrantLock lock = new ReentrantLock();
    private final Queue<Waiter> waiters = new PriorityQueue<>(Comparator.comparingLong(Waiter::startTag));
    private final long[] finishTags = new long[IoClass.values().length];
    private final DepthLimit depth = new DepthLimit();
    private final Pacer pacer = new Pacer(System.nanoTime());
    private long virtualTime;

    /** Blocks until the request may start. Unless this throws, the caller must call {@link #finishRequest}. */
    void startRequest(IoClass ioClass, long byteCount) throws ClosedByInterruptException {
        lock.lock();
        try {
            Waiter waiter = new Waiter(Math.max(virtualTime, finishTags[ioClass.ordinal()]), lock.newCondition());
            finishTags[ioClass.ordinal()] = waiter.startTag + Math.max(MINIMUM_COST_BYTES, byteCount) / ioClass.weight;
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
            pacer.recordCompletion(depth.recordCompletion(byteCount, System.nanoTime()));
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

    long getPacedBytesPerSecond() {
        lock.lock();
        try {
            return pacer.getBytesPerSecond();
        } finally {
            lock.unlock();
        }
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
