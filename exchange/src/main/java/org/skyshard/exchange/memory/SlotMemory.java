package org.skyshard.exchange.memory;

/** The memory of an admission queue's used slots. The queue's lock guards it. */
public final class SlotMemory {
    private final MemoryPool pool;
    private final long slotBytes;
    private final int slotCount;
    private long reservedBytes;

    public SlotMemory(MemoryPool pool, long slotBytes) {
        this.pool = pool;
        this.slotBytes = slotBytes;
        slotCount = Math.clamp(pool.getMaximumBytes() / slotBytes, 1, Integer.MAX_VALUE / 4);
    }

    public int getSlotCount() {
        return slotCount;
    }

    /** Grows to {@code usedSlotCount}, or returns false and runs {@code retry} once shared memory has been released. */
    public boolean tryGrowTo(long usedSlotCount, MemoryPriority priority, Runnable retry) {
        long addedBytes = computeBytes(usedSlotCount) - reservedBytes;
        if (reservedBytes == 0) {
            // The holders of the shared memory may be waiting for this queue, so it always runs one request.
            pool.forceReserve(addedBytes);
        } else if (!pool.tryReserve(addedBytes, priority)) {
            pool.addReleaseListener(retry);
            // A release may have preceded the listener.
            if (!pool.tryReserve(addedBytes, priority)) {
                return false;
            }
        }
        reservedBytes += addedBytes;
        return true;
    }

    public void shrinkTo(int usedSlotCount) {
        long releasedBytes = reservedBytes - computeBytes(usedSlotCount);
        if (releasedBytes > 0) {
            reservedBytes -= releasedBytes;
            pool.releaseBytes(releasedBytes);
        }
    }

    /** A request for more than all slots runs alone, and reserves the pool's maximum. */
    private long computeBytes(long usedSlotCount) {
        return Math.min(usedSlotCount, slotCount) * slotBytes;
    }
}
