package org.skyshard.common.io;

import org.jspecify.annotations.Nullable;

/**
 * Spaces requests just under the rate of a throttled disk. A token bucket, as in cloud volumes and cgroups, passes a
 * time slice's allowance at once and then stalls every request until the next slice, whatever the queue depth.
 *
 * <p>Pacing starts when a disk that lookups use has stalled for much of a second, at the rates of that second. Then a
 * stall reduces the limit that was used most, and a window without one increases the limits that delayed requests.
 * Pacing ends when lookups do, or when it has lost much throughput, since the stalls then have another cause.
 *
 * <p>Times are in nanoseconds. For one thread at a time.
 */
final class Pacer {
    private static final long MILLISECOND = 1_000_000;
    private static final long WINDOW_NANOS = 200 * MILLISECOND;
    private static final long MEASUREMENT_NANOS = 1000 * MILLISECOND;
    private static final long LOOKUP_TIMEOUT_NANOS = 60_000 * MILLISECOND;
    private static final long MAXIMUM_BACKOFF_NANOS = 30_000 * MILLISECOND;
    private static final long MINIMUM_STALL_NANOS = 7 * MILLISECOND;
    private static final double STARTING_STALL_SHARE = 0.15;
    private static final double REDUCTION = 0.96;

    /** Pacing ends when the reductions that increases have not made up for reach this factor. */
    private static final double MINIMUM_REMAINING_SHARE = 0.75;

    private @Nullable Limits limits;
    private IoInterval requests;
    private IoInterval lookups;
    private long stallNanos;
    private double medianServiceNanos = MILLISECOND;
    private long lookupDeadlineNanos;
    private long retryNanos;
    private long backoffNanos;

    Pacer(long nanos) {
        requests = new IoInterval(nanos);
        lookups = new IoInterval(nanos);
        lookupDeadlineNanos = nanos;
        retryNanos = nanos;
    }

    boolean hasRecentLookups(long nanos) {
        return lookupDeadlineNanos - nanos > 0;
    }

    /** Returns the limit on bytes per second, or 0 if requests are not paced. */
    long getBytesPerSecond() {
        return limits == null ? 0 : (long) (limits.bytes.getRate() * 1e9);
    }

    long getDelayNanos(long nanos) {
        return limits == null ? 0 : Math.max(limits.bytes.getDelayNanos(nanos), limits.operations.getDelayNanos(nanos));
    }

    void recordLookup(long byteCount, long nanos) {
        advanceWindow(nanos);
        lookupDeadlineNanos = nanos + LOOKUP_TIMEOUT_NANOS;
        requests.addRequest(byteCount);
        lookups.addRequest(byteCount);
        if (limits != null) {
            limits.bytes.chargeLookup(byteCount, nanos);
            limits.operations.chargeLookup(1, nanos);
        }
    }

    void recordDispatch(long byteCount, long nanos) {
        advanceWindow(nanos);
        requests.addRequest(byteCount);
        if (limits != null) {
            limits.chargeRequest(byteCount, nanos);
        }
    }

    /** {@code serviceNanos} is the time for which the request was outstanding and no other completed. */
    void recordCompletion(long serviceNanos) {
        if (serviceNanos > MINIMUM_STALL_NANOS + 2 * medianServiceNanos) {
            stallNanos += serviceNanos;
        }
        medianServiceNanos =
                Math.clamp(medianServiceNanos * (serviceNanos > medianServiceNanos ? 1.02 : 0.98), 1e4, 1e7);
    }

    private void advanceWindow(long nanos) {
        long elapsedNanos = nanos - requests.startNanos;
        if (elapsedNanos < (limits == null ? MEASUREMENT_NANOS : WINDOW_NANOS)) {
            return;
        }
        if (!hasRecentLookups(nanos)) {
            limits = null;
        } else if (limits != null) {
            limits.adjustRates(nanos, elapsedNanos);
            if (limits.remainingShare < MINIMUM_REMAINING_SHARE) {
                boolean failedSoon = nanos - limits.startNanos < 5 * MEASUREMENT_NANOS;
                backoffNanos =
                        failedSoon ? Math.clamp(2 * backoffNanos, MEASUREMENT_NANOS / 2, MAXIMUM_BACKOFF_NANOS) : 0;
                retryNanos = nanos + backoffNanos;
                limits = null;
            }
        } else if (stallNanos > STARTING_STALL_SHARE * elapsedNanos
                && elapsedNanos < 2 * MEASUREMENT_NANOS
                && requests.byteCount > 0
                && nanos - retryNanos >= 0) {
            limits = new Limits(nanos);
        }
        requests = new IoInterval(nanos);
        lookups = new IoInterval(nanos);
        stallNanos = 0;
    }

    /** The state of one period of pacing. */
    private final class Limits {
        final long startNanos;
        final RateLimit bytes;
        final RateLimit operations;
        double remainingShare = 1;

        /** The time in this window for which only that limit delayed requests. */
        private long byteDelayNanos;

        private long operationDelayNanos;
        private boolean followsLookupBurst;

        Limits(long nanos) {
            startNanos = nanos;
            bytes = new RateLimit(REDUCTION * requests.getByteRate(nanos), nanos);
            operations = new RateLimit(REDUCTION * requests.getOperationRate(nanos), nanos);
        }

        void chargeRequest(long byteCount, long nanos) {
            bytes.chargeRequest(byteCount, nanos);
            operations.chargeRequest(1, nanos);
            long difference = bytes.getDelayNanos(nanos) - operations.getDelayNanos(nanos);
            byteDelayNanos += Math.max(0, difference);
            operationDelayNanos += Math.max(0, -difference);
        }

        void adjustRates(long nanos, long elapsedNanos) {
            double byteUse = requests.getByteRate(nanos) / bytes.getRate();
            double operationUse = requests.getOperationRate(nanos) / operations.getRate();
            // Lookups are not paced, so a burst of them stalls the disk at any limit.
            boolean lookupBurst = Math.max(
                            lookups.getByteRate(nanos) / bytes.getRate(),
                            lookups.getOperationRate(nanos) / operations.getRate())
                    > 0.7;
            if (stallNanos == 0) {
                increaseIfBinding(bytes, byteUse, (double) byteDelayNanos / elapsedNanos);
                increaseIfBinding(operations, operationUse, (double) operationDelayNanos / elapsedNanos);
            } else if (Math.max(byteUse, operationUse) > 0.5 && !lookupBurst && !followsLookupBurst) {
                double factor = Math.clamp(1 - (double) stallNanos / elapsedNanos / 2, 0.9, REDUCTION);
                (byteUse > operationUse ? bytes : operations).reduceRate(factor);
                remainingShare *= REDUCTION;
            }
            followsLookupBurst = lookupBurst;
            byteDelayNanos = 0;
            operationDelayNanos = 0;
        }

        private void increaseIfBinding(RateLimit limit, double use, double delayShare) {
            if (use > 0.85 || use > 0.2 && delayShare > 0.03) {
                double previousRate = limit.getRate();
                limit.increaseRate();
                remainingShare = Math.min(1, remainingShare * limit.getRate() / previousRate);
            }
        }
    }
}
