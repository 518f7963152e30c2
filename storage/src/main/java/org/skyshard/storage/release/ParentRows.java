package org.skyshard.storage.release;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.vector.Batch;

/** The ID keys and positions of a chunk's parent rows, against which its child rows are checked and measured. */
final class ParentRows {
    private final TableSchema table;
    private final SkyPosition center;
    private final double cellRadius;
    private final boolean hasChildren;
    private long[] keys = new long[0];
    private double[] ras = new double[0];
    private double[] decs = new double[0];
    private double[] decCosines = new double[0];
    private int rowCount;

    /** Without {@code hasChildren}, the rows are only checked and counted. */
    ParentRows(TableSchema table, int order, long cell, boolean hasChildren) {
        this.hasChildren = hasChildren;
        this.table = table;
        center = Healpix.getCenter(order, cell);
        cellRadius = Healpix.getCellRadius(order);
    }

    void addRows(Batch batch) {
        if (hasChildren && rowCount + batch.rowCount() > keys.length) {
            int capacity = Math.max(rowCount + batch.rowCount(), 2 * rowCount);
            keys = Arrays.copyOf(keys, capacity);
            ras = Arrays.copyOf(ras, capacity);
            decs = Arrays.copyOf(decs, capacity);
            decCosines = Arrays.copyOf(decCosines, capacity);
        }
        double[] ra = Coordinates.readCoordinate(batch, table.raColumn());
        double[] dec = Coordinates.readCoordinate(batch, table.decColumn());
        for (int row = 0; row < batch.rowCount(); row++, rowCount++) {
            checkArgument(
                    !table.hasPosition() || center.getDistance(ra[row], dec[row]) <= cellRadius,
                    "row %s of table %s is outside its chunk",
                    rowCount,
                    table.name());
            if (!hasChildren) {
                continue;
            }
            keys[rowCount] = IdKeys.getKey(batch.getColumn(table.idColumn()), row);
            ras[rowCount] = ra[row];
            decs[rowCount] = dec[row];
            decCosines[rowCount] = DegreeMath.cos(dec[row]);
        }
    }

    int getRowCount() {
        return rowCount;
    }

    long getKey(int row) {
        return keys[row];
    }

    /**
     * Returns an upper bound on a position's distance from a row: the path along the row's parallel and then along a
     * meridian. A NULL coordinate counts as the row's own, because a range of the other coordinate can still match.
     * The bound is 180 if the table has no position.
     */
    double boundDistance(int row, double ra, double dec) {
        double raDifference = Double.isNaN(ra) ? 0 : Math.abs(ra - ras[row]);
        if (raDifference > 180) {
            raDifference = Math.abs(Math.IEEEremainder(raDifference, 360));
        }
        double bound = raDifference * decCosines[row] + (Double.isNaN(dec) ? 0 : Math.abs(dec - decs[row]));
        return bound < 180 ? bound : 180;
    }

    /** Returns a position's distance from the cell's center, by the same rule for NULL; -1 if both are NULL. */
    double getCenterDistance(double ra, double dec) {
        if (Double.isNaN(ra) && Double.isNaN(dec)) {
            return -1;
        }
        double distance =
                center.getDistance(Double.isNaN(ra) ? center.ra() : ra, Double.isNaN(dec) ? center.dec() : dec);
        return Double.isNaN(distance) || Math.abs(dec) > 90 ? 180 : distance;
    }
}
