package org.skyshard.executor.api;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Accounts for operator memory against a limit and against its parent's. Thread-safe. */
public final class MemoryBudget implements MemorySource {
    private final long limitBytes;
    private final @Nullable MemorySource parent;
    private final AtomicLong reservedBytes = new AtomicLong();

    public MemoryBudget(long limitBytes, @Nullable MemorySource parent) {
        this.limitBytes = limitBytes;
        this.parent = parent;
    }

    /** Returns false, and reserves nothing, if a limit would be exceeded: the caller then spills or flushes. */
    @Override
    public boolean tryReserve(long bytes) {
        if (reservedBytes.addAndGet(bytes) <= limitBytes && (parent == null || parent.tryReserve(bytes))) {
            return true;
        }
        reservedBytes.addAndGet(-bytes);
        return false;
    }

    /** Reserves regardless of the limits: for the small minimum that an operator needs to make progress. */
    @Override
    public void forceReserve(long bytes) {
        reservedBytes.addAndGet(bytes);
        if (parent != null) {
            parent.forceReserve(bytes);
        }
    }

    public void release(long bytes) {
        forceReserve(-bytes);
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }
}
