package org.skyshard.ingest.reader.page;

import java.nio.ByteBuffer;

/** Reads Parquet's hybrid of run lengths and bit packing, one value at a time. */
final class HybridReader {
    private static final int GROUP_SIZE = 8;

    private final ByteBuffer bytes;
    private final int bitWidth;
    private long remainingCount;
    private boolean isPacked;
    private long bits;
    private int bitCount;

    /** With a {@code bitWidth} of 0, every value is 0 and no byte is read. */
    HybridReader(ByteBuffer bytes, int bitWidth) {
        this.bytes = bytes;
        this.bitWidth = bitWidth;
    }

    /** Reads bit-packed values that have no header, which is the PLAIN encoding of Booleans. */
    static HybridReader createBooleanReader(ByteBuffer bytes) {
        HybridReader reader = new HybridReader(bytes, 1);
        reader.isPacked = true;
        reader.remainingCount = Long.MAX_VALUE;
        return reader;
    }

    int readValue() {
        if (bitWidth == 0) {
            return 0;
        }
        while (remainingCount == 0) {
            startRun();
        }
        remainingCount--;
        loadBits();
        int value = (int) (bits & (1L << bitWidth) - 1);
        if (isPacked) {
            bits >>>= bitWidth;
            bitCount -= bitWidth;
        }
        return value;
    }

    static long readVarint(ByteBuffer bytes) {
        long value = 0;
        int shift = 0;
        byte part;
        do {
            part = bytes.get();
            value |= (part & 0x7FL) << shift;
            shift += 7;
        } while (part < 0);
        return value;
    }

    private void startRun() {
        long header = readVarint(bytes);
        isPacked = (header & 1) == 1;
        remainingCount = (header >>> 1) * (isPacked ? GROUP_SIZE : 1);
        bits = 0;
        bitCount = 0;
        if (!isPacked) {
            loadBits();
        }
    }

    private void loadBits() {
        for (; bitCount < bitWidth; bitCount += Byte.SIZE) {
            bits |= Byte.toUnsignedLong(bytes.get()) << bitCount;
        }
    }
}
