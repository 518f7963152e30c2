package org.skyshard.storage.parquet.encoding;

/** Reads the variable-length integers of a page. */
public final class ByteCursor {
    private final byte[] bytes;
    private int position;

    public ByteCursor(byte[] bytes, int position) {
        this.bytes = bytes;
        this.position = position;
    }

    /** Advances by {@code length} bytes and returns the previous position. */
    int skip(int length) {
        position += length;
        return position - length;
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    long readZigzag() {
        long value = readVarint();
        return value >>> 1 ^ -(value & 1);
    }
}
