package org.skyshard.coordinator.schedule;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory in which a coordinator holds the inline partials of all its scans. Each request gets a fraction of what is
 * left, so none waits; a payload that does not fit stays on its producer's disk. Thread-safe.
 */
public final class InlineBudget {
    private static final int FREE_BYTES_PER_GRANTED_BYTE = 32;

    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    public InlineBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns the most that the tasks of one stage should reserve now. */
    long computeGrantBytes() {
        return Math.max(0, limitBytes - reservedBytes.get()) / FREE_BYTES_PER_GRANTED_BYTE;
    }

    /** {@code bytes} is negative for a release. */
    void reserveBytes(long bytes) {
        reservedBytes.addAndGet(bytes);
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }
}
