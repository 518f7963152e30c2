package org.skyshard.common.io;

/**
 * A limit on bytes or on operations, just under the estimated capacity of a disk. While it delays requests it grows, to
 * find out whether the capacity is higher. Each such probe ends in a stall, so the limit is held for longer whenever a stall
 * confirms the estimate. Times are in nanoseconds and rates per nanosecond.
 */
final class RateLimit {
    private static final double UTILIZATION = 0.945;

    /** Unused time that later requests may use, which absorbs late wake-ups and unequal request sizes. */
    private static final long CREDIT_NANOS = 20_000_000;

    /** Lookups delay the next request by at most this, so that they cannot starve the other classes. */
    private static final long MAXIMUM_DEBT_NANOS = 300_000_000;

    private static final long MINIMUM_HOLD_NANOS = 8_000_000_000L;
    private static final long MAXIMUM_HOLD_NANOS = 128_000_000_000L;
    private static final double CONFIRMATION_RATIO = 1.15;
    private static final double REDUCTION = 0.97;
    private static final double MINIMUM_PEAK_SHARE = 0.99;
    private static final double ATYPICAL_SHARE = 0.8;
    private static final double FALLBACK_RATIO = 1.3;
    private static final double INITIAL_STEP = 0.01;
    private static final double STEP_GROWTH = 1.4;

    final UsageHistory history;
    private final double minimumCapacity;
    private double capacity;
    private double rate;

    /** Whether the capacity was measured during stalls, which is more exact than the usage before one. */
    private boolean isMeasured;

    private double step = INITIAL_STEP;
    private long holdNanos;
    private long stallNanos;
    private long readyNanos;
    private long dispatchNanos;
    private long raiseNanos;
    private long raiseIntervalNanos;
    private double unraisedRate;

    RateLimit(UsageHistory history, double capacity, double minimumCapacity, long nanos) {
        this.minimumCapacity = minimumCapacity;
        this.history = history;
        setCapacity(capacity);
        stallNanos = nanos;
        readyNanos = nanos;
        dispatchNanos = nanos;
        raiseNanos = nanos;
    }

    double getRate() {
        return rate;
    }

    double getCapacity() {
        return capacity;
    }

    long getHoldNanos() {
        return holdNanos;
    }

    long getDelayNanos(long nanos) {
        return Math.max(0, Math.min(readyNanos - nanos, dispatchNanos + MAXIMUM_DEBT_NANOS - nanos));
    }

    void chargeRequest(long amount, long nanos) {
        dispatchNanos = nanos;
        chargeLookup(amount, nanos);
    }

    void chargeLookup(long amount, long nanos) {
        addDelay((long) (amount / rate), nanos);
    }

    void addDelay(long delayNanos, long nanos) {
        readyNanos = nanos + Math.clamp(readyNanos - nanos, -CREDIT_NANOS, MAXIMUM_DEBT_NANOS) + delayNanos;
    }

    void increaseRate(long nanos) {
        if (nanos - stallNanos >= holdNanos) {
            rate *= 1 + step;
            step = Math.min(holdNanos > 0 ? 0.05 : 1, step * STEP_GROWTH);
        }
    }

    /** Handles a stall that this limit should have prevented; {@code observedRate} is near the capacity or above it. */
    void confirmCapacity(double observedRate, long nanos) {
        // A first stall far below the limit may have another cause, at a steady demand.
        boolean wasBinding = holdNanos > 0 || observedRate > 0.6 * rate;
        holdNanos = wasBinding && observedRate < CONFIRMATION_RATIO * capacity
                ? Math.clamp(4 * holdNanos, MINIMUM_HOLD_NANOS, MAXIMUM_HOLD_NANOS)
                : 0;
        stallNanos = nanos;
        isMeasured &= holdNanos > 0;
        setCapacity(isMeasured ? capacity : Math.max(observedRate, MINIMUM_PEAK_SHARE * history.peakRate));
    }

    /** Handles a second of frequent stalls, in which the disk passed {@code meanRate}. */
    void resetCapacity(double meanRate, long nanos) {
        boolean isConfirmed = Math.max(meanRate / capacity, capacity / meanRate) < CONFIRMATION_RATIO;
        holdNanos = isConfirmed ? Math.clamp(4 * holdNanos, MINIMUM_HOLD_NANOS, MAXIMUM_HOLD_NANOS) : 0;
        history.peakRate = meanRate;
        isMeasured = true;
        stallNanos = nanos;
        setCapacity(meanRate);
    }

    /** Handles a stall below the capacity, which is either overestimated or not the cause. */
    void reduceCapacity() {
        if (holdNanos > 0) {

            history.peakRate *= MINIMUM_PEAK_SHARE;
            setCapacity(Math.max(REDUCTION * capacity, MINIMUM_PEAK_SHARE * history.peakRate));
        }
    }

    /** Handles a stall that the other limit explains. */
    void raiseCapacity(double observedRate) {
        capacity = Math.max(capacity, observedRate);
        if (holdNanos == 0) {
            rate = Math.max(rate, 2 * observedRate);
        }
    }

    /**
     * Raises a limit that is far below {@code typicalRate} to it. Processes that share a disk each keep the rate that they had at the
     * last stall, so their shares drift apart. The stalls that follow lower all their limits in proportion. A disk that really is slower
     * falls back, and is tried again at doubling intervals.
     */
    void raiseIfAtypical(double typicalRate, long nanos) {
        if (rate < ATYPICAL_SHARE * typicalRate && nanos - raiseNanos >= raiseIntervalNanos) {
            raiseIntervalNanos = Math.max(rate / unraisedRate, unraisedRate / rate) < FALLBACK_RATIO
                    ? Math.clamp(2 * raiseIntervalNanos, MINIMUM_HOLD_NANOS, MAXIMUM_HOLD_NANOS)
                    : 0;
            raiseNanos = nanos;
            unraisedRate = rate;
            setCapacity(typicalRate / UTILIZATION);
        }
    }

    private void setCapacity(double newCapacity) {
        capacity = Math.max(minimumCapacity, newCapacity);
        rate = UTILIZATION * capacity;
        step = INITIAL_STEP;
    }
}
