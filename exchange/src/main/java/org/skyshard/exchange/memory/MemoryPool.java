package org.skyshard.exchange.memory;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.api.MemorySource;

/**
 * A child of a {@link MemoryTree}. Its minimum is always obtainable. Beyond that it borrows shared memory in blocks, so most
 * reservations change one atomic variable of this pool and nothing else. Thread-safe.
 */
public final class MemoryPool {
    private static final int BLOCK_COUNT = 128;

    private final MemoryTree tree;
    private final List<MemoryPool> partitions = new ArrayList<>();

    /** {@link #ownedBytes} less the reserved bytes. */
    private final AtomicLong unusedBytes = new AtomicLong();

    /** The minimum and the borrowed bytes. Changed under this pool's lock. */
    private final AtomicLong ownedBytes = new AtomicLong();

    private long minimumBytes;
    private long maximumBytes;

    MemoryPool(MemoryTree tree, long minimumBytes, long maximumBytes) {
        this.tree = tree;
        this.minimumBytes = minimumBytes;
        setMaximumBytes(maximumBytes);
    }

    /** Returns a pool of a fixed size, for code that runs outside a node. */
    public static MemoryPool createStandalone(long bytes) {
        return new MemoryPool(new MemoryTree(0), bytes, bytes);
    }

    /** Applies a setting. Call it before the pool is partitioned or used. */
    void setMaximumBytes(long bytes) {
        maximumBytes = bytes;
        minimumBytes = Math.min(minimumBytes, bytes);
        ownedBytes.set(minimumBytes);
        unusedBytes.set(minimumBytes);
    }

    /**
     * Returns a child with a maximum of {@code bytes}, and moves the same fraction of the minimum to it. A partitioned pool is used
     * only through its partitions.
     */
    public synchronized MemoryPool createPartition(long bytes) {
        long remainingBytes = maximumBytes
                - partitions.stream().mapToLong(MemoryPool::getMaximumBytes).sum();
        Preconditions.checkArgument(
                bytes <= remainingBytes, "a partition has bytes=%s, but only %s remain", bytes, remainingBytes);
        double fraction = (double) bytes / (double) Math.max(1, maximumBytes);
        MemoryPool partition =
                new MemoryPool(tree, Math.min(ownedBytes.get(), Math.round(fraction * (double) minimumBytes)), bytes);
        addOwnedBytes(-partition.minimumBytes);
        partitions.add(partition);
        return partition;
    }

    /** Returns the budget of one query or unit, which reserves from this pool. */
    public MemoryBudget createBudget(long limitBytes, MemoryPriority priority) {
        return new MemoryBudget(limitBytes, new MemorySource() {
            @Override
            public boolean tryReserve(long bytes) {
                return MemoryPool.this.tryReserve(bytes, priority);
            }

            @Override
            public void forceReserve(long bytes) {
                MemoryPool.this.forceReserve(bytes);
            }
        });
    }

    /** Returns false, and reserves nothing, beyond the maximum or if {@code priority} cannot borrow enough. */
    public boolean tryReserve(long bytes, MemoryPriority priority) {
        return tryReserveUnused(bytes) || tryBorrowAndReserve(bytes, priority);
    }

    private boolean tryReserveUnused(long bytes) {
        for (long unused = unusedBytes.get(); unused >= bytes; unused = unusedBytes.get()) {
            if (unusedBytes.compareAndSet(unused, unused - bytes)) {
                return true;
            }
        }
        return false;
    }

    private synchronized boolean tryBorrowAndReserve(long bytes, MemoryPriority priority) {
        while (!tryReserveUnused(bytes)) {
            long missingBytes = Math.max(1, bytes - unusedBytes.get());
            long borrowedBytes = tree.tryBorrow(
                    missingBytes, Math.min(missingBytes + getBlockBytes(), maximumBytes - ownedBytes.get()), priority);
            if (borrowedBytes == 0) {
                return tryReserveUnused(bytes);
            }
            addOwnedBytes(borrowedBytes);
        }
        return true;
    }

    /** Reserves regardless of the limits. No pool borrows while the shared memory is overcommitted. Negative bytes are released. */
    public void forceReserve(long bytes) {
        long unused = unusedBytes.addAndGet(-bytes);
        if (unused < 0 || computeSurplusBytes(unused) > 0) {
            rebalanceWithTree();
        }
    }

    public void releaseBytes(long bytes) {
        forceReserve(-bytes);
    }

    /** A pool that is in use retains up to two unused blocks within its maximum. */
    private long computeSurplusBytes(long unused) {
        long owned = ownedBytes.get();
        long surplusBytes = unused == owned ? unused : unused > 2 * getBlockBytes() ? unused - getBlockBytes() : 0;
        return Math.min(owned - minimumBytes, Math.max(surplusBytes, Math.min(unused, owned - maximumBytes)));
    }

    private synchronized void rebalanceWithTree() {
        while (true) {
            long unused = unusedBytes.get();
            long surplusBytes = computeSurplusBytes(unused);
            if (unused < 0) {
                long spareBytes = Math.min(maximumBytes - ownedBytes.get(), tree.getFreeBytes(MemoryPriority.LOW));
                long bytes = Math.clamp(spareBytes, -unused, getBlockBytes() - unused);
                tree.forceBorrow(bytes);
                addOwnedBytes(bytes);
            } else if (surplusBytes <= 0) {
                return;
            } else if (unusedBytes.compareAndSet(unused, unused - surplusBytes)) {
                ownedBytes.addAndGet(-surplusBytes);
                tree.releaseBytes(surplusBytes);
            }
        }
    }

    private void addOwnedBytes(long bytes) {
        ownedBytes.addAndGet(bytes);
        unusedBytes.addAndGet(bytes);
    }

    private long getBlockBytes() {
        return maximumBytes / BLOCK_COUNT;
    }

    /** Runs {@code listener} once, on a new thread, when any pool next releases shared memory. */
    public void addReleaseListener(Runnable listener) {
        tree.addReleaseListener(listener);
    }

    /** Returns the size of the largest reservation that would succeed now. */
    public long getAvailableBytes(MemoryPriority priority) {
        long borrowableBytes = Math.min(maximumBytes - ownedBytes.get(), tree.getFreeBytes(priority));
        return Math.max(0, unusedBytes.get()) + Math.max(0, borrowableBytes);
    }

    long getMinimumBytes() {
        return minimumBytes;
    }

    public long getMaximumBytes() {
        return maximumBytes;
    }

    public synchronized long getReservedBytes() {
        return ownedBytes.get()
                - unusedBytes.get()
                + partitions.stream().mapToLong(MemoryPool::getReservedBytes).sum();
    }
}
