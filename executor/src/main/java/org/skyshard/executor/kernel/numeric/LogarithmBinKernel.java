package org.skyshard.executor.kernel.numeric;

import java.util.function.DoubleUnaryOperator;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;

/**
 * The key of a magnitude histogram: FLOOR of a linear function of the logarithm of a REAL or DOUBLE. It approximates the function
 * in single precision, and computes it exactly only where the approximation is within its error of an integer, so every
 * result has the bits of the exact computation.
 */
public final class LogarithmBinKernel implements Kernel {
    /** No positive REAL has a base-2 logarithm of a larger magnitude. */
    public static final double MAXIMUM_LOGARITHM = 150;

    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final int SQRT_HALF_BITS = Float.floatToRawIntBits((float) Math.sqrt(0.5));
    private static final int EXPONENT_MASK = -1 << 23;

    /** Adding it rounds a small value to an integer, and adding a small integer to its bits adds that to its value. */
    private static final float INTEGER_BIAS = 0x1.8p23f;

    private static final float SERIES_SCALE = (float) (2 / Math.log(2));

    /** The truncation of the series, 1.9e-6, its rounding errors, and 1e-7 for rounding a DOUBLE argument to a float. */
    private static final double SERIES_ERROR = 4.1e-6;

    /** With a larger error, the exact computation is needed too often. */
    private static final double MAXIMUM_ERROR = 0.005;

    private final float scale;
    private final float centeredOffset;
    private final double error;
    private final DoubleUnaryOperator exactFunction;

    /** {@code exactFunction(x)} differs from {@code scale * log2(x) + offset} by {@code functionError} at most. */
    public LogarithmBinKernel(double scale, double offset, double functionError, DoubleUnaryOperator exactFunction) {
        this.scale = (float) scale;
        this.exactFunction = exactFunction;
        centeredOffset = (float) (offset - 0.5);
        // The two constants, the two multiply-adds and the tolerance are each rounded once.
        double magnitude = Math.abs(scale) * MAXIMUM_LOGARITHM + Math.abs(offset) + 1;
        error = functionError + Math.abs(scale) * SERIES_ERROR + 5 * 0x1p-24 * magnitude;
    }

    /** The kernel must not be used otherwise. */
    public boolean isAccurate() {
        return error < MAXIMUM_ERROR;
    }

    public Operation toOperation() {
        return new Operation(this, DataType.DOUBLE, 4 * Operation.SIMD_NANOS);
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        ColumnVector argument = arguments[0];
        VectorBuffer scratch = output.createScratch();
        float[] bins = scratch.getFloats(rowCount);
        long[] uncertainRows = scratch.getBitmap(rowCount);
        int vectorEnd = rowCount & -Long.SIZE;
        if (argument instanceof DoubleColumn(double[] values)) {
            narrowDoubles(values, vectorEnd, bins);
            // A positive value may have been rounded to zero.
            approximateBins(bins, -Float.MIN_NORMAL, vectorEnd, bins, uncertainRows);
        } else {
            approximateBins(((FloatColumn) argument).values(), 0, vectorEnd, bins, uncertainRows);
        }
        double[] results = output.getDoubles(rowCount);
        Casts.widenFloats(bins, vectorEnd, results);
        for (int word = 0; word < vectorEnd >>> 6; word++) {
            for (long bits = uncertainRows[word]; bits != 0; bits &= bits - 1) {
                int row = (word << 6) + Long.numberOfTrailingZeros(bits);
                results[row] = computeExactBin(argument, row);
            }
        }
        for (int row = vectorEnd; row < rowCount; row++) {
            results[row] = computeExactBin(argument, row);
        }
        scratch.release();
        return new DoubleColumn(results);
    }

    private double computeExactBin(ColumnVector argument, int row) {
        double value = argument instanceof DoubleColumn(double[] values)
                ? values[row]
                : ((FloatColumn) argument).values()[row];
        return value > 0 ? Math.floor(exactFunction.applyAsDouble(value)) : Double.NaN;
    }

    private static void narrowDoubles(double[] values, int count, float[] results) {
        for (int row = 0; row < count; row++) {
            results[row] = (float) values[row];
        }
    }

    /**
     * The series is that of {@link Logarithm}. A value of at most {@code nullLimit} gives NaN. Any other value that is zero,
     * subnormal or infinite is uncertain.
     */
    private void approximateBins(float[] values, float nullLimit, int endRow, float[] bins, long[] uncertainRows) {
        FloatVector scales = FloatVector.broadcast(FLOATS, scale);
        FloatVector offsets = FloatVector.broadcast(FLOATS, centeredOffset);
        float tolerance = (float) (0.5 - error);
        long word = 0;
        for (int row = 0; row < endRow; row += FLOATS.length()) {
            FloatVector value = FloatVector.fromArray(FLOATS, values, row);
            IntVector bits = value.reinterpretAsInts();
            IntVector shifted = bits.sub(SQRT_HALF_BITS);
            FloatVector exponent = shifted.lanewise(VectorOperators.ASHR, 23)
                    .add(Float.floatToRawIntBits(INTEGER_BIAS))
                    .reinterpretAsFloats()
                    .sub(INTEGER_BIAS);
            FloatVector mantissa = bits.sub(shifted.and(EXPONENT_MASK)).reinterpretAsFloats();
            FloatVector ratio = mantissa.sub(1).div(mantissa.add(1));
            FloatVector square = ratio.mul(ratio);
            FloatVector logarithm = square.mul(SERIES_SCALE / 5)
                    .add(SERIES_SCALE / 3)
                    .mul(square)
                    .add(SERIES_SCALE)
                    .mul(ratio);
            FloatVector centered = logarithm.fma(scales, exponent.fma(scales, offsets));
            FloatVector bin = centered.add(INTEGER_BIAS).sub(INTEGER_BIAS);
            VectorMask<Float> mayBePositive = value.compare(VectorOperators.GT, nullLimit);
            FloatVector.broadcast(FLOATS, Float.NaN).blend(bin, mayBePositive).intoArray(bins, row);
            long lanes = centered.sub(bin)
                    .abs()
                    .compare(VectorOperators.GT, tolerance)
                    .or(exponent.abs().compare(VectorOperators.GT, Float.MAX_EXPONENT - 2))
                    .and(mayBePositive)
                    .toLong();
            word = word >>> FLOATS.length() | lanes << -FLOATS.length();
            uncertainRows[row >>> 6] = word;
        }
    }
}
