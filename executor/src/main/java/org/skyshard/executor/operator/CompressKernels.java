package org.skyshard.executor.operator;

import java.lang.reflect.Array;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.GatherKernels;

/**
 * Copies the selected ones among the first {@code rowCount} elements of an array to the start of another, which needs
 * {@link ArrayLease#PADDING}. If many rows are selected, this reads the bitmap and needs no list of rows. The target
 * may be the source.
 */
public final class CompressKernels {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final int LANES = INTS.length();
    private static final int WIDE_LANES = LONGS.length();
    private static final boolean HAS_COMPRESS_INSTRUCTION = INTS.vectorBitSize() >= 512;

    /** For each mask of 32-bit lanes, and of 64-bit lanes, the permutation of 32-bit lanes that compresses a vector. */
    private static final int[] PERMUTATIONS = createPermutations(1);

    private static final int[] WIDE_PERMUTATIONS = createPermutations(2);

    private CompressKernels() {}

    /** Writes from {@code offset} on, and returns the end. Both arrays are int[], float[], long[] or double[]. */
    public static <T> int compressValues(T source, Selection selection, int rowCount, T target, int offset) {
        int end = offset + selection.getCount();
        SelectedRanges ranges = selection.findRanges();
        if (ranges != null) {
            ranges.copyValues(source, target, offset);
            return end;
        }
        long breakEvenRowCount = (long) getLaneCount(source) * selection.getCount();
        if (breakEvenRowCount <= rowCount && breakEvenRowCount <= (long) Long.SIZE * selection.countOccupiedWords()) {
            gatherValues(source, selection.getRows(), selection.getCount(), target, offset);
            return end;
        }
        long[] words = selection.getBitmap();
        int wordCount = Math.min(Bitmaps.getWordCount(rowCount), Array.getLength(source) >>> 6);
        int position = compressBlocks(source, words, RowSelection.getIdentity(wordCount), wordCount, target, offset);
        if (position < end) {
            // The source ends within the last word.
            int[] rows = new int[end - position];
            long bits = words[wordCount];
            for (int i = 0; i < rows.length; i++, bits &= bits - 1) {
                rows[i] = (wordCount << 6) + Long.numberOfTrailingZeros(bits);
            }
            gatherValues(source, rows, rows.length, target, position);
        }
        return end;
    }

    /** As {@link #compressValues}, where word i selects from the 64 elements of block {@code blocks[i]} of the source. */
    public static <T> int compressBlocks(T source, long[] words, int[] blocks, int wordCount, T target, int offset) {
        return switch (source) {
            case int[] values -> compressWords(values, words, blocks, wordCount, (int[]) target, offset);
            case float[] values -> compressWords(values, words, blocks, wordCount, (float[]) target, offset);
            case long[] values -> compressWords(values, words, blocks, wordCount, (long[]) target, offset);
            default -> compressWords((double[]) source, words, blocks, wordCount, (double[]) target, offset);
        };
    }

    /** Returns the number of the array's elements in one vector. */
    public static int getLaneCount(Object array) {
        return array instanceof int[] || array instanceof float[] ? LANES : WIDE_LANES;
    }

    /** As {@link #compressValues}, for a list of rows in any order. */
    public static <T> void gatherValues(T source, int[] rows, int count, T target, int offset) {
        switch (source) {
            case int[] values -> GatherKernels.gather(values, rows, 0, (int[]) target, offset, count);
            case float[] values -> GatherKernels.gather(values, rows, 0, (float[]) target, offset, count);
            case long[] values -> GatherKernels.gather(values, rows, 0, (long[]) target, offset, count);
            default -> GatherKernels.gather((double[]) source, rows, 0, (double[]) target, offset, count);
        }
    }

    private static int compressWords(
            int[] source, long[] words, int[] blocks, int wordCount, int[] target, int offset) {
        int position = offset;
        for (int word = 0; word < wordCount; word++) {
            long wordBits = words[word];
            if (wordBits == 0) {
                continue;
            }
            int start = blocks[word] << 6;
            for (int lane = 0; lane < Long.SIZE; lane += LANES) {
                int bits = (int) (wordBits >>> lane) & (1 << LANES) - 1;
                IntVector vector = IntVector.fromArray(INTS, source, start + lane);
                vector = HAS_COMPRESS_INSTRUCTION
                        ? vector.compress(VectorMask.fromLong(INTS, bits))
                        : IntVector.fromArray(INTS, PERMUTATIONS, bits * LANES).selectFrom(vector);
                vector.intoArray(target, position);
                position += Integer.bitCount(bits);
            }
        }
        return position;
    }

    private static int compressWords(
            float[] source, long[] words, int[] blocks, int wordCount, float[] target, int offset) {
        int position = offset;
        for (int word = 0; word < wordCount; word++) {
            long wordBits = words[word];
            if (wordBits == 0) {
                continue;
            }
            int start = blocks[word] << 6;
            for (int lane = 0; lane < Long.SIZE; lane += LANES) {
                int bits = (int) (wordBits >>> lane) & (1 << LANES) - 1;
                FloatVector vector = FloatVector.fromArray(FLOATS, source, start + lane);
                vector = HAS_COMPRESS_INSTRUCTION
                        ? vector.compress(VectorMask.fromLong(FLOATS, bits))
                        : IntVector.fromArray(INTS, PERMUTATIONS, bits * LANES)
                                .selectFrom(vector.reinterpretAsInts())
                                .reinterpretAsFloats();
                vector.intoArray(target, position);
                position += Integer.bitCount(bits);
            }
        }
        return position;
    }

    private static int compressWords(
            long[] source, long[] words, int[] blocks, int wordCount, long[] target, int offset) {
        int position = offset;
        for (int word = 0; word < wordCount; word++) {
            long wordBits = words[word];
            if (wordBits == 0) {
                continue;
            }
            int start = blocks[word] << 6;
            for (int lane = 0; lane < Long.SIZE; lane += WIDE_LANES) {
                int bits = (int) (wordBits >>> lane) & (1 << WIDE_LANES) - 1;
                LongVector vector = LongVector.fromArray(LONGS, source, start + lane);
                vector = HAS_COMPRESS_INSTRUCTION
                        ? vector.compress(VectorMask.fromLong(LONGS, bits))
                        : IntVector.fromArray(INTS, WIDE_PERMUTATIONS, bits * LANES)
                                .selectFrom(vector.reinterpretAsInts())
                                .reinterpretAsLongs();
                vector.intoArray(target, position);
                position += Integer.bitCount(bits);
            }
        }
        return position;
    }

    private static int compressWords(
            double[] source, long[] words, int[] blocks, int wordCount, double[] target, int offset) {
        int position = offset;
        for (int word = 0; word < wordCount; word++) {
            long wordBits = words[word];
            if (wordBits == 0) {
                continue;
            }
            int start = blocks[word] << 6;
            for (int lane = 0; lane < Long.SIZE; lane += WIDE_LANES) {
                int bits = (int) (wordBits >>> lane) & (1 << WIDE_LANES) - 1;
                DoubleVector vector = DoubleVector.fromArray(DOUBLES, source, start + lane);
                vector = HAS_COMPRESS_INSTRUCTION
                        ? vector.compress(VectorMask.fromLong(DOUBLES, bits))
                        : IntVector.fromArray(INTS, WIDE_PERMUTATIONS, bits * LANES)
                                .selectFrom(vector.reinterpretAsInts())
                                .reinterpretAsDoubles();
                vector.intoArray(target, position);
                position += Integer.bitCount(bits);
            }
        }
        return position;
    }

    private static int[] createPermutations(int intsPerElement) {
        int maskCount = HAS_COMPRESS_INSTRUCTION ? 0 : 1 << LANES / intsPerElement;
        int[] permutations = new int[maskCount * LANES];
        for (int mask = 0; mask < maskCount; mask++) {
            for (int lane = 0, index = mask * LANES; lane < LANES; lane++) {
                if ((mask >>> lane / intsPerElement & 1) != 0) {
                    permutations[index++] = lane;
                }
            }
        }
        return permutations;
    }
}
