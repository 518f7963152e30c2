package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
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
        int inexactWords = 0;
        // The compiler spills a scalar count to a vector register, which triples the time of the loop on AMD
        // processors.
        DoubleVector counts = DoubleVector.zero(DOUBLES);
        long laneCount = 0;
        for (int word = 0; word < piece.wordCount; word++) {
            long bits = piece.words[word];
            laneCount += Long.SIZE - (Long.numberOfLeadingZeros(bits) & -LANES);
            LongVector residualBits = LongVector.zero(LONGS);
            for (int i = piece.wordStarts[word]; bits != 0; i += LANES, bits >>>= LANES) {
                DoubleVector value = DoubleVector.fromArray(DOUBLES, source, i);
                VectorMask<Double> isNumber = LaneMasks.findNumbers(value, bits);
                counts = counts.add(DoubleVector.zero(DOUBLES).blend(1.0, isNumber));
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
            if (residualBits.reinterpretAsDoubles().eq(0).toLong() != (1L << LANES) - 1) {
                inexactWords |= 1 << word;
            }
        }
        int count = (int) counts.reduceLanes(VectorOperators.ADD);
        long highSum = highSums.reduceLanes(VectorOperators.ADD);
        long lowSum = lowSums.reduceLanes(VectorOperators.ADD);
        // A value that is too great changes the exponent of its offset.
        if (changedBits.reduceLanes(VectorOperators.OR) >>> 52 != 0
                || (inexactWords != 0 && !tryAddResiduals(piece, inexactWords))) {
            return REJECTED;
        }
        addTotal(piece.group, 0, highSum, laneCount);
        addTotal(piece.group, 1, lowSum, laneCount);
        return count;
    }

    @Override
    void collectResiduals(int position, double[] offsets, DoubleArrayList residuals) {
        double value = values.doubles()[position];
        if (!Double.isNaN(value)) {
            value -= value + offsets[0] - offsets[0];
            appendNonzero(value - (value + offsets[1] - offsets[1]), residuals);
        }
    }
}
