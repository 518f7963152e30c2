package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.executor.aggregate.input.LaneMasks;
import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.SumKernels;

/** Splits doubles into two digits as {@link SumKernels} does, on the scale of the previous piece, and verifies in the same pass that they fit it. */
final class DoublePieceAdder implements PieceAdder {
    /** Lets later pieces have values that are greater by this many bits. */
    private static final int MARGIN_BITS = 10;

    /** Keeps both offsets finite and normal. */
    private static final int MAXIMUM_EXPONENT = 900;

    private final double[] values;
    private final ExactSums sums;

    /** The digits have the weights 2^exponent and 2^(exponent - 50). */
    private int exponent;

    DoublePieceAdder(double[] values, ExactSums sums) {
        this.values = values;
        this.sums = sums;
        exponent = sums.getLimbExponent(0);
    }

    @Override
    public int addPiece(RunPieces piece) {
        int count = addDigits(piece);
        if (count == REJECTED) {
            exponent = Math.clamp(
                    findGreatestExponent(piece) + 1L - ExactSums.LIMB_BITS + MARGIN_BITS,
                    -MAXIMUM_EXPONENT,
                    MAXIMUM_EXPONENT);
            count = addDigits(piece);
        }
        if (count == REJECTED) {
            exponent -= MARGIN_BITS;
            count = addDigits(piece);
        }
        return count;
    }

    private int findGreatestExponent(RunPieces piece) {
        DoubleVector maximum = DoubleVector.zero(DOUBLES);
        for (int word = 0; word < piece.wordCount; word++) {
            long bits = piece.words[word];
            for (int i = piece.wordStarts[word]; bits != 0; i += LANES, bits >>>= LANES) {
                DoubleVector magnitude = LaneMasks.nullifyLanes(DoubleVector.fromArray(DOUBLES, values, i), bits)
                        .abs();
                maximum = maximum.blend(magnitude, maximum.lt(magnitude));
            }
        }
        return Math.getExponent(maximum.reduceLanes(VectorOperators.MAX));
    }

    private int addDigits(RunPieces piece) {
        double[] source = values;
        DoubleVector highOffset = DoubleVector.broadcast(DOUBLES, SumKernels.getOffset(exponent));
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, SumKernels.getOffset(exponent - ExactSums.LIMB_BITS));
        LongVector highSums = LongVector.zero(LONGS);
        LongVector lowSums = highSums;
        LongVector changedBits = highSums;
        LongVector residualBits = highSums;
        int count = 0;
        long laneCount = 0;
        for (int word = 0; word < piece.wordCount; word++) {
            long bits = piece.words[word];
            for (int i = piece.wordStarts[word]; bits != 0; i += LANES, bits >>>= LANES, laneCount += LANES) {
                DoubleVector value = DoubleVector.fromArray(DOUBLES, source, i);
                VectorMask<Double> isNumber = LaneMasks.findNumbers(value, bits);
                count += isNumber.trueCount();
                value = DoubleVector.zero(DOUBLES).blend(value, isNumber);
                DoubleVector high = value.add(highOffset);
                value = value.sub(high.sub(highOffset));
                DoubleVector low = value.add(lowOffset);
                highSums = highSums.add(high.reinterpretAsLongs());
                lowSums = lowSums.add(low.reinterpretAsLongs());
                changedBits = changedBits.or(findDifferentBits(high, highOffset));
                residualBits = residualBits.or(findDifferentBits(value, low.sub(lowOffset)));
            }
        }
        long highSum = highSums.reduceLanes(VectorOperators.ADD);
        long lowSum = lowSums.reduceLanes(VectorOperators.ADD);
        // A value that is too great changes the exponent of its offset.
        if (residualBits.and(Long.MAX_VALUE).or(changedBits.and(-1L << 52)).reduceLanes(VectorOperators.OR) != 0) {
            return REJECTED;
        }
        addShiftedSum(piece.group, highSum, laneCount, exponent);
        addShiftedSum(piece.group, lowSum, laneCount, exponent - ExactSums.LIMB_BITS);
        return count;
    }

    /** {@code total} is the wrapped sum of the bits of {@code laneCount} values, each with its offset. */
    private void addShiftedSum(int group, long total, long laneCount, int digitExponent) {
        sums.addInteger(
                group,
                total - laneCount * Double.doubleToRawLongBits(SumKernels.getOffset(digitExponent)),
                digitExponent);
    }

    private static LongVector findDifferentBits(DoubleVector left, DoubleVector right) {
        return left.reinterpretAsLongs().lanewise(VectorOperators.XOR, right.reinterpretAsLongs());
    }
}
