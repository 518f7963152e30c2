package org.skyshard.common.io;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** A growable array in the memory of a {@link SpillAllocator}. An index counts elements of the accessed type. For one thread. */
public final class SpillableArray implements AutoCloseable {
    private static final SpillSegment EMPTY = new SpillSegment(0);
    private static final int MINIMUM_CAPACITY = 64;

    private final SpillAllocator allocator;
    private SpillSegment segment = EMPTY;
    private long byteCount;

    public SpillableArray(SpillAllocator allocator) {
        this.allocator = allocator;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the offset of the new bytes. */
    public long appendZeros(long length) {
        if (byteCount + length > segment.getByteCount()) {
            SpillSegment larger =
                    allocator.allocateSegment(Math.max(byteCount + length, Math.max(MINIMUM_CAPACITY, 2 * byteCount)));
            SpillSegment.copyBytes(segment, larger, byteCount);
            allocator.freeSegment(segment);
            segment = larger;
        }
        byteCount += length;
        return byteCount - length;
    }

    public void appendBytes(byte[] bytes, int offset, int length) {
        long startOffset = appendZeros(length);
        for (int index = 0, count; index < length; index += count) {
            count = countBlockBytes(startOffset + index, length - index);
            MemorySegment.copy(
                    bytes,
                    offset + index,
                    segment.getBuffer(),
                    JAVA_BYTE,
                    segment.loadOffset(startOffset + index, true),
                    count);
        }
    }

    public void appendLong(long value) {
        checkState(byteCount % Long.BYTES == 0, "byteCount=%s is not a multiple of 8", byteCount);
        long offset = appendZeros(Long.BYTES);
        segment.getBuffer().set(JAVA_LONG_UNALIGNED, segment.loadOffset(offset, true), value);
    }

    public byte[] copyBytes(long startOffset, long endOffset) {
        byte[] bytes = new byte[Math.toIntExact(endOffset - startOffset)];
        for (int index = 0, count; index < bytes.length; index += count) {
            count = countBlockBytes(startOffset + index, bytes.length - index);
            MemorySegment.copy(
                    segment.getBuffer(),
                    JAVA_BYTE,
                    segment.loadOffset(startOffset + index, false),
                    bytes,
                    index,
                    count);
        }
        return bytes;
    }

    public long getLong(long index) {
        return segment.getBuffer().get(JAVA_LONG_UNALIGNED, segment.loadOffset(index * Long.BYTES, false));
    }

    public int getInt(long index) {
        return segment.getBuffer().get(JAVA_INT_UNALIGNED, segment.loadOffset(index * Integer.BYTES, false));
    }

    public void setInt(long index, int value) {
        segment.getBuffer().set(JAVA_INT_UNALIGNED, segment.loadOffset(index * Integer.BYTES, true), value);
    }

    /** Returns how many of the {@code length} bytes at {@code offset} are in the first block. */
    private static int countBlockBytes(long offset, int length) {
        return (int) Math.min(length, SpillSegment.BLOCK_BYTES - offset % SpillSegment.BLOCK_BYTES);
    }

    /** Returns the memory to the allocator before that is closed. */
    @Override
    public void close() {
        allocator.freeSegment(segment);
        segment = EMPTY;
        byteCount = 0;
    }
}
