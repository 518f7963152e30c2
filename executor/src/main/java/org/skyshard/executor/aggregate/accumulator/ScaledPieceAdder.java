package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.executor.aggregate.input.LaneMasks;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.aggregate.input.ValueKernels;
import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.SumKernels;

/** Splits terms into digits as {@link SumKernels} does, on the scale of the previous piece, and verifies in the same pass that they fit it. If only a few small terms have bits below the last digit, those residuals take the scalar path. */
abstract sealed class ScaledPieceAdder implements PieceAdder permits DoublePieceAdder, ProductPieceAdder {
    /** Lets later pieces have terms that are greater by this many bits. */
    private static final int MARGIN_BITS = 10;

    /** No product of two values that fit such a scale overflows or underflows. */
    private static final int MAXIMUM_EXPONENT = 400;

    private static final int MAXIMUM_RESIDUAL_COUNT = 16;

    /** One in this many words of a piece, and one more, may be searched for residuals before a new scale costs less. */
    private static final int WORDS_PER_INEXACT_WORD = 5;

    private final ExactSums sums;

    /** Digit k has the weight 2^(exponent - 50 k). */
    private int exponent = -ExactSums.LIMB_BITS / 2;

    ScaledPieceAdder(ExactSums sums) {
        this.sums = sums;
    }

    @Override
    public final int addPiece(RunPieces piece) {
        int count = addDigits(piece);
        if (count == REJECTED) {
            exponent = Math.clamp(
                    findEndExponent(piece) - (long) ExactSums.LIMB_BITS + MARGIN_BITS,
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

    /** As {@link #addPiece}, on the current scale. */
    abstract int addDigits(RunPieces piece);

    /** Returns an exponent e such that the magnitudes of the piece's finite terms are below 2^e. */
    abstract int findEndExponent(RunPieces piece);

    /** Appends the nonzero parts of the term at {@code position} that {@link #addDigits} leaves below its last digit. */
    abstract void collectResiduals(int position, double[] offsets, DoubleArrayList residuals);

    /**
     * Adds the residuals of the piece's words whose indexes are set in {@code inexactWords}. Returns false, and adds nothing, if they are
     * many, or so small that a product of their terms could underflow.
     */
    final boolean tryAddResiduals(RunPieces piece, int inexactWords) {
        if (Integer.bitCount(inexactWords) > 1 + piece.wordCount / WORDS_PER_INEXACT_WORD) {
            return false;
        }
        double[] offsets = {getOffset(0), getOffset(1), getOffset(2)};
        DoubleArrayList residuals = new DoubleArrayList();
        for (int words = inexactWords; words != 0; words &= words - 1) {
            int word = Integer.numberOfTrailingZeros(words);
            for (long bits = piece.words[word]; bits != 0; bits &= bits - 1) {
                collectResiduals(piece.wordStarts[word] + Long.numberOfTrailingZeros(bits), offsets, residuals);
            }
        }
        for (int index = 0; index < residuals.size(); index++) {
            if (index == MAXIMUM_RESIDUAL_COUNT || Math.getExponent(residuals.getDouble(index)) < -MAXIMUM_EXPONENT) {
                return false;
            }
        }
        for (int index = 0; index < residuals.size(); index++) {
            sums.addProduct(piece.group, residuals.getDouble(index), 1);
        }
        return true;
    }

    static void appendNonzero(double residual, DoubleArrayList residuals) {
        if (residual != 0) {
            residuals.add(residual);
        }
    }

    final double getOffset(int digitIndex) {
        return SumKernels.getOffset(exponent - digitIndex * ExactSums.LIMB_BITS);
    }

    /** {@code total} is the wrapped sum of the bits of {@code laneCount} digits, each with its offset. */
    final void addTotal(int group, int digitIndex, long total, long laneCount) {
        sums.addInteger(
                group,
                total - laneCount * Double.doubleToRawLongBits(getOffset(digitIndex)),
                exponent - digitIndex * ExactSums.LIMB_BITS);
    }

    static int findGreatestExponent(RealValues values, RunPieces piece) {
        float[] floats = values.floats();
        double[] doubles = values.doubles();
        DoubleVector maximum = DoubleVector.zero(DOUBLES);
        for (int word = 0; word < piece.wordCount; word++) {
            long bits = piece.words[word];
            for (int i = piece.wordStarts[word]; bits != 0; i += LANES, bits >>>= LANES) {
                DoubleVector magnitude = LaneMasks.nullifyLanes(ValueKernels.loadValues(floats, doubles, i), bits)
                        .abs();
                maximum = maximum.blend(magnitude, maximum.lt(magnitude));
            }
        }
        return Math.getExponent(maximum.reduceLanes(VectorOperators.MAX));
    }
}
