package org.skyshard.executor.neighbor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Sphere;
import org.skyshard.executor.operator.RowSelection;

/**
 * Finds the rows near a position. It builds a grid on first use, with cells that suit the density, and another only for
 * a radius that no existing grid suits. Thread-safe.
 */
public final class NeighborIndex {
    private static final double ROWS_PER_CELL = 4;
    private static final double MAXIMUM_CROWDING = 16;
    private static final double MAXIMUM_RADIUS_IN_CELLS = 16;

    private final double[] ra;
    private final double[] dec;
    private final int rowCount;
    private final int[] regularRows;
    /** Finite positions that are not regular. Every search tests them all. */
    private final int[] irregularRows;

    private final List<PositionGrid> grids = new ArrayList<>();

    /** NaN is NULL. The arrays must not change. Rows outside the bitmap {@code indexedRows}, if any, may be missed. */
    public NeighborIndex(double[] ra, double[] dec, int rowCount, long @Nullable [] indexedRows) {
        this.ra = ra;
        this.dec = dec;
        this.rowCount = rowCount;
        int[] rows = new int[rowCount];
        int regularCount = 0;
        int irregularStart = rowCount;
        RowSelection selection = indexedRows == null
                ? RowSelection.createAll(rowCount)
                : new RowSelection().setBitmap(indexedRows, rowCount);
        int[] selectedRows = selection.getRows();
        for (int position = 0; position < selection.getCount(); position++) {
            int row = selectedRows[position];
            if (isRegular(ra[row], dec[row])) {
                rows[regularCount++] = row;
            } else if (Double.isFinite(ra[row]) && Double.isFinite(dec[row])) {
                rows[--irregularStart] = row;
            }
        }
        regularRows = regularCount == rowCount ? rows : Arrays.copyOf(rows, regularCount);
        irregularRows = Arrays.copyOfRange(rows, irregularStart, rowCount);
    }

    /** Returns true if the grid's bounds hold for the position. Expressions can give others. */
    static boolean isRegular(double positionRa, double positionDec) {
        return Math.abs(positionDec) <= 90 && Math.abs(positionRa) <= 720;
    }

    /** Returns true if searching the grid with this radius visits few empty cells and few distant rows. */
    public static boolean isSuitable(PositionGrid grid, double radius) {
        return radius <= MAXIMUM_RADIUS_IN_CELLS * grid.getCellDegrees()
                && (grid.getCrowding() <= MAXIMUM_CROWDING
                        || grid.getCellDegrees() <= 2 * Math.max(radius, PositionGrid.MINIMUM_CELL_DEGREES));
    }

    /** Returns a suitable grid for a radius in [0, 180]. */
    public synchronized PositionGrid getGrid(double radius) {
        for (PositionGrid grid : grids) {
            if (isSuitable(grid, radius)) {
                return grid;
            }
        }
        double finestCell = Math.max(radius, PositionGrid.MINIMUM_CELL_DEGREES);
        double cell = Math.max(Math.max(radius / 4, PositionGrid.MINIMUM_CELL_DEGREES), estimateSpacing());
        PositionGrid grid = new PositionGrid(ra, dec, regularRows, cell);
        while (!isSuitable(grid, radius)) {
            cell = Math.max(finestCell, cell / Math.sqrt(grid.getCrowding() / ROWS_PER_CELL));
            grid = new PositionGrid(ra, dec, regularRows, cell);
        }
        grids.add(grid);
        return grid;
    }

    /** Appends each row that may be within a radius in [0, 180] of the position, once. */
    public void addCandidates(
            PositionGrid grid, double positionRa, double positionDec, double radius, GridSearch search) {
        Candidates output = search.candidates;
        if (isRegular(positionRa, positionDec)) {
            grid.addCandidates(positionRa, positionDec, radius, search);
            for (int row : irregularRows) {
                addIfNear(positionRa, positionDec, radius, row, output);
            }
        } else if (Double.isFinite(positionRa) && Double.isFinite(positionDec)) {
            for (int row = 0; row < rowCount; row++) {
                addIfNear(positionRa, positionDec, radius, row, output);
            }
        }
    }

    public double getDistance(double positionRa, double positionDec, int row) {
        return Sphere.getDistance(positionRa, positionDec, ra[row], dec[row]);
    }

    private void addIfNear(double positionRa, double positionDec, double radius, int row, Candidates output) {
        double distance = getDistance(positionRa, positionDec, row);
        if (distance <= radius) {
            output.reserve(1);
            output.values[output.count++] = Candidates.pack(distance * distance, row);
        }
    }

    /** Returns the cell size that would hold {@link #ROWS_PER_CELL} rows if the rows filled the bounding box of a sample evenly. */
    private double estimateSpacing() {
        if (regularRows.length == 0) {
            return 180;
        }
        DoubleSummaryStatistics decRange = new DoubleSummaryStatistics();
        DoubleSummaryStatistics raRange = new DoubleSummaryStatistics();
        DoubleSummaryStatistics rotatedRaRange = new DoubleSummaryStatistics();
        for (int index = 0; index < regularRows.length; index += 1 + regularRows.length / 256) {
            int row = regularRows[index];
            decRange.accept(dec[row]);
            raRange.accept(ra[row]);
            rotatedRaRange.accept(DegreeMath.normalizeLongitude(ra[row] + 180));
        }
        double width = Math.min(raRange.getMax() - raRange.getMin(), rotatedRaRange.getMax() - rotatedRaRange.getMin());
        double height = Math.toDegrees(Math.abs(DegreeMath.sin(decRange.getMax()) - DegreeMath.sin(decRange.getMin())));
        return Math.sqrt(ROWS_PER_CELL * width * height / regularRows.length);
    }
}
