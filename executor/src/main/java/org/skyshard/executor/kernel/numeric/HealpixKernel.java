package org.skyshard.executor.kernel.numeric;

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
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Nulls;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;

/**
 * The HEALPix index of (ra, dec) at a constant order; NULL for a position that is not on the sphere.
 *
 * <p>Stored rows are sorted by position, so consecutive rows usually share a cell. Two tests prove that without
 * computing their cells, with margins far above the rounding error of {@link Healpix#getIndex}:
 *
 * <ul>
 *   <li>A row is closer to an earlier one than that is to its cell's edges, as for the detections of one object.
 *   <li>The corners of a block's narrow coordinate box are in one cell, each of whose edges is monotone in ra and dec.
 * </ul>
 */
public record HealpixKernel(int order) implements Kernel {
    private static final int BLOCK_ROW_COUNT = 64;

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
        long[] nulls = null;
        int nextBlockRow = 1;
        int row = 0;
        while (row < rowCount) {
            if (!isOnSphere(ra[row], dec[row])) {
                cells[row] = NO_CELL;
                nulls = Nulls.setRow(nulls, row++, rowCount);
                continue;
            }
            long finestCell = Healpix.getIndex(Healpix.MAX_ORDER, ra[row], dec[row]);
            long cell = finestCell >>> 2 * (Healpix.MAX_ORDER - order);
            int endRow = findDistantRow(ra, dec, row, rowCount, Healpix.getEdgeMargin(order, finestCell));
            if (row >= nextBlockRow && cells[row - 1] == cell && endRow - row < BLOCK_ROW_COUNT / 4) {
                endRow = skipBlocks(ra, dec, endRow, rowCount, cell);
                nextBlockRow = endRow + BLOCK_ROW_COUNT / 2;
            }
            Arrays.fill(cells, row, endRow, cell);
            row = endRow;
        }
        return new LongColumn(cells, nulls);
    }

    /** Returns the first later row whose ra or dec differs from the given row's by the margin or more. */
    private static int findDistantRow(double[] ra, double[] dec, int row, int rowCount, double margin) {
        double centerRa = ra[row];
        double centerDec = dec[row];
        int next = row + 1;
        while (next < rowCount && Math.abs(ra[next] - centerRa) < margin && Math.abs(dec[next] - centerDec) < margin) {
            next++;
        }
        return next;
    }

    /** Returns the end of the blocks from {@code firstRow} on that are certainly in the cell. */
    private int skipBlocks(double[] ra, double[] dec, int firstRow, int rowCount, long cell) {
        int row = firstRow;
        for (int size = BLOCK_ROW_COUNT; size >= BLOCK_ROW_COUNT / 4; size /= 4) {
            while (row + size <= rowCount && isBlockInCell(ra, dec, row, row + size, cell)) {
                row += size;
            }
        }
        return row;
    }

    private boolean isBlockInCell(double[] ra, double[] dec, int firstRow, int endRow, long cell) {
        ValueRange decRange = ValueRange.find(dec, firstRow, endRow);
        double south = decRange.minimum() - Sphere.TOLERANCE;
        double north = decRange.maximum() + Sphere.TOLERANCE;
        if (!(south >= -90 && north <= 90 && north - south < Healpix.getCellRadius(order))) {
            return false;
        }
        ValueRange raRange = ValueRange.find(ra, firstRow, endRow);
        double west = raRange.minimum() - Sphere.TOLERANCE;
        double east = raRange.maximum() + Sphere.TOLERANCE;
        return west >= 0
                && east < 360
                && east - west < MAXIMUM_BOX_DEGREES
                && cell == Healpix.getIndex(order, west, south)
                && cell == Healpix.getIndex(order, east, north)
                && cell == Healpix.getIndex(order, west, north)
                && cell == Healpix.getIndex(order, east, south);
    }

    /** Both bounds are NaN if a value is NaN. */
    private record ValueRange(double minimum, double maximum) {
        private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

        /** The row count is a multiple of the vector length. */
        static ValueRange find(double[] values, int firstRow, int endRow) {
            DoubleVector minima = DoubleVector.fromArray(DOUBLES, values, firstRow);
            DoubleVector maxima = minima;
            for (int row = firstRow + DOUBLES.length(); row < endRow; row += DOUBLES.length()) {
                DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, row);
                minima = minima.min(vector);
                maxima = maxima.max(vector);
            }
            return new ValueRange(minima.reduceLanes(VectorOperators.MIN), maxima.reduceLanes(VectorOperators.MAX));
        }
    }
}
