package org.skyshard.benchmark;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The interactive queries in the order of their times, generated in advance by the threads that take them. None blocks on the generator:
 * hundreds of threads pass through a contended monitor only about 20,000 times a second. Thread-safe.
 */
final class QuerySchedule {
    /** The queries per second that this JVM can send before it has compiled its code. */
    private static final int INITIAL_RATE = 5000;

    private static final int BUFFERED_COUNT = 4096;
    private static final int BATCH_COUNT = 64;
    private static final long RETRY_NANOS = 1_000_000;

    record Entry(InteractiveQuery query, long offsetNanos) {}

    private final InteractiveGenerator generator;
    private final double rate;
    private final long rampNanos;
    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final AtomicInteger entryCount = new AtomicInteger();
    private final ReentrantLock generatorLock = new ReentrantLock();
    private long lastOffsetNanos;

    /** A {@code rate} above {@link #INITIAL_RATE} is reached within {@code rampDuration}. */
    QuerySchedule(InteractiveGenerator generator, double rate, Duration rampDuration) {
        this.generator = generator;
        this.rate = rate;
        this.rampNanos = rampDuration.toNanos();
        generateEntries(BUFFERED_COUNT);
    }

    @Nullable
    Entry peekEntry() {
        return entries.peek();
    }

    Entry takeEntry() {
        while (true) {
            if (entryCount.get() < BUFFERED_COUNT && generatorLock.tryLock()) {
                try {
                    generateEntries(BATCH_COUNT);
                } finally {
                    generatorLock.unlock();
                }
            }
            Entry entry = entries.poll();
            if (entry != null) {
                entryCount.decrementAndGet();
                return entry;
            }
            LockSupport.parkNanos(RETRY_NANOS);
        }
    }

    private void generateEntries(int count) {
        for (int index = 0; index < count; index++) {
            double rampFraction = (double) (lastOffsetNanos + 1) / (double) (rampNanos + 1);
            lastOffsetNanos += generator.drawIntervalNanos(Math.min(rate, INITIAL_RATE + rampFraction * rate));
            entries.add(new Entry(generator.generateQuery(), lastOffsetNanos));
        }
        entryCount.addAndGet(count);
    }
}
