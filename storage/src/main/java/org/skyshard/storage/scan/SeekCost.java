package org.skyshard.storage.scan;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Estimates the bytes that cost as much as one more read. It assumes a solid-state disk until concurrent small reads complete
 * at the rate of a hard disk, far below the bandwidth that larger ones recently had. Another process's use of the disk or of the
 * processors has that effect too, so a disk that has completed one fast burst of reads does not count as slow. Thread-safe.
 */
final class SeekCost {
    private static final int DEFAULT_BYTES = 16 << 10;

    /** A read spans a gap of twice the estimate, which must leave room for data in the largest request. */
    private static final int MAXIMUM_BYTES = 384 << 10;

    private static final long WINDOW_NANOS = Duration.ofSeconds(2).toNanos();
    /** Reads are large while an estimate holds, so only its expiry can reveal a faster disk. */
    private static final long EXPIRY_NANOS = Duration.ofMinutes(5).toNanos();

    private static final double SLOW_READS_PER_NANOSECOND = 600 / 1e9;
    private static final double SLOW_BANDWIDTH_SHARE = 0.4;
    private static final int SMALL_READ_BYTES = 128 << 10;
    /** With fewer running reads, latency limits their rate. */
    private static final int SATURATING_READ_COUNT = 3;

    private static final int REQUIRED_SLOW_WINDOW_COUNT = 3;

    /** No disk with slow seeks completes this many reads in that time, even from its token bucket. */
    private static final int BURST_READ_COUNT = 192;

    private static final long BURST_NANOS = Duration.ofMillis(250).toNanos();
    private static final long BURST_EXPIRY_NANOS = Duration.ofHours(1).toNanos();

    private final LongSupplier clock;
    private int runningReadCount;
    private long eventNanos;
    private long windowNanos;
    private long windowBytes;
    private long windowReadCount;
    private int slowWindowCount;
    private double peakBytesPerNanosecond;
    private final long[] finishNanos = new long[BURST_READ_COUNT];
    private long finishedReadCount;
    private long burstNanos;
    private volatile int estimatedBytes = DEFAULT_BYTES;
    private volatile long estimateNanos;

    /** @param clock returns monotonic nanoseconds */
    SeekCost(LongSupplier clock) {
        this.clock = clock;
        burstNanos = clock.getAsLong() - BURST_EXPIRY_NANOS;
    }

    int getBytes() {
        int bytes = estimatedBytes;
        return bytes > DEFAULT_BYTES && clock.getAsLong() - estimateNanos < EXPIRY_NANOS ? bytes : DEFAULT_BYTES;
    }

    boolean isHigh() {
        return getBytes() > DEFAULT_BYTES;
    }

    synchronized void beginRead() {
        if (++runningReadCount == SATURATING_READ_COUNT) {
            eventNanos = clock.getAsLong();
        }
    }

    synchronized void finishRead(long byteCount) {
        long nanos = clock.getAsLong();
        int index = (int) (finishedReadCount++ % BURST_READ_COUNT);
        if (finishedReadCount > BURST_READ_COUNT && nanos - finishNanos[index] < BURST_NANOS) {
            burstNanos = nanos;
            estimatedBytes = DEFAULT_BYTES;
        }
        finishNanos[index] = nanos;
        if (runningReadCount-- < SATURATING_READ_COUNT) {
            return;
        }
        // One pause of the process or the disk must not fill a window.
        windowNanos += Math.min(nanos - eventNanos, WINDOW_NANOS / 10);
        eventNanos = nanos;
        windowBytes += byteCount;
        windowReadCount++;
        if (windowNanos >= WINDOW_NANOS) {
            finishWindow(nanos);
        }
    }

    private void finishWindow(long nanos) {
        double byteRate = (double) windowBytes / windowNanos;
        double readRate = (double) windowReadCount / windowNanos;
        boolean hasSmallReads = windowBytes < windowReadCount * SMALL_READ_BYTES;
        // The bandwidth of a shared disk falls when the other processes begin to read.
        peakBytesPerNanosecond =
                Math.max(byteRate, hasSmallReads ? peakBytesPerNanosecond : (peakBytesPerNanosecond + byteRate) / 2);
        if (readRate > SLOW_READS_PER_NANOSECOND) {
            slowWindowCount = 0;
            estimatedBytes = DEFAULT_BYTES;
        } else if (hasSmallReads
                && byteRate < SLOW_BANDWIDTH_SHARE * peakBytesPerNanosecond
                && nanos - burstNanos >= BURST_EXPIRY_NANOS
                && ++slowWindowCount >= REQUIRED_SLOW_WINDOW_COUNT) {
            estimateNanos = nanos;
            // Small and large reads run side by side, so a read costs only about half of its time.
            estimatedBytes = Math.clamp((long) (peakBytesPerNanosecond / readRate / 2), DEFAULT_BYTES, MAXIMUM_BYTES);
        }
        windowNanos = 0;
        windowBytes = 0;
        windowReadCount = 0;
    }
}
