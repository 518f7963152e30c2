package org.skyshard.executor.aggregate.state;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.skyshard.common.vector.BytesColumn;

/** Reads the states that a {@link StateWriter} wrote. */
public final class StateReader {
    private final BytesColumn column;
    private final ByteBuffer buffer;

    public StateReader(BytesColumn column) {
        this.column = column;
        buffer = ByteBuffer.wrap(column.dictionary().data()).order(ByteOrder.LITTLE_ENDIAN);
    }

    public void seekRow(int row) {
        buffer.position(column.dictionary().offsets()[column.codes()[row]]);
    }

    public int readByte() {
        return buffer.get();
    }

    public long readCount() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte group = buffer.get();
            value |= (group & 0x7FL) << shift;
            if (group >= 0) {
                return value;
            }
        }
    }

    public int readInt() {
        return buffer.getInt();
    }

    public long readLong() {
        return buffer.getLong();
    }

    /** Returns a view of the next bytes, and skips them. */
    public ByteBuffer sliceBytes(int byteCount) {
        ByteBuffer slice = buffer.slice(buffer.position(), byteCount).order(ByteOrder.LITTLE_ENDIAN);
        buffer.position(buffer.position() + byteCount);
        return slice;
    }

    public byte[] readBytes() {
        byte[] bytes = new byte[(int) readCount()];
        buffer.get(bytes);
        return bytes;
    }
}
