package org.skyshard.executor.aggregate.state;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;

/** Builds a BINARY column of serialized aggregate states. Their layout belongs to the plan format and its version. */
public final class StateWriter {
    private ByteBuffer buffer = allocateBuffer(64);
    private int[] offsets = new int[8];
    private int stateCount;

    public void writeByte(int value) {
        reserveBytes(1).put((byte) value);
    }

    /** Writes a non-negative number in groups of seven bits, the least significant first. */
    public void writeCount(long value) {
        ByteBuffer output = reserveBytes(10);
        long remaining = value;
        for (; remaining >= 0x80; remaining >>>= 7) {
            output.put((byte) (remaining | 0x80));
        }
        output.put((byte) remaining);
    }

    public void writeLong(long value) {
        reserveBytes(Long.BYTES).putLong(value);
    }

    public void writeBytes(byte[] bytes) {
        writeCount(bytes.length);
        reserveBytes(bytes.length).put(bytes);
    }

    /** Returns the buffer, with room for {@code byteCount} more bytes. */
    public ByteBuffer reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            int required = Math.addExact(buffer.position(), byteCount);
            buffer = allocateBuffer(Math.max(required, required + required / 2)).put(buffer.flip());
        }
        return buffer;
    }

    public void finishState() {
        if (++stateCount == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * stateCount);
        }
        offsets[stateCount] = buffer.position();
    }

    public int getByteCount() {
        return buffer.position();
    }

    @SuppressWarnings("ByteBufferBackingArray")
    public // The buffer starts at index 0 of its array.
    BytesColumn buildColumn() {
        int[] codes = new int[stateCount];
        Arrays.setAll(codes, code -> code);
        return new BytesColumn(codes, new BytesDictionary(buffer.array(), offsets, stateCount));
    }

    private static ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }
}
