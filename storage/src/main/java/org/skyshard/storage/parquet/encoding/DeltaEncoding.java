package org.skyshard.storage.parquet.encoding;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** Parquet's DELTA_BINARY_PACKED encoding for 64-bit integers. Differences wrap around, as the format specifies. */
public final class DeltaEncoding {
    private static final int MINIBLOCK_SIZE = 32;
    private static final int MINIBLOCK_COUNT = 4;
    private static final int BLOCK_SIZE = MINIBLOCK_SIZE * MINIBLOCK_COUNT;
    /** Above this size the slower decoding costs more than the bytes saved. */
    private static final int MAX_BYTES_PER_VALUE = 5;

    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private static final LongVector LANE_NUMBERS =
            LongVector.broadcast(LONGS, 1).addIndex(1);

    private DeltaEncoding() {}

    /** Returns false, and writes nothing, if PLAIN is the better encoding for these values. */
    public static boolean tryEncode(long[] values, int from, int to, ByteSink output) {
        int start = output.size();
        if (from < to
                && encode(values, from, to, output)
                && output.size() - start <= (to - from) * MAX_BYTES_PER_VALUE) {
            return true;
        }
        output.truncate(start);
        return false;
    }

    private static boolean encode(long[] values, int from, int to, ByteSink output) {
        output.writeVarint(BLOCK_SIZE);
        output.writeVarint(MINIBLOCK_COUNT);
        output.writeVarint(to - from);
        output.writeZigzag(values[from]);
        long[] deltas = new long[BLOCK_SIZE];
        for (int blockStart = from + 1; blockStart < to; blockStart += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, to - blockStart);
            long minimum = Long.MAX_VALUE;
            for (int index = 0; index < count; index++) {
                deltas[index] = values[blockStart + index] - values[blockStart + index - 1];
                minimum = Math.min(minimum, deltas[index]);
            }
            output.writeZigzag(minimum);
            int widthOffset = output.size();
            output.writeInt(0);
            for (int first = 0; first < count; first += MINIBLOCK_SIZE) {
                int end = Math.min(count, first + MINIBLOCK_SIZE);
                long union = 0;
                for (int index = first; index < end; index++) {
                    deltas[index] -= minimum;
                    union |= deltas[index];
                }
                int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(union);
                if (bitWidth > ByteSink.MAX_BIT_WIDTH) {
                    return false;
                }
                output.getArray()[widthOffset++] = (byte) bitWidth;
                output.writePacked(deltas, first, end, MINIBLOCK_SIZE, bitWidth);
            }
        }
        return true;
    }

    /** Stores the page's values from {@code start} on. {@code target} needs 32 spare elements. */
    public static void decode(byte[] page, int offset, long[] target, int start) {
        ByteCursor cursor = new ByteCursor(page, offset);
        cursor.readVarint();
        cursor.readVarint();
        int end = start + (int) cursor.readVarint();
        long value = cursor.readZigzag();
        target[start] = value;
        for (int blockStart = start + 1; blockStart < end; blockStart += BLOCK_SIZE) {
            long minimum = cursor.readZigzag();
            int widthOffset = cursor.skip(MINIBLOCK_COUNT);
            int blockEnd = Math.min(end, blockStart + BLOCK_SIZE);
            for (int first = blockStart; first < blockEnd; first += MINIBLOCK_SIZE) {
                int bitWidth = page[widthOffset++];
                int source = cursor.skip(bitWidth * MINIBLOCK_SIZE / Byte.SIZE);
                value = bitWidth == 0
                        ? fillProgression(value, minimum, target, first)
                        : decodeMiniblock(page, source, bitWidth, value, minimum, target, first);
            }
        }
    }

    /** Returns the last value. */
    private static long decodeMiniblock(
            byte[] page, int offset, int bitWidth, long previous, long minimum, long[] target, int first) {
        long mask = (1L << bitWidth) - 1;
        long value = previous;
        for (int index = 0, bit = 0; index < MINIBLOCK_SIZE; index += 2, bit += 2 * bitWidth) {
            long bits = readBits(page, offset, bit);
            long nextBits =
                    2 * bitWidth <= ByteSink.MAX_BIT_WIDTH ? bits >>> bitWidth : readBits(page, offset, bit + bitWidth);
            value += minimum + (bits & mask);
            target[first + index] = value;
            value += minimum + (nextBits & mask);
            target[first + index + 1] = value;
        }
        return value;
    }

    private static long readBits(byte[] page, int offset, int bit) {
        return LittleEndian.getLong(page, offset + (bit >>> 3)) >>> (bit & 7);
    }

    /** Writes the miniblock that follows {@code previous} with a constant difference, and returns its last value. */
    private static long fillProgression(long previous, long difference, long[] target, int first) {
        LongVector values = LANE_NUMBERS.mul(difference).add(previous);
        for (int index = 0; index < MINIBLOCK_SIZE; index += LONGS.length()) {
            values.add(index * difference).intoArray(target, first + index);
        }
        return previous + MINIBLOCK_SIZE * difference;
    }
}
