package org.skyshard.executor.kernel;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.FloatColumn;

/**
 * Tests {@code left * leftFactor < right * rightFactor} in double precision for two REAL vectors, as in a signal-to-noise
 * cut. One pass replaces two casts, a multiplication and a comparison.
 */
public record ScaledComparison(double leftFactor, double rightFactor) implements Kernel {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> FLOATS =
            VectorSpecies.of(float.class, VectorShape.forBitSize(Math.max(Long.SIZE, DOUBLES.vectorBitSize() / 2)));

    public Operation toOperation() {
        return new Operation(this, DataType.BOOLEAN, 3 * Operation.SIMD_NANOS);
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        float[] left = ((FloatColumn) arguments[0]).values();
        float[] right = ((FloatColumn) arguments[1]).values();
        long[] bitmap = output.getBitmap(rowCount);
        int wordCount = rowCount >>> 6;
        compareWords(left, right, wordCount, bitmap);
        if ((rowCount & 63) != 0) {
            long bits = 0;
            for (int row = wordCount << 6; row < rowCount; row++) {
                bits |= (left[row] * leftFactor < right[row] * rightFactor ? 1L : 0L) << row;
            }
            bitmap[wordCount] = bits;
        }
        return new BooleanColumn(bitmap, null);
    }

    private void compareWords(float[] left, float[] right, int wordCount, long[] bitmap) {
        DoubleVector leftFactors = DoubleVector.broadcast(DOUBLES, leftFactor);
        DoubleVector rightFactors = DoubleVector.broadcast(DOUBLES, rightFactor);
        long word = 0;
        for (int row = 0; row < wordCount << 6; row += DOUBLES.length()) {
            long lanes = leftFactors
                    .mul(FloatVector.fromArray(FLOATS, left, row).convertShape(VectorOperators.F2D, DOUBLES, 0))
                    .lt(rightFactors.mul(
                            FloatVector.fromArray(FLOATS, right, row).convertShape(VectorOperators.F2D, DOUBLES, 0)))
                    .toLong();
            word = word >>> DOUBLES.length() | lanes << -DOUBLES.length();
            bitmap[row >>> 6] = word;
        }
    }
}
