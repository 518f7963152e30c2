package org.skyshard.tap.http;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;

/** Bounds the heap that large transfers hold. Further transfers queue in order of arrival. Thread-safe. */
public final class BufferBudget {
    private final int totalMebibytes;
    private final Semaphore freeMebibytes;

    public BufferBudget(long totalBytes) {
        totalMebibytes = Math.clamp(totalBytes >> 20, 1, Integer.MAX_VALUE);
        freeMebibytes = new Semaphore(totalMebibytes, true);
    }

    public long getTotalBytes() {
        return (long) totalMebibytes << 20;
    }

    /** Blocks until the memory is free. A request below 1 MiB never queues, and one beyond the total runs alone. */
    public Reservation reserveBytes(long byteCount) {
        int mebibytes = Math.clamp(byteCount >> 20, 0, totalMebibytes);
        try {
            if (mebibytes > 0) {
                freeMebibytes.acquire(mebibytes);
            }
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
        return new Reservation(mebibytes);
    }

    /** As {@link #reserveBytes}, but leaves the queue and returns null after {@code timeout}. */
    public @Nullable Reservation tryReserveBytes(long byteCount, Duration timeout) {
        int mebibytes = Math.clamp(byteCount >> 20, 0, totalMebibytes);
        try {
            return freeMebibytes.tryAcquire(mebibytes, timeout.toNanos(), TimeUnit.NANOSECONDS)
                    ? new Reservation(mebibytes)
                    : null;
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
    }

    public boolean hasFreeBytes(long byteCount) {
        return !hasQueuedRequests() && freeMebibytes.availablePermits() >= byteCount >> 20;
    }

    public boolean hasQueuedRequests() {
        return freeMebibytes.hasQueuedThreads();
    }

    /** Reserved memory, for one thread. */
    public final class Reservation implements AutoCloseable {
        private int mebibytes;

        private Reservation(int mebibytes) {
            this.mebibytes = mebibytes;
        }

        /** Reserves more if nobody is queued and half of the budget remains free, which keeps room for later transfers. */
        public boolean tryGrowBy(long byteCount) {
            int added = Math.clamp(byteCount >> 20, 0, totalMebibytes);
            boolean grown = !hasQueuedRequests()
                    && freeMebibytes.availablePermits() - added >= totalMebibytes / 2
                    && freeMebibytes.tryAcquire(added);
            mebibytes += grown ? added : 0;
            return grown;
        }

        public void shrinkTo(long byteCount) {
            int released = mebibytes - Math.clamp(byteCount >> 20, 0, mebibytes);
            if (released > 0) {
                mebibytes -= released;
                freeMebibytes.release(released);
            }
        }

        @Override
        public void close() {
            shrinkTo(0);
        }
    }
}
