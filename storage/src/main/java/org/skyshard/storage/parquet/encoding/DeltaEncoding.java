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

    /** Writes the values to the start of {@code target} in PLAIN form. */
    public static void decode(byte[] page, int offset, byte[] target) {
        ByteCursor cursor = new ByteCursor(page, offset);
        cursor.readVarint();
        cursor.readVarint();
        int count = (int) cursor.readVarint();
        long value = cursor.readZigzag();
        LittleEndian.putLong(target, 0, value);
        for (int blockStart = 1; blockStart < count; blockStart += BLOCK_SIZE) {
            long minimum = cursor.readZigzag();
            int widthOffset = cursor.skip(MINIBLOCK_COUNT);
            int blockEnd = Math.min(count, blockStart + BLOCK_SIZE);
            for (int first = blockStart; first < blockEnd; first += MINIBLOCK_SIZE) {
                int bitWidth = page[widthOffset++];
                int source = cursor.skip(bitWidth * MINIBLOCK_SIZE / 8);
                long mask = (1L << bitWidth) - 1;
                int end = Math.min(blockEnd, first + MINIBLOCK_SIZE);
                if (bitWidth == 0 && end - first == MINIBLOCK_SIZE) {
                    fillProgression(value, minimum, target, first * Long.BYTES);
                    value += MINIBLOCK_SIZE * minimum;
                    continue;
                }
                for (int index = first, bit = 0; index < end; index++, bit += bitWidth) {
                    value += minimum + (LittleEndian.getLong(page, source + (bit >>> 3)) >>> (bit & 7) & mask);
                    LittleEndian.putLong(target, index * Long.BYTES, value);
                }
            }
        }
    }

    /** Writes the miniblock that follows {@code value} with a constant difference. */
    private static void fillProgression(long value, long difference, byte[] target, int offset) {
        LongVector values =
                LongVector.zero(LONGS).addIndex(1).add(1).mul(difference).add(value);
        for (int index = 0; index < MINIBLOCK_SIZE; index += LONGS.length()) {
            values.add(index * difference).reinterpretAsBytes().intoArray(target, offset + index * Long.BYTES);
        }
    }
}
