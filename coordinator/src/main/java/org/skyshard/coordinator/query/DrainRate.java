package org.skyshard.coordinator.query;

import java.util.concurrent.TimeUnit;

/** Estimates how many requests leave a standing queue each second. Not thread-safe. */
final class DrainRate {
    private static final int WINDOWS_PER_SECOND = 4;
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1) / WINDOWS_PER_SECOND;
    private static final long UNKNOWN_COUNT = Integer.MAX_VALUE;

    private long windowStartNanos;
    private long currentCount;
    private long lastCount = UNKNOWN_COUNT;
    private long secondLastCount = UNKNOWN_COUNT;

    void recordArrival(long nanos, boolean isQueueEmpty) {
        if (isQueueEmpty || nanos - windowStartNanos >= WINDOW_NANOS) {
            secondLastCount = lastCount;
            // A window without a departure shows a stall, and not the rate after it.
            lastCount = isQueueEmpty || currentCount == 0 ? UNKNOWN_COUNT : currentCount;
            currentCount = 0;
            windowStartNanos = nanos;
        }
    }

    void recordDeparture() {
        currentCount++;
    }

    /**
     * Uses the better of the last two windows, since a pause of the process affects only one. Exceeds any queue's capacity until the queue
     * has stood for both.
     */
    long getCountPerSecond() {
        return WINDOWS_PER_SECOND * Math.max(lastCount, secondLastCount);
    }
}
