package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.FLOATS;
import static org.skyshard.executor.aggregate.input.ValueKernels.INTS;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.executor.aggregate.input.LaneMasks;
import org.skyshard.executor.aggregate.state.ExactSums;

/** Sums floats as doubles, which is exact if their exponents are close. The few smaller values of a piece take the scalar path. */
final class FloatPieceAdder implements PieceAdder {
    /** With the 24 bits of a float and the 11 of a piece's length, this makes the 53 of a double. */
    private static final int EXPONENT_RANGE = 18;

    /** The base-2 logarithm of the most values that one lane receives from a piece. */
    private static final int LANE_LENGTH_BITS =
            Integer.numberOfTrailingZeros(RunPieces.MAXIMUM_WORD_COUNT * Long.SIZE / NARROW_LANES);

    private static final int MAXIMUM_SMALL_VALUES_PER_WORD = 2;
    private static final long[] NO_WORDS = {};
    private static final VectorShuffle<Float> SWAPPED_HALVES = VectorShuffle.iota(FLOATS, LANES, 1, true);

    private final float[] values;
    private final ExactSums sums;
    private final @Nullable ExactSums squareSums;
    private double sum;

    /** The bounds of the piece's nonzero magnitudes. Both are zero if there is none. */
    private float maximum;

    private float minimum;

    FloatPieceAdder(float[] values, ExactSums sums, @Nullable ExactSums squareSums) {
        this.values = values;
        this.sums = sums;
        this.squareSums = squareSums;
    }

    @Override
    public int addPiece(RunPieces piece) {
        int count = sumValues(piece);
        if (maximum == 0) {
            return count;
        }
        int exponent = Math.getExponent(maximum);
        double threshold = Math.scalb(1.0, exponent - EXPONENT_RANGE);
        long[] smallWords = minimum < threshold ? findSmallValues(piece, (float) threshold) : NO_WORDS;
        if (Float.isInfinite(maximum)
                || Bitmaps.countBits(smallWords, Long.SIZE * smallWords.length)
                        > MAXIMUM_SMALL_VALUES_PER_WORD * piece.wordCount) {
            return REJECTED;
        }
        if (smallWords.length > 0) {
            addSmallValues(piece, smallWords);
            piece.togglePositions(smallWords);
            sumValues(piece);
        }
        int unitExponent = exponent - EXPONENT_RANGE - (Float.PRECISION - 1);
        sums.addInteger(piece.group, (long) Math.scalb(sum, -unitExponent), unitExponent);
        if (squareSums != null) {
            addSquares(piece, 2 * (exponent + 1) + LANE_LENGTH_BITS, 2 * unitExponent, squareSums);
        }
        piece.togglePositions(smallWords);
        return count;
    }

    /** Sets the sum and the bounds, and returns the count. */
    private int sumValues(RunPieces piece) {
        float[] source = values;
        DoubleVector firstSums = DoubleVector.zero(DOUBLES);
        DoubleVector secondSums = firstSums;
        IntVector maxima = IntVector.zero(INTS);
        IntVector minima = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        int count = 0;
        for (int word = 0; word < piece.wordCount; word++) {
            long bits = piece.words[word];
            for (int i = piece.wordStarts[word]; bits != 0; i += NARROW_LANES, bits >>>= NARROW_LANES) {
                FloatVector value = FloatVector.fromArray(FLOATS, source, i);
                VectorMask<Float> isNumber = LaneMasks.findNumbers(value, bits);
                count += isNumber.trueCount();
                value = FloatVector.zero(FLOATS).blend(value, isNumber);
                IntVector magnitude = value.reinterpretAsInts().and(Integer.MAX_VALUE);
                maxima = maxima.max(magnitude);
                // The addition turns zero into the greatest value, and keeps the order of the others.
                minima = minima.min(magnitude.add(Integer.MAX_VALUE));
                firstSums = firstSums.add(value.convert(VectorOperators.F2D, 0));
                secondSums = secondSums.add(value.rearrange(SWAPPED_HALVES).convert(VectorOperators.F2D, 0));
            }
        }
        sum = firstSums.add(secondSums).reduceLanes(VectorOperators.ADD);
        maximum = Float.intBitsToFloat(maxima.reduceLanes(VectorOperators.MAX));
        minimum = Float.intBitsToFloat(minima.reduceLanes(VectorOperators.MIN) - Integer.MAX_VALUE);
        return count;
    }

    /**
     * Each lane starts at 2^offsetExponent, which bounds its sum, so it rounds every square to the same unit. The rounding errors are small
     * multiples of 2^unitExponent, whose sum is exact.
     */
    private void addSquares(RunPieces piece, int offsetExponent, int unitExponent, ExactSums output) {
        float[] source = values;
        double offset = Math.scalb(1.0, offsetExponent);
        DoubleVector firstSums = DoubleVector.broadcast(DOUBLES, offset);
        DoubleVector secondSums = firstSums;
        DoubleVector errors = DoubleVector.zero(DOUBLES);
        for (int word = 0; word < piece.wordCount; word++) {
            long bits = piece.words[word];
            for (int i = piece.wordStarts[word]; bits != 0; i += NARROW_LANES, bits >>>= NARROW_LANES) {
                FloatVector value = FloatVector.fromArray(FLOATS, source, i);
                value = FloatVector.zero(FLOATS).blend(value, LaneMasks.findNumbers(value, bits));
                DoubleVector first = (DoubleVector) value.convert(VectorOperators.F2D, 0);
                DoubleVector second =
                        (DoubleVector) value.rearrange(SWAPPED_HALVES).convert(VectorOperators.F2D, 0);
                DoubleVector nextFirstSums = first.fma(first, firstSums);
                DoubleVector nextSecondSums = second.fma(second, secondSums);
                errors = errors.add(first.fma(first, firstSums.sub(nextFirstSums))
                        .add(second.fma(second, secondSums.sub(nextSecondSums))));
                firstSums = nextFirstSums;
                secondSums = nextSecondSums;
            }
        }
        long roundedSum = firstSums
                .reinterpretAsLongs()
                .add(secondSums.reinterpretAsLongs())
                .reduceLanes(VectorOperators.ADD);
        double errorSum = errors.reduceLanes(VectorOperators.ADD);
        output.addInteger(
                piece.group, roundedSum - NARROW_LANES * Double.doubleToRawLongBits(offset), offsetExponent - 52);
        output.addInteger(piece.group, (long) Math.scalb(errorSum, -unitExponent), unitExponent);
    }

    /** Returns the bits, for each word of the piece, of the nonzero values whose magnitude is below the threshold. */
    private long[] findSmallValues(RunPieces piece, float threshold) {
        long[] smallWords = new long[piece.wordCount];
        Arrays.setAll(smallWords, word -> piece.words[word] & findSmallLanes(piece.wordStarts[word], threshold));
        return smallWords;
    }

    private void addSmallValues(RunPieces piece, long[] smallWords) {
        for (int word = 0; word < piece.wordCount; word++) {
            for (long bits = smallWords[word]; bits != 0; bits &= bits - 1) {
                float value = values[piece.wordStarts[word] + Long.numberOfTrailingZeros(bits)];
                sums.addProduct(piece.group, value, 1);
                if (squareSums != null) {
                    squareSums.addProduct(piece.group, value, value);
                }
            }
        }
    }

    private long findSmallLanes(int start, float threshold) {
        long bits = 0;
        for (int i = 0; i < Long.SIZE; i += NARROW_LANES) {
            FloatVector magnitude =
                    FloatVector.fromArray(FLOATS, values, start + i).abs();
            bits |= (magnitude.lt(threshold).toLong() & ~magnitude.eq(0).toLong()) << i;
        }
        return bits;
    }
}
