package org.skyshard.coordinator.query;

import com.google.common.util.concurrent.AtomicDouble;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * An adaptive limit on the lookups that execute at once. It applies only while successful lookups are slow on average, wherever they queue, so those
 * that wait for a dead replica do not hold up the others. Thread-safe.
 */
final class ConcurrencyLimit {
    /** At k times the cluster's capacity, a backlog of k times this duration has been admitted when the limit begins to apply. */
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int ACTIVATING_SLOW_COUNT = 32;
    private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The largest increase for one sample, and therefore the largest relative increase within one latency. */
    private static final double MAXIMUM_STEP = 0.5;

    /** How many fast samples a very slow one can outweigh. Often only some lookups pass through the long queue. */
    private static final int MAXIMUM_SAMPLE_WEIGHT = 8;

    private final IntSupplier minimumLimit;
    private final IntSupplier runningCount;
    private final AtomicInteger excessSlowCount = new AtomicInteger();
    private final AtomicDouble limit = new AtomicDouble();
    private volatile long expiryNanos;

    ConcurrencyLimit(IntSupplier minimumLimit, IntSupplier runningCount, long startNanos) {
        this.expiryNanos = startNanos;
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
        long weight = isSlow ? Math.min(MAXIMUM_SAMPLE_WEIGHT, latencyNanos / SLOW_NANOS) : -1;
        boolean isCongested = (isSlow || excessSlowCount.get() > 0)
                && excessSlowCount.updateAndGet(count -> Math.clamp(count + weight, 0, ACTIVATING_SLOW_COUNT))
                        == ACTIVATING_SLOW_COUNT;
        if (isActive(nanos)) {
            double step =
                    MAXIMUM_STEP * Math.max(-MAXIMUM_SAMPLE_WEIGHT, 1 - (double) latencyNanos / TARGET_LATENCY_NANOS);
            double minimum = minimumLimit.getAsInt();
            double maximum = minimum + 2.0 * runningCount.getAsInt();
            limit.updateAndGet(value -> Math.clamp(value + step, minimum, maximum));
            if (isCongested || hasWaitingQueries) {
                expiryNanos = nanos + EXPIRY_NANOS;
            }
        } else if (isCongested) {
            limit.set((double) minimumLimit.getAsInt() + runningCount.getAsInt());
            expiryNanos = nanos + EXPIRY_NANOS;
        }
    }
}
