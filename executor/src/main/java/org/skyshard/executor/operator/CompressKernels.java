package org.skyshard.executor.operator;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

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

    public static void compressValues(int[] source, Selection selection, int rowCount, int[] target) {
        if (!isFasterThanGather(selection, rowCount, LANES)) {
            int[] rows = selection.getRows();
            for (int i = 0, count = selection.getCount(); i < count; i++) {
                target[i] = source[rows[i]];
            }
            return;
        }
        long[] words = selection.getBitmap();
        int position = 0;
        for (int start = 0; start < (rowCount & -Long.SIZE); start += Long.SIZE) {
            long word = words[start >>> 6];
            if (word == 0) {
                continue;
            }
            for (int lane = 0; lane < Long.SIZE; lane += LANES) {
                int bits = (int) (word >>> lane) & (1 << LANES) - 1;
                IntVector vector = IntVector.fromArray(INTS, source, start + lane);
                vector = HAS_COMPRESS_INSTRUCTION
                        ? vector.compress(VectorMask.fromLong(INTS, bits))
                        : IntVector.fromArray(INTS, PERMUTATIONS, bits * LANES).selectFrom(vector);
                vector.intoArray(target, position);
                position += Integer.bitCount(bits);
            }
        }
        for (int row = rowCount & -Long.SIZE; row < rowCount; row++) {
            target[position] = source[row];
            position += (int) (words[row >>> 6] >>> row) & 1;
        }
    }

    public static void compressValues(float[] source, Selection selection, int rowCount, float[] target) {
        if (!isFasterThanGather(selection, rowCount, LANES)) {
            int[] rows = selection.getRows();
            for (int i = 0, count = selection.getCount(); i < count; i++) {
                target[i] = source[rows[i]];
            }
            return;
        }
        long[] words = selection.getBitmap();
        int position = 0;
        for (int start = 0; start < (rowCount & -Long.SIZE); start += Long.SIZE) {
            long word = words[start >>> 6];
            if (word == 0) {
                continue;
            }
            for (int lane = 0; lane < Long.SIZE; lane += LANES) {
                int bits = (int) (word >>> lane) & (1 << LANES) - 1;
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
        for (int row = rowCount & -Long.SIZE; row < rowCount; row++) {
            target[position] = source[row];
            position += (int) (words[row >>> 6] >>> row) & 1;
        }
    }

    public static void compressValues(long[] source, Selection selection, int rowCount, long[] target) {
        if (!isFasterThanGather(selection, rowCount, WIDE_LANES)) {
            int[] rows = selection.getRows();
            for (int i = 0, count = selection.getCount(); i < count; i++) {
                target[i] = source[rows[i]];
            }
            return;
        }
        long[] words = selection.getBitmap();
        int position = 0;
        for (int start = 0; start < (rowCount & -Long.SIZE); start += Long.SIZE) {
            long word = words[start >>> 6];
            if (word == 0) {
                continue;
            }
            for (int lane = 0; lane < Long.SIZE; lane += WIDE_LANES) {
                int bits = (int) (word >>> lane) & (1 << WIDE_LANES) - 1;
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
        for (int row = rowCount & -Long.SIZE; row < rowCount; row++) {
            target[position] = source[row];
            position += (int) (words[row >>> 6] >>> row) & 1;
        }
    }

    public static void compressValues(double[] source, Selection selection, int rowCount, double[] target) {
        if (!isFasterThanGather(selection, rowCount, WIDE_LANES)) {
            int[] rows = selection.getRows();
            for (int i = 0, count = selection.getCount(); i < count; i++) {
                target[i] = source[rows[i]];
            }
            return;
        }
        long[] words = selection.getBitmap();
        int position = 0;
        for (int start = 0; start < (rowCount & -Long.SIZE); start += Long.SIZE) {
            long word = words[start >>> 6];
            if (word == 0) {
                continue;
            }
            for (int lane = 0; lane < Long.SIZE; lane += WIDE_LANES) {
                int bits = (int) (word >>> lane) & (1 << WIDE_LANES) - 1;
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
        for (int row = rowCount & -Long.SIZE; row < rowCount; row++) {
            target[position] = source[row];
            position += (int) (words[row >>> 6] >>> row) & 1;
        }
    }

    private static boolean isFasterThanGather(Selection selection, int rowCount, int laneCount) {
        return (long) laneCount * selection.getCount() > rowCount;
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
