package org.skyshard.common.io;

/** A running total of bytes or operations, sampled over the last seconds. Times are in nanoseconds. */
final class UsageHistory {
    /** The burst that a throttled disk is assumed to allow, as a time at its rate. */
    static final long BURST_NANOS = 100_000_000;

    private static final long SAMPLE_NANOS = 5_000_000;
    private static final int SAMPLE_COUNT = 1024;

    private final long[] sampleNanos = new long[SAMPLE_COUNT];
    private final long[] sampleTotals = new long[SAMPLE_COUNT];
    private long sampleCount;
    private long total;
    private long stallTotal;
    private long throttledUsage;
    private long throttledNanos;

    /** The highest rate that the disk has been seen to pass. */
    double peakRate;

    long getTotal() {
        return total;
    }

    /** Reports the end of a stall, {@code intervalNanos} after that of the previous one. */
    void markStall(long intervalNanos) {
        if (intervalNanos < BURST_NANOS * 3 / 2) {
            throttledUsage += total - stallTotal;
            throttledNanos += Math.max(BURST_NANOS, intervalNanos);
        }
        stallTotal = total;
    }

    /** Returns the mean rate between the ends of back-to-back stalls, or 0 if there were none. */
    double getThrottledRate() {
        return (double) throttledUsage / Math.max(1, throttledNanos);
    }

    void resetThrottledRate() {
        throttledUsage = 0;
        throttledNanos = 0;
    }

    void addUsage(long amount, long nanos) {
        if (sampleCount == 0 || nanos - sampleNanos[getSlot(sampleCount - 1)] >= SAMPLE_NANOS) {
            sampleNanos[getSlot(sampleCount)] = nanos;
            sampleTotals[getSlot(sampleCount++)] = total;
        }
        total += amount;
    }

    /**
     * Returns the least rate, per nanosecond, of a token bucket that passes the usage between the two times. If a bucket
     * ran empty at {@code endNanos}, this is its rate.
     */
    double estimateRate(long startNanos, long endNanos) {
        return estimateRate(startNanos, endNanos, BURST_NANOS);
    }

    /** Fixed time slices pass two allowances around a boundary, so only twice the burst gives a lower bound. */
    void updatePeakRate(long startNanos, long endNanos) {
        peakRate = Math.max(peakRate, estimateRate(startNanos, endNanos, 2 * BURST_NANOS));
    }

    private double estimateRate(long startNanos, long endNanos, long burstNanos) {
        double rate = 0;
        long endTotal = total;
        for (long sample = sampleCount - 1; sample >= Math.max(0, sampleCount - SAMPLE_COUNT); sample--) {
            int slot = getSlot(sample);
            if (sampleNanos[slot] - endNanos > 0) {
                endTotal = sampleTotals[slot];
            } else if (sampleNanos[slot] - startNanos >= 0) {
                rate = Math.max(
                        rate, (double) (endTotal - sampleTotals[slot]) / (endNanos - sampleNanos[slot] + burstNanos));
            }
        }
        return rate;
    }

    private static int getSlot(long sample) {
        return (int) (sample % SAMPLE_COUNT);
    }
}
