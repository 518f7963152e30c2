package org.skyshard.coordinator.job.store;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Runs one read at a time, and gives its outcome to all callers that arrived before it began. Thread-safe. */
final class SharedRead<T> {
    private final Supplier<T> read;
    private final Lock lock = new ReentrantLock();
    private final AtomicLong startedCount = new AtomicLong();
    private long outcomeSequence;
    private Supplier<T> outcome;

    SharedRead(Supplier<T> read) {
        this.read = read;
        this.outcome = read;
    }

    /** Returns the value of a read that began after this call. */
    T readValue() {
        long arrivalSequence = startedCount.get();
        try {
            lock.lockInterruptibly();
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        }
        try {
            if (outcomeSequence <= arrivalSequence) {
                long sequence = startedCount.incrementAndGet();
                outcome = runRead();
                outcomeSequence = sequence;
            }
            return outcome.get();
        } finally {
            lock.unlock();
        }
    }

    /** UNAVAILABLE is shared too, so that the callers do not wait for one timeout each. */
    private Supplier<T> runRead() {
        try {
            T value = read.get();
            return () -> value;
        } catch (SkyshardException failure) {
            if (failure.getCode() != ErrorCode.UNAVAILABLE
                    || Thread.currentThread().isInterrupted()) {
                throw failure;
            }
            return () -> {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage()), failure);
            };
        }
    }
}
