package org.skyshard.executor.operator;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.Bitmaps;

/** SIMD loops that list the set bits of a bitmap. They store whole vectors, so the output needs one vector to spare. */
public final class RowIndexKernels {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    static final int LANE_COUNT = INTS.length();

    private static final int MINIMUM_ROW_COUNT = 256;
    private static final int MAXIMUM_ROWS_PER_SELECTED_ROW = 12;
    /** For each byte, the indexes of its set bits. Used where the processor has no compress instruction. */
    private static final int[] BIT_INDEXES = createBitIndexes();

    private RowIndexKernels() {}

    /** Returns true if these loops beat a scalar loop over the set bits, whose time is proportional to their count. */
    static boolean isFaster(int selectedCount, int rowCount) {
        return LANE_COUNT >= Byte.SIZE
                && rowCount >= MINIMUM_ROW_COUNT
                && (long) MAXIMUM_ROWS_PER_SELECTED_ROW * selectedCount > rowCount;
    }

    /** Writes the indexes from {@code offset} on, and returns their end. */
    public static int convertBitmap(long[] words, int rowCount, int[] output, int offset) {
        return LANE_COUNT == Byte.SIZE
                ? convertByTable(words, rowCount, output, offset)
                : convertByCompression(words, rowCount, output, offset);
    }

    private static int convertByTable(long[] words, int rowCount, int[] output, int offset) {
        int position = offset;
        IntVector firstRows = IntVector.zero(INTS);
        for (int word = 0; word < Bitmaps.getWordCount(rowCount); word++) {
            long wordBits = words[word];
            for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
                int bits = (int) (wordBits >>> shift) & 0xFF;
                IntVector.fromArray(INTS, BIT_INDEXES, bits * Byte.SIZE)
                        .add(firstRows)
                        .intoArray(output, position);
                position += Integer.bitCount(bits);
                firstRows = firstRows.add(Byte.SIZE);
            }
        }
        return position;
    }

    private static int convertByCompression(long[] words, int rowCount, int[] output, int offset) {
        int position = offset;
        IntVector laneIndexes = IntVector.zero(INTS).addIndex(1);
        for (int start = 0; start < rowCount; start += Long.SIZE) {
            long word = words[start >>> 6];
            for (int lane = 0; lane < Long.SIZE; lane += LANE_COUNT) {
                long bits = word >>> lane & -1L >>> -LANE_COUNT;
                laneIndexes
                        .add(start + lane)
                        .compress(VectorMask.fromLong(INTS, bits))
                        .intoArray(output, position);
                position += Long.bitCount(bits);
            }
        }
        return position;
    }

    private static int[] createBitIndexes() {
        int[] indexes = new int[Byte.SIZE << Byte.SIZE];
        for (int value = 0; value < 1 << Byte.SIZE; value++) {
            int position = value * Byte.SIZE;
            for (int bits = value; bits != 0; bits &= bits - 1) {
                indexes[position++] = Integer.numberOfTrailingZeros(bits);
            }
        }
        return indexes;
    }
}
