package org.skyshard.common.io;

/**
 * Keeps the outstanding bytes and operations at what the disk has recently completed in {@link #TARGET_NANOS}, which
 * then bounds a lookup's wait in the device's queue. Times are in nanoseconds. For one thread at a time.
 */
final class DepthLimit {
    private static final long TARGET_NANOS = 5_000_000;

    /** The busy time from which the limits are computed. */
    private static final long SAMPLE_NANOS = 100_000_000;

    /** One request waits in the device while another is served. */
    private static final int MINIMUM_OPERATION_COUNT = 2;

    /** Small requests would otherwise be limited by their latency, which is long on a shared disk or a busy processor. */
    private static final int MINIMUM_SMALL_OPERATION_COUNT = 4;

    private static final long SMALL_OPERATIONS_BYTES = 128 << 10;

    private long byteLimit;
    private long operationLimit;
    private long outstandingBytes;
    private int outstandingCount;
    private long progressNanos;
    private long sampleNanos;
    private long sampleBytes;
    private long sampleCount;

    boolean hasCapacity() {
        return outstandingCount < MINIMUM_OPERATION_COUNT
                || outstandingCount < MINIMUM_SMALL_OPERATION_COUNT && outstandingBytes < SMALL_OPERATIONS_BYTES
                || outstandingCount < operationLimit && outstandingBytes < byteLimit;
    }

    void recordDispatch(long byteCount, long nanos) {
        if (outstandingCount++ == 0) {
            progressNanos = nanos;
        }
        outstandingBytes += byteCount;
    }

    /** Returns the busy time since the previous completion. */
    long recordCompletion(long byteCount, long nanos) {
        long serviceNanos = nanos - progressNanos;
        progressNanos = nanos;
        outstandingCount--;
        outstandingBytes -= byteCount;
        sampleNanos += serviceNanos;
        sampleBytes += byteCount;
        sampleCount++;
        if (sampleNanos >= SAMPLE_NANOS) {
            byteLimit = sampleBytes * TARGET_NANOS / sampleNanos;
            operationLimit = sampleCount * TARGET_NANOS / sampleNanos;
            sampleNanos = 0;
            sampleBytes = 0;
            sampleCount = 0;
        }
        return serviceNanos;
    }
}
