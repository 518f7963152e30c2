package org.skyshard.coordinator.query;

import com.google.common.util.concurrent.AtomicDouble;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * An adaptive limit on the lookups that execute at once. It applies only while most lookups are slow, wherever they queue, so those
 * that wait for a dead replica do not hold up the others. Thread-safe.
 */
final class ConcurrencyLimit {
    /** At k times the cluster's capacity, a backlog of k times this duration has been admitted when the limit begins to apply. */
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int ACTIVATING_SLOW_COUNT = 32;
    private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The largest change for one sample, and therefore the largest relative change within one latency. */
    private static final double MAXIMUM_STEP = 0.5;

    private final IntSupplier minimumLimit;
    private final IntSupplier runningCount;
    private final AtomicInteger excessSlowCount = new AtomicInteger();
    private final AtomicDouble limit = new AtomicDouble();
    private volatile long expiryNanos = System.nanoTime();

    ConcurrencyLimit(IntSupplier minimumLimit, IntSupplier runningCount) {
        this.minimumLimit = minimumLimit;
        this.runningCount = runningCount;
    }

    boolean isActive(long nanos) {
        return nanos - expiryNanos < 0;
    }

    /** Meaningful only while the limit is active. */
    int getLimit() {
        return (int) limit.get();
    }

    /** Records a lookup that has succeeded at {@code nanos}. Without these calls, as in an outage, the limit expires. */
    void recordLatency(long nanos, long latencyNanos, boolean hasWaitingQueries) {
        boolean isSlow = latencyNanos > SLOW_NANOS;
        boolean areMostSlow = (isSlow || excessSlowCount.get() > 0)
                && excessSlowCount.updateAndGet(
                                count -> Math.clamp(count + (isSlow ? 1L : -1L), 0, ACTIVATING_SLOW_COUNT))
                        == ACTIVATING_SLOW_COUNT;
        if (isActive(nanos)) {
            double step = MAXIMUM_STEP * Math.max(-1, 1 - (double) latencyNanos / TARGET_LATENCY_NANOS);
            double minimum = minimumLimit.getAsInt();
            double maximum = minimum + 2.0 * runningCount.getAsInt();
            limit.updateAndGet(value -> Math.clamp(value + step, minimum, maximum));
            if (areMostSlow || hasWaitingQueries) {
                expiryNanos = nanos + EXPIRY_NANOS;
            }
        } else if (areMostSlow) {
            limit.set((double) minimumLimit.getAsInt() + runningCount.getAsInt());
            expiryNanos = nanos + EXPIRY_NANOS;
        }
    }
}
