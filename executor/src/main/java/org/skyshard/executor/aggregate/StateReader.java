package org.skyshard.executor.aggregate;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.skyshard.common.vector.BytesColumn;

/** Reads the states that a {@link StateWriter} wrote. */
final class StateReader {
    private final BytesColumn column;
    private final ByteBuffer buffer;

    StateReader(BytesColumn column) {
        this.column = column;
        buffer = ByteBuffer.wrap(column.dictionary().data()).order(ByteOrder.LITTLE_ENDIAN);
    }

    void seekRow(int row) {
        buffer.position(column.dictionary().offsets()[column.codes()[row]]);
    }

    int readByte() {
        return buffer.get();
    }

    long readCount() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte group = buffer.get();
            value |= (group & 0x7FL) << shift;
            if (group >= 0) {
                return value;
            }
        }
    }

    int readInt() {
        return buffer.getInt();
    }

    long readLong() {
        return buffer.getLong();
    }

    /** Returns a view of the next bytes, and skips them. */
    ByteBuffer sliceBytes(int byteCount) {
        ByteBuffer slice = buffer.slice(buffer.position(), byteCount).order(ByteOrder.LITTLE_ENDIAN);
        buffer.position(buffer.position() + byteCount);
        return slice;
    }

    byte[] readBytes() {
        byte[] bytes = new byte[(int) readCount()];
        buffer.get(bytes);
        return bytes;
    }
}
