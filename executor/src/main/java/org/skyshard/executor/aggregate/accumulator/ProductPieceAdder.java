package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.executor.aggregate.input.LaneMasks;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.aggregate.input.ValueKernels;
import org.skyshard.executor.aggregate.state.ExactSums;

/**
 * Sums exact products in three digits, as {@link SumKernels#splitProducts} does. The factors of a piece must not be NULL, and no product may
 * underflow.
 */
final class ProductPieceAdder extends ScaledPieceAdder {
    private final RealValues left;
    private final RealValues right;

    ProductPieceAdder(RealValues left, RealValues right, ExactSums sums) {
        super(sums);
        this.left = left;
        this.right = right;
    }

    @Override
    int findEndExponent(RunPieces piece) {
        return findGreatestExponent(left, piece) + findGreatestExponent(right, piece) + 2;
    }

    @Override
    int addDigits(RunPieces piece) {
        float[] leftFloats = left.floats();
        double[] leftDoubles = left.doubles();
        float[] rightFloats = right.floats();
        double[] rightDoubles = right.doubles();
        DoubleVector highOffset = DoubleVector.broadcast(DOUBLES, getOffset(0));
        DoubleVector middleOffset = DoubleVector.broadcast(DOUBLES, getOffset(1));
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, getOffset(2));
        LongVector highSums = LongVector.zero(LONGS);
        LongVector middleSums = highSums;
        LongVector lowSums = highSums;
        LongVector changedBits = highSums;
        int inexactWords = 0;
        int count = 0;
        long laneCount = 0;
        for (int word = 0; word < piece.wordCount; word++) {
            long bits = piece.words[word];
            count += Long.bitCount(bits);
            laneCount += Long.SIZE - (Long.numberOfLeadingZeros(bits) & -LANES);
            LongVector residualBits = LongVector.zero(LONGS);
            for (int i = piece.wordStarts[word]; bits != 0; i += LANES, bits >>>= LANES) {
                DoubleVector value = LaneMasks.zeroLanes(ValueKernels.loadValues(leftFloats, leftDoubles, i), bits);
                DoubleVector factor = LaneMasks.zeroLanes(ValueKernels.loadValues(rightFloats, rightDoubles, i), bits);
                DoubleVector product = value.mul(factor);
                DoubleVector error = value.fma(factor, product.neg());
                DoubleVector high = product.add(highOffset);
                product = product.sub(high.sub(highOffset));
                DoubleVector shifted = product.add(middleOffset);
                product = product.sub(shifted.sub(middleOffset));
                DoubleVector middle = shifted.add(error);
                error = error.sub(middle.sub(shifted));
                shifted = product.add(lowOffset);
                DoubleVector low = shifted.add(error);
                highSums = highSums.add(high.reinterpretAsLongs());
                middleSums = middleSums.add(middle.reinterpretAsLongs());
                lowSums = lowSums.add(low.reinterpretAsLongs());
                changedBits = changedBits.or(
                        high.reinterpretAsLongs().lanewise(VectorOperators.XOR, highOffset.reinterpretAsLongs()));
                residualBits = residualBits
                        .or(product.reinterpretAsLongs()
                                .lanewise(
                                        VectorOperators.XOR,
                                        shifted.sub(lowOffset).reinterpretAsLongs()))
                        .or(error.reinterpretAsLongs()
                                .lanewise(VectorOperators.XOR, low.sub(shifted).reinterpretAsLongs()));
            }
            if (residualBits.reinterpretAsDoubles().eq(0).toLong() != (1L << LANES) - 1) {
                inexactWords |= 1 << word;
            }
        }
        long highSum = highSums.reduceLanes(VectorOperators.ADD);
        long middleSum = middleSums.reduceLanes(VectorOperators.ADD);
        long lowSum = lowSums.reduceLanes(VectorOperators.ADD);
        if (changedBits.reduceLanes(VectorOperators.OR) >>> 52 != 0
                || (inexactWords != 0 && !tryAddResiduals(piece, inexactWords))) {
            return REJECTED;
        }
        addTotal(piece.group, 0, highSum, laneCount);
        addTotal(piece.group, 1, middleSum, laneCount);
        addTotal(piece.group, 2, lowSum, laneCount);
        return count;
    }

    @Override
    void collectResiduals(int position, double[] offsets, DoubleArrayList residuals) {
        double value = left.getValue(position);
        double factor = right.getValue(position);
        double product = value * factor;
        double error = Math.fma(value, factor, -product);
        product -= product + offsets[0] - offsets[0];
        for (int digitIndex = 1; digitIndex < offsets.length; digitIndex++) {
            double shifted = product + offsets[digitIndex];
            product -= shifted - offsets[digitIndex];
            error -= shifted + error - shifted;
        }
        appendNonzero(product, residuals);
        appendNonzero(error, residuals);
    }
}
