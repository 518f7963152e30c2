package org.skyshard.executor.kernel;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.DataType;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.LongColumn;

/**
 * The HEALPix index of (ra, dec) at a constant order; NULL for a position that is not on the sphere.
 *
 * <p>Stored rows are sorted by position, so a block of rows usually lies in one cell of a map. Each edge of a cell is
 * monotone in ra and in dec, so a narrow coordinate box whose corners are in one cell lies in that cell. The box is
 * padded by far more than the rounding error of {@link Healpix#getIndex}, so the results are exactly that function's.
 */
public record HealpixKernel(int order) implements Kernel {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final int BLOCK_ROW_COUNT = 256;
    private static final int SUBDIVISION_FACTOR = 4;
    private static final int MINIMUM_BLOCK_ROW_COUNT = 16;
    /** Narrower than any base cell, so that the box cannot wrap around the sphere between its corners. */
    private static final double MAXIMUM_BOX_DEGREES = 10;

    private static final long NO_CELL = -1;

    public Operation toOperation() {
        return new Operation(this, DataType.BIGINT, 3 * Operation.SCALAR_NANOS);
    }

    static boolean isOnSphere(double ra, double dec) {
        return Double.isFinite(ra) && Math.abs(dec) <= 90;
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] ra = ((DoubleColumn) arguments[0]).values();
        double[] dec = ((DoubleColumn) arguments[1]).values();
        long[] cells = output.getLongs(rowCount);
        boolean hasNull = computeBlocks(ra, dec, 0, rowCount, BLOCK_ROW_COUNT, cells);
        long[] nulls = null;
        for (int row = 0; hasNull && row < rowCount; row++) {
            if (cells[row] == NO_CELL) {
                nulls = Nulls.setRow(nulls, row, rowCount);
            }
        }
        return new LongColumn(cells, nulls);
    }

    /** Returns true if some row has no cell. */
    private boolean computeBlocks(double[] ra, double[] dec, int firstRow, int endRow, int blockSize, long[] cells) {
        boolean hasNull = false;
        if (blockSize < MINIMUM_BLOCK_ROW_COUNT || endRow - firstRow < MINIMUM_BLOCK_ROW_COUNT) {
            for (int row = firstRow; row < endRow; row++) {
                cells[row] = isOnSphere(ra[row], dec[row]) ? Healpix.getIndex(order, ra[row], dec[row]) : NO_CELL;
                hasNull |= cells[row] == NO_CELL;
            }
            return hasNull;
        }
        for (int blockStart = firstRow; blockStart < endRow; blockStart += blockSize) {
            int blockEnd = Math.min(endRow, blockStart + blockSize);
            long cell = findCommonCell(ra, dec, blockStart, blockEnd);
            if (cell != NO_CELL) {
                Arrays.fill(cells, blockStart, blockEnd, cell);
            } else {
                hasNull |= computeBlocks(ra, dec, blockStart, blockEnd, blockSize / SUBDIVISION_FACTOR, cells);
            }
        }
        return hasNull;
    }

    private long findCommonCell(double[] ra, double[] dec, int firstRow, int endRow) {
        double south = findMinimum(dec, 1, firstRow, endRow) - Sphere.TOLERANCE;
        double north = -findMinimum(dec, -1, firstRow, endRow) + Sphere.TOLERANCE;
        if (!(south >= -90 && north <= 90 && north - south < Healpix.getCellRadius(order))) {
            return NO_CELL;
        }
        double west = findMinimum(ra, 1, firstRow, endRow) - Sphere.TOLERANCE;
        double east = -findMinimum(ra, -1, firstRow, endRow) + Sphere.TOLERANCE;
        if (!(west >= 0 && east < 360 && east - west < MAXIMUM_BOX_DEGREES)) {
            return NO_CELL;
        }
        long cell = Healpix.getIndex(order, west, south);
        return cell == Healpix.getIndex(order, east, north)
                        && cell == Healpix.getIndex(order, west, north)
                        && cell == Healpix.getIndex(order, east, south)
                ? cell
                : NO_CELL;
    }

    /** Returns the least of {@code sign * value}, or NaN if a value is NaN. */
    private static double findMinimum(double[] values, double sign, int firstRow, int endRow) {
        DoubleVector minima = DoubleVector.broadcast(DOUBLES, Double.POSITIVE_INFINITY);
        int row = firstRow;
        for (; row <= endRow - DOUBLES.length(); row += DOUBLES.length()) {
            minima = minima.min(DoubleVector.fromArray(DOUBLES, values, row).mul(sign));
        }
        double minimum = minima.reduceLanes(VectorOperators.MIN);
        for (; row < endRow; row++) {
            minimum = Math.min(minimum, sign * values[row]);
        }
        return minimum;
    }
}
