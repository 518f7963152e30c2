package org.skyshard.storage.parquet.encoding;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** A growable buffer with Parquet's primitive encodings, for one thread. */
public final class ByteSink extends ByteArrayOutputStream {
    /** The widest value that one unaligned 64-bit access holds at any bit offset. */
    static final int MAX_BIT_WIDTH = 56;

    public byte[] getArray() {
        return buf;
    }

    /** Appends {@code length} undefined bytes and returns their offset in {@link #getArray}, which may change. */
    public int allocate(int length) {
        int required = Math.addExact(count, length + LittleEndian.PADDING);
        if (required > buf.length) {
            buf = Arrays.copyOf(buf, Math.max(required, buf.length + (buf.length >> 1)));
        }
        count += length;
        return count - length;
    }

    public void truncate(int length) {
        count = length;
    }

    /** Overwrites {@code length} bytes with the low bytes of {@code value}. */
    void setBytes(int offset, int value, int length) {
        for (int index = 0; index < length; index++) {
            buf[offset + index] = (byte) (value >>> index * Byte.SIZE);
        }
    }

    public void writeByte(int value) {
        int offset = allocate(1);
        buf[offset] = (byte) value;
    }

    public void writeInt(int value) {
        int offset = allocate(Integer.BYTES);
        LittleEndian.putInt(buf, offset, value);
    }

    public void writeLong(long value) {
        int offset = allocate(Long.BYTES);
        LittleEndian.putLong(buf, offset, value);
    }

    public void writeVarint(long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            writeByte((int) remaining | 0x80);
            remaining >>>= 7;
        }
        writeByte((int) remaining);
    }

    void writeZigzag(long value) {
        writeVarint(value << 1 ^ value >> 63);
    }

    /** Packs {@code values[from, to)}, least significant bit first, and zeros up to {@code paddedCount} values. */
    public void writePacked(long[] values, int from, int to, int paddedCount, int bitWidth) {
        int position = allocate((paddedCount * bitWidth + 7) / 8);
        byte[] bytes = buf;
        long pending = 0;
        int pendingBitCount = 0;
        for (int index = from; index < to; index++) {
            pending |= values[index] << pendingBitCount;
            pendingBitCount += bitWidth;
            LittleEndian.putLong(bytes, position, pending);
            position += pendingBitCount >>> 3;
            pending >>>= pendingBitCount & ~7;
            pendingBitCount &= 7;
        }
        Arrays.fill(bytes, Math.min(count, position + Integer.signum(pendingBitCount)), count, (byte) 0);
    }
}
