package org.skyshard.executor.loop;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The input of a {@link VectorLoop}: the vectors of a batch that have a selected row, and possibly some others. A block is the vector's first row, shifted by
 * {@link #ROW_SHIFT}, plus a bit for each selected lane.
 */
public final class VectorBlocks {
    /** The preferred species, up to the eight lanes for which a block has bits. */
    static final VectorSpecies<Double> DOUBLES =
            DoubleVector.SPECIES_PREFERRED.length() > 8 ? DoubleVector.SPECIES_512 : DoubleVector.SPECIES_PREFERRED;

    public static final int LANE_COUNT = DOUBLES.length();

    static final Class<?> MASK_CLASS = DOUBLES.maskType();
    static final Class<?> VECTOR_CLASS = DOUBLES.vectorType();

    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_64.withShape(getNarrowShape());
    static final VectorSpecies<Integer> INTS = IntVector.SPECIES_64.withShape(getNarrowShape());
    static final boolean HAS_MASK_REGISTERS = LANE_COUNT == 8;
    public static final int LANE_PERIOD = 4;
    static final double[] LANE_INDEXES = IntStream.range(0, LANE_COUNT)
            .mapToDouble(lane -> lane % LANE_PERIOD)
            .toArray();
    static final int ROW_SHIFT = 8;
    static final int ALL_LANES = (1 << LANE_COUNT) - 1;

    /** For each combination of bits, a vector with 1 in their lanes. Without mask registers, it gives a mask faster than the bits do. */
    static final double[] LANE_FLAGS = IntStream.range(0, (ALL_LANES + 1) * LANE_COUNT)
            .mapToDouble(index -> index / LANE_COUNT >>> index % LANE_COUNT & 1)
            .toArray();

    static final VectorSpecies<Long> LONGS = DOUBLES.withLanes(long.class);
    private static final int MINIMUM_DENSE_ROW_COUNT = 32;
    private static final long[] FIRST_ROWS =
            LongStream.range(0, LANE_COUNT).map(lane -> lane * LANE_COUNT).toArray();

    private final long[] blocks;
    private int count;

    /** The list has room for the blocks of {@code rowCount} consecutive rows. */
    public VectorBlocks(int rowCount) {
        blocks = new long[(rowCount + 2 * Long.SIZE) / LANE_COUNT + LANE_COUNT];
    }

    public long[] getBlocks() {
        return blocks;
    }

    public int getCount() {
        return count;
    }

    /** Lists the blocks of the bitmap's rows in {@code [firstRow, endRow)}, which is not empty, and returns the number of those rows. */
    public int listRows(long[] bitmap, int firstRow, int endRow) {
        LongVector firstRows = LongVector.fromArray(LONGS, FIRST_ROWS, 0);
        LongVector shiftedRows = firstRows.lanewise(VectorOperators.LSHL, ROW_SHIFT);
        int lastWord = endRow - 1 >>> 6;
        int blockCount = 0;
        int rowCount = 0;
        long range = -1L << firstRow;
        for (int word = firstRow >>> 6; word <= lastWord; word++, range = -1) {
            long bits = bitmap[word] & range & (word == lastWord ? -1L >>> -endRow : -1);
            if (bits == 0) {
                continue;
            }
            rowCount += Long.bitCount(bits);
            for (int shift = 0; shift < Long.SIZE; shift += LANE_COUNT * LANE_COUNT) {
                LongVector lanes = LongVector.broadcast(LONGS, bits >>> shift)
                        .lanewise(VectorOperators.LSHR, firstRows)
                        .and(ALL_LANES);
                LongVector listed =
                        shiftedRows.add(((long) word << 6) + shift << ROW_SHIFT).or(lanes);
                // An empty block is harmless, and without mask registers it costs less than compression.
                if (!HAS_MASK_REGISTERS && Long.bitCount(bits) >= MINIMUM_DENSE_ROW_COUNT) {
                    listed.intoArray(blocks, blockCount);
                    blockCount += LANE_COUNT;
                } else {
                    var isOccupied = lanes.compare(VectorOperators.NE, 0);
                    listed.compress(isOccupied).intoArray(blocks, blockCount);
                    blockCount += isOccupied.trueCount();
                }
            }
        }
        count = blockCount;
        return rowCount;
    }

    /** Sets the bits of the blocks' selected rows. */
    public void markRows(long[] bitmap) {
        for (int index = 0; index < count; index++) {
            int row = (int) (blocks[index] >>> ROW_SHIFT);
            bitmap[row >>> 6] |= (blocks[index] & ALL_LANES) << row;
        }
    }

    /** Returns the sum of the bits of an accumulator's lanes, modulo 2^64. */
    public static long sumLaneBits(double[] lanes, int accumulator) {
        return DoubleVector.fromArray(DOUBLES, lanes, accumulator * LANE_COUNT)
                .reinterpretAsLongs()
                .reduceLanes(VectorOperators.ADD);
    }

    /** Returns true if all lanes of an accumulator are zero. */
    public static boolean areLanesZero(double[] lanes, int accumulator) {
        return DoubleVector.fromArray(DOUBLES, lanes, accumulator * LANE_COUNT)
                .eq(0)
                .allTrue();
    }

    private static VectorShape getNarrowShape() {
        return VectorShape.forBitSize(Math.max(Long.SIZE, DOUBLES.vectorBitSize() / 2));
    }
}
