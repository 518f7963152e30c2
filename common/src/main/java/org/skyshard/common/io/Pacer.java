package org.skyshard.common.io;

import org.jspecify.annotations.Nullable;

/**
 * Spaces requests just under the rate of a throttled disk. A token bucket, as in hypervisors and cgroups, passes requests
 * at once until it is empty and then <em>stalls</em> all of them for about 100 ms, whatever the queue depth.
 *
 * <p>Pacing starts when a disk that lookups use has stalled, at the highest rates that it has passed. A stall with another
 * cause, such as a garbage collection, therefore costs little. Only a disk that stalls for much of a second resets those
 * rates. Pacing ends when lookups do, or when stalls stay frequent.
 *
 * <p>Times are in nanoseconds. For one thread at a time.
 */
final class Pacer {
    private static final long MILLISECOND = 1_000_000;
    private static final long MEASUREMENT_NANOS = 1000 * MILLISECOND;
    private static final long LOOKUP_TIMEOUT_NANOS = 60_000 * MILLISECOND;
    private static final long MAXIMUM_BACKOFF_NANOS = 30_000 * MILLISECOND;
    private static final long MINIMUM_STALL_NANOS = 25 * MILLISECOND;

    private static final int FREQUENT_STALL_COUNT = 3;
    private static final double THROTTLED_STALL_SHARE = 0.4;

    /** For each second with an unexplained stall, so that a small loss of capacity is followed too. */
    private static final double PEAK_DECAY = 0.997;

    private final UsageHistory bytes = new UsageHistory();
    private final UsageHistory operations = new UsageHistory();
    private @Nullable PacingLimits limits;
    private long measurementStartNanos;
    private long measurementStartBytes;
    private long measurementStartOperations;
    private int stallCount;
    private long totalStallCount;
    private long unexplainedStallNanos;
    private double medianServiceNanos = MILLISECOND;
    private long lookupDeadlineNanos;
    private long retryNanos;
    private long backoffNanos;

    Pacer(long nanos) {
        measurementStartNanos = nanos;
        lookupDeadlineNanos = nanos;
        retryNanos = nanos;
    }

    /** Returns the limit on bytes per second, or 0 if requests are not paced. */
    long getBytesPerSecond() {
        return limits == null ? 0 : limits.getBytesPerSecond();
    }

    long getTotalStallCount() {
        return totalStallCount;
    }

    long getDelayNanos(long nanos) {
        return limits == null ? 0 : limits.getDelayNanos(nanos);
    }

    void recordLookup(long byteCount, long nanos) {
        addUsage(byteCount, nanos);
        lookupDeadlineNanos = nanos + LOOKUP_TIMEOUT_NANOS;
        if (limits != null) {
            limits.chargeLookup(byteCount, nanos);
        }
    }

    void recordDispatch(long byteCount, long nanos) {
        addUsage(byteCount, nanos);
        if (limits != null) {
            limits.chargeRequest(byteCount, nanos);
        }
    }

    /** {@code serviceNanos} is the time for which the request was outstanding and no other completed. */
    void recordCompletion(long serviceNanos, long nanos) {
        if (serviceNanos > MINIMUM_STALL_NANOS + 2 * medianServiceNanos) {
            stallCount++;
            totalStallCount++;
            if (limits == null || !limits.handleStall(nanos - serviceNanos, nanos)) {
                unexplainedStallNanos += serviceNanos;
            }
        }
        medianServiceNanos =
                Math.clamp(medianServiceNanos * (serviceNanos > medianServiceNanos ? 1.02 : 0.98), 1e4, 2e7);
    }

    private void addUsage(long byteCount, long nanos) {
        if (nanos - measurementStartNanos >= MEASUREMENT_NANOS) {
            finishMeasurement(nanos);
        }
        bytes.addUsage(byteCount, nanos);
        operations.addUsage(1, nanos);
    }

    private void finishMeasurement(long nanos) {
        long elapsedNanos = nanos - measurementStartNanos;
        updatePeak(bytes, bytes.getTotal() - measurementStartBytes, elapsedNanos, nanos);
        updatePeak(operations, operations.getTotal() - measurementStartOperations, elapsedNanos, nanos);
        if (nanos - lookupDeadlineNanos >= 0) {
            limits = null;
        } else if (stallCount >= FREQUENT_STALL_COUNT && limits != null) {
            boolean failedSoon = nanos - limits.startNanos < 5 * MEASUREMENT_NANOS;
            backoffNanos = failedSoon ? Math.clamp(2 * backoffNanos, MEASUREMENT_NANOS, MAXIMUM_BACKOFF_NANOS) : 0;
            retryNanos = nanos + backoffNanos;
            limits = null;
        } else if (unexplainedStallNanos > 0 && limits == null && nanos - retryNanos >= 0) {
            limits = new PacingLimits(
                    new RateLimit(bytes, bytes.peakRate, nanos),
                    new RateLimit(operations, operations.peakRate, nanos),
                    nanos);
        }
        measurementStartNanos = nanos;
        measurementStartBytes = bytes.getTotal();
        measurementStartOperations = operations.getTotal();
        stallCount = 0;
        unexplainedStallNanos = 0;
    }

    private void updatePeak(UsageHistory history, long usage, long elapsedNanos, long nanos) {
        history.throttledRateRepeats = false;
        double meanRate = (double) Math.max(1, usage) / (elapsedNanos + UsageHistory.BURST_NANOS);
        if (limits == null
                && stallCount >= FREQUENT_STALL_COUNT
                && unexplainedStallNanos > THROTTLED_STALL_SHARE * elapsedNanos) {
            history.peakRate = meanRate;
            double throttledRate = (double) usage / elapsedNanos;
            history.throttledRateRepeats = Math.abs(throttledRate - history.throttledRate) < 0.15 * throttledRate;
            history.throttledRate = throttledRate;
        } else {
            history.peakRate = Math.max(
                    history.peakRate * (unexplainedStallNanos > 0 ? PEAK_DECAY : 1),
                    Math.max(
                            meanRate,
                            history.estimateRate(limits == null ? measurementStartNanos : limits.startNanos, nanos)));
        }
    }
}
