package org.skyshard.common.io;

/** An adjustable limit on bytes or on operations per second. Times are in nanoseconds. For one thread at a time. */
final class RateLimit {
    /** Unused time that later requests may use, which absorbs late wake-ups and unequal request sizes. */
    private static final long CREDIT_NANOS = 12_000_000;

    /** Lookups delay the next request by at most this, so that they cannot starve the other classes. */
    private static final long MAXIMUM_DEBT_NANOS = 500_000_000;

    private static final double INITIAL_STEP = 0.01;
    private static final double MINIMUM_STEP = 0.001;
    private static final double STEP_GROWTH = 1.4;

    private double rate;
    private double step = INITIAL_STEP;
    private long readyNanos;
    private long dispatchNanos;

    /** {@code rate} is per nanosecond. */
    RateLimit(double rate, long nanos) {
        this.rate = rate;
        readyNanos = nanos;
        dispatchNanos = nanos;
    }

    double getRate() {
        return rate;
    }

    long getDelayNanos(long nanos) {
        return Math.max(0, Math.min(readyNanos - nanos, dispatchNanos + MAXIMUM_DEBT_NANOS - nanos));
    }

    void chargeRequest(long amount, long nanos) {
        dispatchNanos = nanos;
        chargeLookup(amount, nanos);
    }

    void chargeLookup(long amount, long nanos) {
        readyNanos = nanos + Math.clamp(readyNanos - nanos, -CREDIT_NANOS, MAXIMUM_DEBT_NANOS) + (long) (amount / rate);
    }

    /** Successive increases accelerate: the rate stays long near the last stall, and still finds a distant limit. */
    void increaseRate() {
        rate *= 1 + step;
        step = Math.min(1, step * STEP_GROWTH);
    }

    void reduceRate(double factor) {
        rate *= factor;
        step = MINIMUM_STEP;
    }
}
