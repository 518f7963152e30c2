package org.skyshard.executor.aggregate.range;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;

import java.util.Objects;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.aggregate.input.Addends;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.LaneMasks;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.aggregate.input.ValueKernels;
import org.skyshard.executor.aggregate.state.SumKernels;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.ValueType;

/**
 * SUM and AVG of a REAL or DOUBLE column over window frames or short groups, from prefix sums and without a state for each. Each value is split into two
 * digits that are so short that a frame's sum of either is an exact double. The results are therefore rounded once, as an accumulator's are.
 */
public final class FrameSums {
    /** Bounds the magnitude of a frame's sum of digits. {@link #computeMeans} needs both sums to span less than 104 bits. */
    private static final int MAXIMUM_SUM_BITS = 51;

    private static final int BLOCK_LENGTH = 512;

    private final int count;

    /** The row count occupies this many bits below the low digit. */
    private final int countBits;

    private final int highExponent;
    private final int lowExponent;

    /** The sums before each position. They wrap around, which cancels in their differences. */
    private final long[] highSums;

    private final long[] lowSums;

    private FrameSums(int count, int countBits, int highExponent, int lowExponent, ArrayLease lease) {
        this.count = count;
        this.countBits = countBits;
        this.highExponent = highExponent;
        this.lowExponent = lowExponent;
        highSums = lease.takeLongs(count);
        lowSums = lease.takeLongs(count);
    }

    public static boolean supportsCall(AggregateCall call, RowBatch batch) {
        return (call.getFunction() == AggregateFunction.SUM || call.getFunction() == AggregateFunction.AVG)
                && call.getResultType() == ValueType.DOUBLE
                && !call.getDistinct()
                && !call.hasStateColumn()
                && batch.findIndicator(call.getArgumentColumns(0)) == null
                && RealValues.isSupported(batch.getColumn(call.getArgumentColumns(0)));
    }

    /**
     * Returns the result of the positions {@code [starts[i], ends[i])} that are in {@code valid}, for each i below {@code frameCount}, or null if the
     * magnitudes have too wide a range. It clears the NULL positions in {@code valid}.
     */
    public static @Nullable ColumnVector computeSums(
            ColumnVector column,
            boolean isMean,
            InputRows rows,
            long[] valid,
            int[] starts,
            int[] ends,
            int frameCount,
            ArrayLease lease) {
        try (ArrayLease temporary = new ArrayLease()) {
            Addends addends =
                    Addends.gatherComponents(column, rows, valid, temporary).getFirst();
            int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(findMaximumWidth(starts, ends, frameCount));
            int digitBits = Math.min(MAXIMUM_SUM_BITS, Long.SIZE - 2 - countBits) - countBits;
            int highExponent = (addends.bound() == 0 ? 0 : Math.getExponent(addends.bound()) + 1) - digitBits;
            if (Double.isInfinite(addends.bound()) || highExponent - digitBits > addends.unitExponent()) {
                return null;
            }
            FrameSums sums =
                    new FrameSums(rows.getCount(), countBits, highExponent, highExponent - digitBits, temporary);
            sums.splitValues(addends, valid);
            sums.sumPrefixes();
            return new DoubleColumn(
                    sums.sumFrames(starts, ends, frameCount, isMean, lease.takeDoubles(frameCount), temporary));
        }
    }

    private static int findMaximumWidth(int[] starts, int[] ends, int frameCount) {
        int width = 1;
        for (int i = 0; i < frameCount; i++) {
            width = Math.max(width, ends[i] - starts[i]);
        }
        return width;
    }

    private void splitValues(Addends addends, long[] valid) {
        float[] floats = Objects.requireNonNullElse(addends.floats(), new float[0]);
        double[] doubles = addends.doubles();
        DoubleVector highOffset = DoubleVector.broadcast(DOUBLES, SumKernels.getOffset(highExponent));
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, SumKernels.getOffset(lowExponent));
        LongVector ones = LongVector.broadcast(LONGS, 1);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector value = ValueKernels.loadValues(floats, doubles, i);
            DoubleVector high = value.add(highOffset);
            DoubleVector low = value.sub(high.sub(highOffset)).add(lowOffset);
            high.reinterpretAsLongs().sub(highOffset.reinterpretAsLongs()).intoArray(highSums, i);
            low.reinterpretAsLongs()
                    .sub(lowOffset.reinterpretAsLongs())
                    .lanewise(VectorOperators.LSHL, countBits)
                    .add(LaneMasks.replaceLanes(ones, valid[i >>> 6] >>> i, 0))
                    .intoArray(lowSums, i);
        }
    }

    private void sumPrefixes() {
        long highSum = 0;
        long lowSum = 0;
        for (int i = 0; i <= count; i++) {
            long high = highSums[i];
            long low = lowSums[i];
            highSums[i] = highSum;
            lowSums[i] = lowSum;
            highSum += high;
            lowSum += low;
        }
    }

    private double[] sumFrames(
            int[] starts, int[] ends, int frameCount, boolean isMean, double[] results, ArrayLease lease) {
        long[] highs = lease.takeLongs(BLOCK_LENGTH);
        long[] lows = lease.takeLongs(BLOCK_LENGTH);
        double[] errors = lease.takeDoubles(BLOCK_LENGTH);
        double[] rowCounts = lease.takeDoubles(BLOCK_LENGTH);
        for (int first = 0; first < frameCount; first += BLOCK_LENGTH) {
            int length = Math.min(BLOCK_LENGTH, frameCount - first);
            subtractPrefixes(starts, ends, first, length, highs, lows);
            joinDigits(highs, lows, length, results, first, errors, rowCounts);
            if (isMean) {
                computeMeans(results, first, length, errors, rowCounts);
            }
        }
        return results;
    }

    private void subtractPrefixes(int[] starts, int[] ends, int first, int length, long[] highs, long[] lows) {
        for (int i = 0; i < length; i++) {
            int start = starts[first + i];
            int end = Math.max(start, ends[first + i]);
            highs[i] = highSums[end] - highSums[start];
            lows[i] = lowSums[end] - lowSums[start];
        }
    }

    /** Writes the rounded sums from {@code first} on, which are NaN without a row, and their rounding errors and row counts. */
    private void joinDigits(
            long[] highs, long[] lows, int length, double[] sums, int first, double[] errors, double[] rowCounts) {
        DoubleVector highOffset = DoubleVector.broadcast(DOUBLES, SumKernels.getOffset(highExponent));
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, SumKernels.getOffset(lowExponent));
        DoubleVector countOffset = DoubleVector.broadcast(DOUBLES, SumKernels.getOffset(0));
        long countMask = (1L << countBits) - 1;
        for (int i = 0; i < length; i += LANES) {
            LongVector lowWord = LongVector.fromArray(LONGS, lows, i);
            DoubleVector high = convertDigits(LongVector.fromArray(LONGS, highs, i), highOffset);
            DoubleVector low = convertDigits(lowWord.lanewise(VectorOperators.ASHR, countBits), lowOffset);
            DoubleVector rowCount = convertDigits(lowWord.and(countMask), countOffset);
            DoubleVector sum = high.add(low);
            // This is exact although the high part may be the lesser, because it is a multiple of the low part's last
            // bit.
            low.sub(sum.sub(high)).intoArray(errors, i);
            sum.blend(Double.NaN, rowCount.eq(0)).intoArray(sums, first + i);
            rowCount.intoArray(rowCounts, i);
        }
    }

    private static DoubleVector convertDigits(LongVector digits, DoubleVector offset) {
        return digits.add(offset.reinterpretAsLongs()).reinterpretAsDoubles().sub(offset);
    }

    /**
     * Replaces each sum by the double that is nearest to the exact mean. The remainder of the first quotient is exact, and has so few bits that
     * rounding its own quotient cannot move the result onto the midpoint of two doubles.
     */
    private static void computeMeans(double[] sums, int first, int length, double[] errors, double[] rowCounts) {
        for (int i = 0; i < length; i += LANES) {
            DoubleVector sum = DoubleVector.fromArray(DOUBLES, sums, first + i);
            DoubleVector rowCount = DoubleVector.fromArray(DOUBLES, rowCounts, i);
            DoubleVector quotient = sum.div(rowCount);
            DoubleVector remainder = quotient.neg().fma(rowCount, sum).add(DoubleVector.fromArray(DOUBLES, errors, i));
            quotient.add(remainder.div(rowCount)).intoArray(sums, first + i);
        }
    }
}
