package org.skyshard.storage.scan;

import com.google.common.primitives.Longs;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.SortedMap;

/** Disjoint ranges of one file that are in memory. Immutable. */
final class LoadedRanges {
    private final long[] offsets;
    private final MemorySegment[] ranges;

    LoadedRanges(SortedMap<Long, MemorySegment> rangesByOffset) {
        offsets = Longs.toArray(rangesByOffset.keySet());
        ranges = rangesByOffset.values().toArray(MemorySegment[]::new);
    }

    /** Copies bytes of the file to the start of {@code target}. Returns false if some of them are not loaded. */
    boolean copyBytes(long offset, int length, byte[] target) {
        int index = findRange(offset);
        for (int copiedCount = 0; copiedCount < length; index++) {
            if (index < 0 || index == offsets.length) {
                return false;
            }
            long position = offset + copiedCount - offsets[index];
            long count = Math.min(length - copiedCount, ranges[index].byteSize() - position);
            if (position < 0 || count <= 0) {
                return false;
            }
            MemorySegment.copy(ranges[index], ValueLayout.JAVA_BYTE, position, target, copiedCount, (int) count);
            copiedCount += (int) count;
        }
        return true;
    }

    boolean containsBytes(long offset, long length) {
        long end = offset;
        for (int index = Math.max(0, findRange(offset));
                end < offset + length && index < offsets.length && offsets[index] <= end;
                index++) {
            end = Math.max(end, offsets[index] + ranges[index].byteSize());
        }
        return end >= offset + length;
    }

    /** Returns the index of the last range that starts at or before the offset, or -1. */
    private int findRange(long offset) {
        int index = Arrays.binarySearch(offsets, offset);
        return index >= 0 ? index : -index - 2;
    }
}
