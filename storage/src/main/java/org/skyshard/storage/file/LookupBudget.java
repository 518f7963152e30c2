package org.skyshard.storage.file;

import java.util.concurrent.atomic.AtomicLong;
import org.skyshard.common.io.IoClass;

/**
 * Accounts for the reads of one interactive task. A lookup's reads bypass the disk's queue, so a task whose cost was
 * underestimated would stall all other lookups on that disk. Beyond the limit, its reads queue like those of scans. Thread-safe.
 */
public final class LookupBudget {
    /** About 60 ms of a disk with 125 MiB/s. Each read counts as at least {@link LookupSource#OPERATION_BYTES}. */
    private static final long LIMIT_BYTES = 8 << 20;

    private final AtomicLong remainingBytes = new AtomicLong(LIMIT_BYTES);
    private final AtomicLong readNanos = new AtomicLong();

    /** Returns a budget all of whose reads queue. */
    public static LookupBudget createExhausted() {
        LookupBudget budget = new LookupBudget();
        budget.remainingBytes.set(0);
        return budget;
    }

    /** Returns the time spent in reads, whether of the disk or of the page cache. */
    public long getReadNanos() {
        return readNanos.get();
    }

    public void addReadNanos(long nanos) {
        readNanos.addAndGet(nanos);
    }

    /** Returns the class of a read of {@code byteCount} uncached bytes. */
    IoClass chargeRead(long byteCount) {
        return remainingBytes.getAndAdd(-Math.max(LookupSource.OPERATION_BYTES, byteCount)) > 0
                ? IoClass.LOOKUP
                : IoClass.SCAN_DEMAND;
    }
}
