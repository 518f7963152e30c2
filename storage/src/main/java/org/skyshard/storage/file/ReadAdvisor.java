package org.skyshard.storage.file;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Decides whether lookups announce their reads to the operating system, so that they wait in the disk's queue together,
 * cause no read-ahead, and are known to the I/O scheduler. That costs a system call for each read, so it is done only while
 * lookups miss the page cache. Thread-safe.
 */
public final class ReadAdvisor {
    /** Reading one cached page takes a few microseconds. */
    static final long SLOW_READ_NANOS = 60_000;

    /** Preemption slows an occasional cached read too, so a slow read starts only a short trial. */
    static final long TRIAL_NANOS = Duration.ofMillis(100).toNanos();

    /** A busy machine has many slow cached reads, so trials would otherwise follow each other without a gap. */
    static final long TRIAL_GAP_NANOS = Duration.ofMillis(900).toNanos();

    /** A trial also ends after this many reads without a miss, so that its cost does not grow with the rate of lookups. */
    static final int TRIAL_READ_COUNT = 128;

    static final long ACTIVE_NANOS = Duration.ofSeconds(10).toNanos();

    private final LongSupplier clock;
    private final AtomicInteger remainingTrialReadCount = new AtomicInteger();
    private volatile long activeUntilNanos;

    /** @param clock returns monotonic nanoseconds */
    public ReadAdvisor(LongSupplier clock) {
        this.clock = clock;
        activeUntilNanos = clock.getAsLong() - TRIAL_GAP_NANOS;
    }

    public boolean isActive() {
        return activeUntilNanos - clock.getAsLong() > 0;
    }

    public void recordRead(long nanos) {
        if (nanos >= SLOW_READ_NANOS && clock.getAsLong() - activeUntilNanos >= TRIAL_GAP_NANOS) {
            activeUntilNanos = clock.getAsLong() + TRIAL_NANOS;
            remainingTrialReadCount.set(TRIAL_READ_COUNT);
        } else if (remainingTrialReadCount.get() > 0 && remainingTrialReadCount.decrementAndGet() == 0 && isActive()) {
            activeUntilNanos = clock.getAsLong();
        }
    }

    /** Reports a range that the page cache lacks. */
    void recordMiss() {
        remainingTrialReadCount.set(0);
        activeUntilNanos = clock.getAsLong() + ACTIVE_NANOS;
    }
}
