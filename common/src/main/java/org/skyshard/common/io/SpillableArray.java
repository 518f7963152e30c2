package org.skyshard.common.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** A growable array in the memory of a {@link SpillAllocator}. An index counts elements of the accessed type. For one thread. */
public final class SpillableArray implements AutoCloseable {
    private static final MemorySegment EMPTY = MemorySegment.ofArray(new byte[0]);
    private static final int MINIMUM_CAPACITY = 64;

    private final SpillAllocator allocator;
    private MemorySegment segment = EMPTY;
    private long byteCount;

    public SpillableArray(SpillAllocator allocator) {
        this.allocator = allocator;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the offset of the new bytes. */
    public long appendZeros(long length) {
        if (byteCount + length > segment.byteSize()) {
            MemorySegment larger =
                    allocator.allocateSegment(Math.max(byteCount + length, Math.max(MINIMUM_CAPACITY, 2 * byteCount)));
            MemorySegment.copy(segment, 0, larger, 0, byteCount);
            allocator.freeSegment(segment);
            segment = larger;
        }
        byteCount += length;
        return byteCount - length;
    }

    public void appendBytes(byte[] bytes, int offset, int length) {
        long target = appendZeros(length);
        MemorySegment.copy(bytes, offset, segment, JAVA_BYTE, target, length);
    }

    public void appendLong(long value) {
        long offset = appendZeros(Long.BYTES);
        segment.set(JAVA_LONG_UNALIGNED, offset, value);
    }

    public byte[] copyBytes(long startOffset, long endOffset) {
        return segment.asSlice(startOffset, endOffset - startOffset).toArray(JAVA_BYTE);
    }

    public long getLong(long index) {
        return segment.getAtIndex(JAVA_LONG_UNALIGNED, index);
    }

    public int getInt(long index) {
        return segment.getAtIndex(JAVA_INT_UNALIGNED, index);
    }

    public void setInt(long index, int value) {
        segment.setAtIndex(JAVA_INT_UNALIGNED, index, value);
    }

    /** Returns the memory to the allocator before that is closed. */
    @Override
    public void close() {
        allocator.freeSegment(segment);
        segment = EMPTY;
        byteCount = 0;
    }
}
