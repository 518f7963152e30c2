package org.skyshard.executor.kernel.numeric;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.executor.operator.ArrayLease;

/**
 * ATAN2 within two ulp, from IEEE operations in a fixed order. For the ratio t of the lesser magnitude to the greater, and
 * c = 0, 0.5 or 1: {@code atan(t) = atan(c) + atan((t - c) / (1 + c t))}, and the last term is a Taylor series.
 */
final class Arctangent {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final int BLOCK_LENGTH = 512;

    /** Between this magnitude and its reciprocal, no step overflows or underflows. */
    private static final double MAXIMUM_MAGNITUDE = 0x1p400;

    private static final double ATAN_HALF = 0.4636476090008061;

    private Arctangent() {}

    static void computeAngles(double[] y, double[] x, int rowCount, double[] results) {
        try (ArrayLease lease = new ArrayLease()) {
            // Padded copies need no scalar form for the last rows.
            double[] blockY = lease.takeDoubles(BLOCK_LENGTH);
            double[] blockX = lease.takeDoubles(BLOCK_LENGTH);
            double[] ratios = lease.takeDoubles(BLOCK_LENGTH);
            double[] angles = lease.takeDoubles(BLOCK_LENGTH);
            for (int start = 0; start < rowCount; start += BLOCK_LENGTH) {
                int count = Math.min(BLOCK_LENGTH, rowCount - start);
                System.arraycopy(y, start, blockY, 0, count);
                System.arraycopy(x, start, blockX, 0, count);
                boolean hasExtremeValue = reduceArguments(blockY, blockX, count, ratios, angles);
                addSeries(ratios, count, angles);
                restoreOctants(blockY, blockX, count, angles);
                for (int i = 0; hasExtremeValue && i < count; i++) {
                    if (isExtreme(blockY[i]) || isExtreme(blockX[i])) {
                        angles[i] = StrictMath.atan2(blockY[i], blockX[i]);
                    }
                }
                System.arraycopy(angles, 0, results, start, count);
            }
        }
    }

    private static boolean isExtreme(double value) {
        return Math.abs(value) < 1 / MAXIMUM_MAGNITUDE || Math.abs(value) > MAXIMUM_MAGNITUDE;
    }

    /** Returns true if some argument is extreme. */
    private static boolean reduceArguments(double[] y, double[] x, int count, double[] ratios, double[] angles) {
        boolean hasExtremeValue = false;
        DoubleVector zero = DoubleVector.zero(DOUBLES);
        for (int i = 0; i < count; i += DOUBLES.length()) {
            DoubleVector first = DoubleVector.fromArray(DOUBLES, y, i).abs();
            DoubleVector second = DoubleVector.fromArray(DOUBLES, x, i).abs();
            VectorMask<Double> isSteep = second.lt(first);
            DoubleVector lesser = first.blend(second, isSteep);
            DoubleVector greater = second.blend(first, isSteep);
            VectorMask<Double> isMiddle = greater.mul(0.375).lt(lesser);
            VectorMask<Double> isHigh = greater.mul(0.75).lt(lesser);
            DoubleVector center = zero.blend(0.5, isMiddle).blend(1, isHigh);
            lesser.sub(center.mul(greater)).div(center.fma(lesser, greater)).intoArray(ratios, i);
            zero.blend(ATAN_HALF, isMiddle).blend(Math.PI / 4, isHigh).intoArray(angles, i);
            hasExtremeValue |= lesser.lt(1 / MAXIMUM_MAGNITUDE)
                    .or(greater.compare(VectorOperators.GT, MAXIMUM_MAGNITUDE))
                    .anyTrue();
        }
        return hasExtremeValue;
    }

    /** The ratios have magnitudes of at most 0.375. */
    private static void addSeries(double[] ratios, int count, double[] angles) {
        for (int i = 0; i < count; i++) {
            double ratio = ratios[i];
            double square = ratio * ratio;
            double series = Math.fma(Math.fma(square, 1.0 / 37, -1.0 / 35), square, 1.0 / 33);
            series = Math.fma(Math.fma(Math.fma(series, square, -1.0 / 31), square, 1.0 / 29), square, -1.0 / 27);
            series = Math.fma(Math.fma(Math.fma(series, square, 1.0 / 25), square, -1.0 / 23), square, 1.0 / 21);
            series = Math.fma(Math.fma(Math.fma(series, square, -1.0 / 19), square, 1.0 / 17), square, -1.0 / 15);
            series = Math.fma(Math.fma(Math.fma(series, square, 1.0 / 13), square, -1.0 / 11), square, 1.0 / 9);
            series = Math.fma(Math.fma(Math.fma(series, square, -1.0 / 7), square, 1.0 / 5), square, -1.0 / 3);

            angles[i] += Math.fma(ratio * square, series, ratio);
        }
    }

    private static void restoreOctants(double[] y, double[] x, int count, double[] angles) {
        for (int i = 0; i < count; i += DOUBLES.length()) {
            DoubleVector first = DoubleVector.fromArray(DOUBLES, y, i);
            DoubleVector second = DoubleVector.fromArray(DOUBLES, x, i);
            DoubleVector angle = DoubleVector.fromArray(DOUBLES, angles, i);
            angle = angle.blend(angle.neg().add(Math.PI / 2), second.abs().lt(first.abs()));
            angle = angle.blend(angle.neg().add(Math.PI), second.lt(0));
            angle.blend(angle.neg(), first.lt(0)).intoArray(angles, i);
        }
    }
}
