package org.skyshard.storage.scan;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Limits the bandwidth and rate of scan reads. Idle time earns no credit, as on a real disk. Thread-safe. */
public final class ScanThrottle {
    private static final double NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    private final double nanosPerByte;
    private final double nanosPerRead;
    private final AtomicLong busyUntilNanos = new AtomicLong(System.nanoTime());

    public ScanThrottle(long bytesPerSecond, int readsPerSecond) {
        nanosPerByte = bytesPerSecond == 0 ? 0 : NANOS_PER_SECOND / bytesPerSecond;
        nanosPerRead = readsPerSecond == 0 ? 0 : NANOS_PER_SECOND / readsPerSecond;
    }

    boolean isLimited() {
        return nanosPerByte > 0 || nanosPerRead > 0;
    }

    /** Queues reads behind the earlier ones, and returns the {@link System#nanoTime} at which they may complete. */
    public long scheduleReads(long byteCount, int readCount) {
        long duration = (long) Math.max(byteCount * nanosPerByte, readCount * nanosPerRead);
        long now = System.nanoTime();
        return duration == 0
                ? now
                : busyUntilNanos.updateAndGet(busyUntil -> (busyUntil - now > 0 ? busyUntil : now) + duration);
    }

    /** Returns early if the thread is interrupted. */
    static void waitUntil(long deadlineNanos) {
        while (deadlineNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        }
    }
}
