package org.skyshard.ingest.reader.page;

import java.nio.ByteBuffer;
import java.util.Objects;

/** Reads Parquet's DELTA_BINARY_PACKED, one value at a time. A 32-bit value is the lower half of the result. */
final class DeltaReader {
    private final ByteBuffer bytes;
    private final int miniblockCount;
    private final int miniblockSize;
    private final long valueCount;
    private long readCount;
    private long value;
    private long minimumDelta;
    private int bitWidthsOffset;
    private int bitWidth;

    /** The position of the next delta in {@link #bytes}, in bits. */
    private long bitOffset;

    /** Does not change the position of {@code page}. */
    DeltaReader(ByteBuffer page) {
        bytes = page.slice();
        int blockSize = Math.toIntExact(HybridReader.readVarint(bytes));
        miniblockCount = Math.toIntExact(HybridReader.readVarint(bytes));
        miniblockSize = blockSize / miniblockCount;
        valueCount = HybridReader.readVarint(bytes);
        value = readZigzag();
        bitOffset = (long) Byte.SIZE * bytes.position();
    }

    /** Moves the position of {@code page} past its sequence of deltas, and returns a reader of them. */
    static DeltaReader takeSequence(ByteBuffer page) {
        DeltaReader reader = new DeltaReader(page);
        DeltaReader skipper = new DeltaReader(page);
        while (skipper.readCount < skipper.valueCount) {
            var _ = skipper.readValue();
        }
        // The last miniblock is padded.
        long paddingCount = skipper.valueCount == 0 ? 0 : Math.floorMod(1 - skipper.valueCount, skipper.miniblockSize);
        page.position(
                page.position() + Math.toIntExact((skipper.bitOffset + paddingCount * skipper.bitWidth) / Byte.SIZE));
        return reader;
    }

    long readValue() {
        long deltaIndex = Objects.checkIndex(readCount++, valueCount) - 1;
        if (deltaIndex < 0) {
            return value;
        }
        if (deltaIndex % miniblockSize == 0) {
            startMiniblock((int) (deltaIndex / miniblockSize % miniblockCount));
        }
        long delta = 0;
        for (int bitCount = 0; bitCount < bitWidth; ) {
            int shift = (int) (bitOffset % Byte.SIZE);
            int length = Math.min(Byte.SIZE - shift, bitWidth - bitCount);
            long part = Byte.toUnsignedInt(bytes.get((int) (bitOffset / Byte.SIZE))) >>> shift & (1L << length) - 1;
            delta |= part << bitCount;
            bitCount += length;
            bitOffset += length;
        }
        value += minimumDelta + delta;
        return value;
    }

    private void startMiniblock(int index) {
        if (index == 0) {
            bytes.position((int) (bitOffset / Byte.SIZE));
            minimumDelta = readZigzag();
            bitWidthsOffset = bytes.position();
            bitOffset = Byte.SIZE * ((long) bitWidthsOffset + miniblockCount);
        }
        bitWidth = Objects.checkIndex(bytes.get(bitWidthsOffset + index), Long.SIZE + 1);
    }

    private long readZigzag() {
        long encoded = HybridReader.readVarint(bytes);
        return encoded >>> 1 ^ -(encoded & 1);
    }
}
