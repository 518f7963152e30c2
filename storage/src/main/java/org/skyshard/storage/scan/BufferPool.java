package org.skyshard.storage.scan;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** Allocates native read buffers, aligned for direct I/O, from slabs. Its callers bound the bytes in use. Thread-safe. */
final class BufferPool {
    static final int ALIGNMENT = 4096;

    private static final long SLAB_BYTES = 8 << 20;

    private record Slab(Arena arena, MemorySegment memory, RangeSet<Long> freeRanges) {}

    private final List<Slab> slabs = new ArrayList<>();
    private int recentSlabCount;

    /** @param byteCount a multiple of the alignment, and at most 8 MiB */
    @SuppressWarnings("MustBeClosedChecker")
    synchronized MemorySegment acquireBuffer(long byteCount) {
        for (int index = 0; ; index++) {
            if (index == slabs.size()) {
                Arena arena = Arena.ofShared();
                slabs.add(new Slab(
                        arena,
                        arena.allocate(SLAB_BYTES, ALIGNMENT),
                        TreeRangeSet.create(List.of(Range.closedOpen(0L, SLAB_BYTES)))));
            }
            Slab slab = slabs.get(index);
            for (Range<Long> range : slab.freeRanges.asRanges()) {
                long offset = range.lowerEndpoint();
                if (range.upperEndpoint() - offset >= byteCount) {
                    slab.freeRanges.remove(Range.closedOpen(offset, offset + byteCount));
                    recentSlabCount = Math.max(recentSlabCount, index + 1);
                    return slab.memory.asSlice(offset, byteCount);
                }
            }
        }
    }

    synchronized void releaseBuffer(MemorySegment buffer) {
        for (Slab slab : slabs) {
            long offset = buffer.address() - slab.memory.address();
            if (offset >= 0 && offset < SLAB_BYTES) {
                slab.freeRanges.add(Range.closedOpen(offset, offset + buffer.byteSize()));
                return;
            }
        }
    }

    synchronized long getAllocatedBytes() {
        return slabs.size() * SLAB_BYTES;
    }

    /** Frees the slabs that no buffer has come from since the previous call. */
    synchronized void freeIdleSlabs() {
        while (slabs.size() > recentSlabCount
                && slabs.getLast().freeRanges.encloses(Range.closedOpen(0L, SLAB_BYTES))) {
            slabs.removeLast().arena.close();
        }
        recentSlabCount = 0;
    }
}
