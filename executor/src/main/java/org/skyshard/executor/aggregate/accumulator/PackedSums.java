package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.SumKernels;
import org.skyshard.executor.operator.ArrayLease;

/**
 * A row count and a fixed-point sum for each cell, in one word of {@link PackKernels}, so that a row costs one indexed addition. Doubles and
 * floats of a wide range add a second digit. A cell moves to the accumulators before its count can overflow, and in {@link #drainCells}. The scale
 * is fitted to the data; an outlier, which it cannot represent exactly, goes to the accumulator directly.
 */
final class PackedSums {
    /** A word that is not negative has room for this many rows. */
    static final int SEGMENT_LENGTH = 4096;

    private static final int BLOCK_LENGTH = 1024;

    /** The bits by which a value may exceed those of the sample, with one digit and with two. */
    private static final int NARROW_MARGIN_BITS = 2;

    private static final int WIDE_MARGIN_BITS = 8;
    private static final int SAMPLE_SIZE = 256;

    /** Keeps the offsets of both digits finite and normal. */
    private static final int MAXIMUM_EXPONENT = 900;

    /** With more than one outlier in this many rows, the scale is fitted again. */
    private static final int ROWS_PER_OUTLIER = 64;

    private static final int TOLERATED_OUTLIER_COUNT = 1 << 15;
    private static final long[] EMPTY = {};

    private final @Nullable MomentAccumulator moments;
    private final boolean squares;
    private @Nullable CountAccumulator counts;
    private @Nullable CellGroups cellGroups;

    /** Zero for a cell that has had no row. The length is a multiple of 64. */
    private long[] words = EMPTY;

    private long[] lowSums = EMPTY;
    private int usedCellCount;
    private boolean hasLowDigits;
    private int exponent;
    private boolean needsScale = true;
    private long rowCount;
    private long outlierCount;

    /** Sums the values of the accumulator's argument, or their squares. Without an accumulator it only counts. */
    PackedSums(@Nullable MomentAccumulator moments, boolean squares) {
        this.moments = moments;
        this.squares = squares;
    }

    /** Returns false if no scale fits the values. */
    boolean isEfficient() {
        return outlierCount <= TOLERATED_OUTLIER_COUNT + 2 * rowCount / ROWS_PER_OUTLIER;
    }

    void countRows(CellBatch batch, CountAccumulator rowCounts) {
        prepareCells(batch, rowCounts);
        for (int start = 0; start < batch.count; start += SEGMENT_LENGTH) {
            PackKernels.scatterRows(batch.cells, start, Math.min(batch.count, start + SEGMENT_LENGTH), words);
            finishSegment(batch, start);
        }
    }

    /**
     * Adds the valid positions, and clears those in {@code valid} that are NULL.
     *
     * @param rowCounts receives the number of all positions. If it is null, the batch's cells must have groups already.
     */
    void addValues(
            RealValues values, CellBatch batch, long[] valid, @Nullable CountAccumulator rowCounts, ArrayLease lease) {
        if (needsScale) {
            fitScale(values, batch.count, valid);
        }
        prepareCells(batch, rowCounts);
        long[] addends = lease.takeLongs(BLOCK_LENGTH);
        long[] lowDigits = lease.takeLongs(BLOCK_LENGTH);
        long[] packed = lease.takeLongs(Bitmaps.getWordCount(batch.count));
        for (int start = 0; start < batch.count; start += BLOCK_LENGTH) {
            int length = Math.min(BLOCK_LENGTH, batch.count - start);
            if (hasLowDigits) {
                PackKernels.packPairs(values, squares, start, length, valid, exponent, addends, lowDigits, packed);
                PackKernels.scatterPairs(addends, lowDigits, length, batch.cells, start, words, lowSums);
            } else {
                PackKernels.packFloats(values.floats(), start, length, valid, exponent, addends, packed);
                RowSumAdder.scatterDigits(addends, length, batch.cells, start, words);
            }
            if ((start + length) % SEGMENT_LENGTH == 0 || start + length == batch.count) {
                finishSegment(batch, start & -SEGMENT_LENGTH);
            }
        }
        int newOutlierCount = addOutliers(values, batch, valid, packed);
        rowCount += batch.count;
        outlierCount += newOutlierCount;
        // A new scale requires draining every cell.
        needsScale = newOutlierCount > (batch.count + words.length) / ROWS_PER_OUTLIER;
    }

    /** Moves all counts and sums to the accumulators, and frees the words. */
    void drainCells() {
        for (int cell = 0; cell < words.length; cell++) {
            if (words[cell] != 0) {
                transferCell(cell, 0);
            }
        }
        words = EMPTY;
        lowSums = EMPTY;
        usedCellCount = 0;
    }

    long getRetainedBytes() {
        return 8L * (words.length + lowSums.length);
    }

    private void prepareCells(CellBatch batch, @Nullable CountAccumulator rowCounts) {
        if (batch.groups != cellGroups || rowCounts != counts) {
            drainCells();
            cellGroups = batch.groups;
            counts = rowCounts;
        }
        if (words.length < batch.endCell) {
            words = Arrays.copyOf(
                    words, Long.SIZE * Bitmaps.getWordCount(Math.max(batch.endCell, words.length + words.length / 4)));
            lowSums = hasLowDigits ? Arrays.copyOf(lowSums, words.length) : EMPTY;
        }
    }

    private void finishSegment(CellBatch batch, int firstPosition) {
        if (counts != null && batch.groups != null) {
            int previousCount = usedCellCount;
            usedCellCount = 0;
            for (int start = 0; start < words.length; start += Long.SIZE) {
                usedCellCount += Long.bitCount(SumKernels.findNonzeroDigits(words, start));
            }
            if (usedCellCount > previousCount) {
                batch.resolveCells(
                        firstPosition,
                        Math.min(batch.count, firstPosition + SEGMENT_LENGTH),
                        usedCellCount - previousCount);
            }
        }
        for (int start = batch.firstCell & -Long.SIZE; start < batch.endCell; start += Long.SIZE) {
            if (PackKernels.hasNegativeWord(words, start)) {
                transferFullCells(start);
            }
        }
    }

    private void transferFullCells(int start) {
        for (int cell = start; cell < start + Long.SIZE; cell++) {
            if (words[cell] < 0) {
                transferCell(cell, 1);
            }
        }
    }

    /** Leaves {@code remainder} units of the sum in the word; 1 keeps the cell among the used ones. */
    private void transferCell(int cell, int remainder) {
        int group = cellGroups == null ? cell : cellGroups.getGroups()[cell];
        long count = words[cell] >>> PackKernels.COUNT_SHIFT;
        long sum = (words[cell] & PackKernels.ONE_ROW - 1) - (count << PackKernels.BIAS_BITS);
        words[cell] = remainder;
        if (counts != null) {
            counts.addCount(group, count);
        }
        if (moments != null) {
            getSums(moments).addInteger(group, sum - remainder, exponent);
            if (hasLowDigits) {
                getSums(moments).addInteger(group, lowSums[cell], exponent - PackKernels.LOW_DIGIT_BITS);
                lowSums[cell] = 0;
            }
        }
    }

    private void fitScale(RealValues values, int count, long[] valid) {
        drainCells();
        double maximum = 0;
        int step = Bitmaps.countBits(valid, count) / SAMPLE_SIZE | 1;
        for (int position = 0; position < count; position += step) {
            if (Bitmaps.isSet(valid, position) && Double.isFinite(values.getValue(position))) {
                maximum = Math.max(maximum, Math.abs(values.getValue(position)));
            }
        }
        hasLowDigits = !values.hasFloats() || squares || outlierCount > 0;
        long endExponent = Math.getExponent(squares ? maximum * maximum : maximum)
                + 1L
                + (hasLowDigits ? WIDE_MARGIN_BITS : NARROW_MARGIN_BITS);
        exponent = Math.clamp(endExponent - PackKernels.BIAS_BITS, -MAXIMUM_EXPONENT, MAXIMUM_EXPONENT);
    }

    /** Returns their number. */
    private int addOutliers(RealValues values, CellBatch batch, long[] valid, long[] packed) {
        MomentAccumulator target = Objects.requireNonNull(moments, "moments");
        int addedCount = 0;
        for (int word = 0; word < Bitmaps.getWordCount(batch.count); word++) {
            if (valid[word] == packed[word]) {
                continue;
            }
            valid[word] &= values.findNumbers(word);
            for (long bits = valid[word] & ~packed[word]; bits != 0; bits &= bits - 1) {
                int position = (word << 6) + Long.numberOfTrailingZeros(bits);
                int group = batch.getGroup(batch.cells[position]);
                double value = values.getValue(position);
                getSums(target).addProduct(group, value, squares ? value : 1);
                target.flagInfinity(0, group, value);
                addedCount++;
            }
        }
        return addedCount;
    }

    private ExactSums getSums(MomentAccumulator target) {
        return squares ? target.getProductSums(0, 0) : target.getSums(0);
    }
}
