package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.executor.aggregate.input.LaneMasks;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.aggregate.state.ExactSums;

/** Sums doubles in two digits. */
final class DoublePieceAdder extends ScaledPieceAdder {
    private final RealValues values;

    DoublePieceAdder(RealValues values, ExactSums sums) {
        super(sums);
        this.values = values;
    }

    @Override
    int findEndExponent(RunPieces piece) {
        return findGreatestExponent(values, piece) + 1;
    }

    @Override
    int addDigits(RunPieces piece) {
        double[] source = values.doubles();
        DoubleVector highOffset = DoubleVector.broadcast(DOUBLES, getOffset(0));
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, getOffset(1));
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
                changedBits = changedBits.or(
                        high.reinterpretAsLongs().lanewise(VectorOperators.XOR, highOffset.reinterpretAsLongs()));
                residualBits = residualBits.or(value.reinterpretAsLongs()
                        .lanewise(VectorOperators.XOR, low.sub(lowOffset).reinterpretAsLongs()));
            }
        }
        long highSum = highSums.reduceLanes(VectorOperators.ADD);
        long lowSum = lowSums.reduceLanes(VectorOperators.ADD);
        // A value that is too great changes the exponent of its offset.
        if (residualBits.and(Long.MAX_VALUE).or(changedBits.and(-1L << 52)).reduceLanes(VectorOperators.OR) != 0) {
            return REJECTED;
        }
        addTotal(piece.group, 0, highSum, laneCount);
        addTotal(piece.group, 1, lowSum, laneCount);
        return count;
    }
}
