package org.skyshard.executor.aggregate.fit;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Loops over a block whose row count is a multiple of {@link #LANE_COUNT}. Each gives the same bits for every vector length.
 * An operand's mask is -1, or 0 if its first {@link #LANE_COUNT} elements hold the value of all rows.
 */
final class BlockKernels {
    /** Twice the longest vector, so that a sum has two independent accumulators. */
    static final int LANE_COUNT = 16;

    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED.length() > LANE_COUNT / 2
            ? DoubleVector.SPECIES_512
            : DoubleVector.SPECIES_PREFERRED;

    private BlockKernels() {}

    static void addBlocks(double[] left, int leftMask, double[] right, int rightMask, double[] results, int rowCount) {
        for (int row = 0; row < rowCount; row += DOUBLES.length()) {
            loadVector(left, row & leftMask)
                    .add(loadVector(right, row & rightMask))
                    .intoArray(results, row);
        }
    }

    static void subtractBlocks(
            double[] left, int leftMask, double[] right, int rightMask, double[] results, int rowCount) {
        for (int row = 0; row < rowCount; row += DOUBLES.length()) {
            loadVector(left, row & leftMask)
                    .sub(loadVector(right, row & rightMask))
                    .intoArray(results, row);
        }
    }

    static void multiplyBlocks(
            double[] left, int leftMask, double[] right, int rightMask, double[] results, int rowCount) {
        for (int row = 0; row < rowCount; row += DOUBLES.length()) {
            loadVector(left, row & leftMask)
                    .mul(loadVector(right, row & rightMask))
                    .intoArray(results, row);
        }
    }

    /** A division by zero gives NULL. */
    static void divideBlocks(
            double[] left, int leftMask, double[] right, int rightMask, double[] results, int rowCount) {
        for (int row = 0; row < rowCount; row += DOUBLES.length()) {
            DoubleVector divisor = loadVector(right, row & rightMask);
            loadVector(left, row & leftMask)
                    .div(divisor)
                    .blend(Double.NaN, divisor.eq(0))
                    .intoArray(results, row);
        }
    }

    static void selectBlocks(double[] conditions, double[] first, double[] second, double[] results, int rowCount) {
        for (int row = 0; row < rowCount; row += DOUBLES.length()) {
            loadVector(second, row)
                    .blend(loadVector(first, row), loadVector(conditions, row).eq(1))
                    .intoArray(results, row);
        }
    }

    /** A derivative that is not finite counts as 0. It is that of a term which has overflowed, as in {@code 1 / (1 + EXP(800))}, or of a cusp. */
    static void weighDerivatives(double[] derivatives, int mask, double[] weights, double[] results, int rowCount) {
        for (int row = 0; row < rowCount; row += DOUBLES.length()) {
            DoubleVector product = loadVector(derivatives, row & mask).mul(loadVector(weights, row));
            DoubleVector.zero(DOUBLES)
                    .blend(product, product.abs().lt(Double.POSITIVE_INFINITY))
                    .intoArray(results, row);
        }
    }

    /** Adds {@code factor * source} to {@code target}. */
    static void addMultiple(double factor, double[] source, double[] target, int rowCount) {
        DoubleVector factors = DoubleVector.broadcast(DOUBLES, factor);
        for (int row = 0; row < rowCount; row += DOUBLES.length()) {
            loadVector(source, row).fma(factors, loadVector(target, row)).intoArray(target, row);
        }
    }

    /** Sums every {@link #LANE_COUNT}th product first, and then those sums in a fixed order. {@code sums} is temporary storage. */
    static double sumProducts(double[] left, double[] right, int rowCount, double[] sums) {
        for (int lane = 0; lane < LANE_COUNT / 2; lane += DOUBLES.length()) {
            DoubleVector low = DoubleVector.zero(DOUBLES);
            DoubleVector high = low;
            for (int row = lane; row < rowCount; row += LANE_COUNT) {
                low = loadVector(left, row).fma(loadVector(right, row), low);
                high = loadVector(left, row + LANE_COUNT / 2).fma(loadVector(right, row + LANE_COUNT / 2), high);
            }
            low.add(high).intoArray(sums, lane);
        }
        return ((sums[0] + sums[1]) + (sums[2] + sums[3])) + ((sums[4] + sums[5]) + (sums[6] + sums[7]));
    }

    private static DoubleVector loadVector(double[] values, int index) {
        return DoubleVector.fromArray(DOUBLES, values, index);
    }
}
