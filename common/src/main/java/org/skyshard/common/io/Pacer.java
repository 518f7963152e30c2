package org.skyshard.common.io;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spaces requests just under the rate of a throttled disk. A token bucket, as in hypervisors and cgroups, passes requests
 * at once until it is empty and then <em>stalls</em> all of them for about 100 ms, whatever the queue depth.
 *
 * <p>Pacing starts when a disk that lookups use has stalled long or often, at the highest rates that it has passed. A stall with another
 * cause, such as a garbage collection, therefore costs little. Only a disk that stalls for much of a second resets those
 * rates. Pacing ends when lookups do, here and on most other workers, which may share the disk.
 *
 * <p>If the stalls go on regardless, another process causes them, and would take the disk from one that keeps lowering its rates.
 * Pacing then pauses until a time that all processes of the machine share, so that they resume together, at equal rates.
 *
 * <p>Times are in nanoseconds. For one thread at a time.
 */
final class Pacer {
    private static final long MILLISECOND = 1_000_000;
    private static final long MEASUREMENT_NANOS = 1000 * MILLISECOND;
    private static final long LOOKUP_TIMEOUT_NANOS = 60_000 * MILLISECOND;

    private static final long MINIMUM_STALL_NANOS = 25 * MILLISECOND;

    /** No disk is limited to fewer operations. A process that makes few requests can meet the stalls that another causes. */
    private static final double MINIMUM_OPERATION_RATE = 100 / 1e9;

    private static final int FREQUENT_STALL_COUNT = 3;
    private static final double THROTTLED_STALL_SHARE = 0.2;

    /** A throttled disk stalls again within this time. A single stall is ignored unless it is long. */
    private static final long REPEATED_STALL_NANOS = 500 * MILLISECOND;

    private static final int MAXIMUM_THROTTLED_MEASUREMENT_COUNT = 3;
    private static final long PAUSE_PERIOD_NANOS = 10_000 * MILLISECOND;

    private final UsageHistory bytes = new UsageHistory();
    private final UsageHistory operations = new UsageHistory();
    private @Nullable PacingLimits limits;
    private long measurementStartNanos;
    private long measurementStartBytes;
    private long measurementStartOperations;
    private int stallCount;
    private long totalStallCount;
    private long lastStallNanos;
    private double medianServiceNanos = MILLISECOND;
    private long lookupDeadlineNanos;
    private long peerDeadlineNanos;
    private long pauseEndNanos;
    private int throttledMeasurementCount;
    private boolean wasThrottled;
    private boolean hasLongStall;
    private long stallNanos;

    Pacer(long nanos) {
        measurementStartNanos = nanos;
        lookupDeadlineNanos = nanos;
        peerDeadlineNanos = nanos;
        pauseEndNanos = nanos;
        lastStallNanos = nanos - REPEATED_STALL_NANOS;
    }

    /** Returns no rates without recent lookups of this process, so that workers do not keep each other pacing. */
    PacedRates getRates(long nanos) {
        return limits == null || nanos - lookupDeadlineNanos >= 0 ? PacedRates.NONE : limits.getRates();
    }

    /** See {@link RateLimit#raiseIfAtypical}. */
    void raiseIfAtypical(PacedRates typical, long nanos) {
        peerDeadlineNanos = typical.bytes() > 0 ? nanos + LOOKUP_TIMEOUT_NANOS : peerDeadlineNanos;
        if (limits != null) {
            limits.raiseIfAtypical(typical, nanos);
        }
    }

    long getTotalStallCount() {
        return totalStallCount;
    }

    long getDelayNanos(long nanos) {
        return limits == null || nanos - pauseEndNanos < 0 ? 0 : limits.getDelayNanos(nanos);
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
            hasLongStall |= serviceNanos > PacingLimits.LONG_STALL_NANOS;
            stallNanos += serviceNanos;
            long intervalNanos = nanos - lastStallNanos;
            lastStallNanos = nanos;
            bytes.markStall(intervalNanos);
            operations.markStall(intervalNanos);
            if (limits != null
                    && (intervalNanos < REPEATED_STALL_NANOS || serviceNanos > PacingLimits.LONG_STALL_NANOS)) {
                limits.handleStall(nanos - serviceNanos, nanos);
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
        double byteRate = (double) Math.max(1, bytes.getTotal() - measurementStartBytes) / elapsedNanos;
        double operationRate = (double) Math.max(1, operations.getTotal() - measurementStartOperations) / elapsedNanos;
        boolean throttled = stallCount >= FREQUENT_STALL_COUNT && stallNanos > THROTTLED_STALL_SHARE * elapsedNanos;
        for (UsageHistory history : List.of(bytes, operations)) {

            history.updatePeakRate(limits == null ? measurementStartNanos : limits.startNanos, nanos);
        }
        if (nanos - lookupDeadlineNanos >= 0 && nanos - peerDeadlineNanos >= 0) {
            limits = null;
        } else if (limits != null && throttled) {
            limits.handleThrottling(
                    Math.max(byteRate, bytes.getThrottledRate()),
                    Math.max(operationRate, operations.getThrottledRate()),
                    wasThrottled || stallCount >= 2 * FREQUENT_STALL_COUNT,
                    nanos);
        } else if (limits == null && (throttled || hasLongStall)) {
            limits = new PacingLimits(
                    new RateLimit(bytes, Math.max(byteRate, bytes.peakRate), 0, nanos),
                    new RateLimit(
                            operations, Math.max(operationRate, operations.peakRate), MINIMUM_OPERATION_RATE, nanos),
                    nanos);
        }
        throttledMeasurementCount =
                throttled && measurementStartNanos - pauseEndNanos >= 0 ? throttledMeasurementCount + 1 : 0;
        if (throttledMeasurementCount >= MAXIMUM_THROTTLED_MEASUREMENT_COUNT) {
            pauseEndNanos = Math.ceilDiv(nanos + 2 * MEASUREMENT_NANOS, PAUSE_PERIOD_NANOS) * PAUSE_PERIOD_NANOS;
        }
        wasThrottled = throttled;
        hasLongStall = false;
        bytes.resetThrottledRate();
        operations.resetThrottledRate();
        measurementStartNanos = nanos;
        measurementStartBytes = bytes.getTotal();
        measurementStartOperations = operations.getTotal();
        stallCount = 0;
        stallNanos = 0;
    }
}
