package org.skyshard.storage.release;

import static com.google.common.base.Preconditions.checkArgument;

import org.skyshard.common.io.SpillAllocator;
import org.skyshard.common.io.SpillableArray;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.vector.Batch;

/** The ID keys and positions of a chunk's parent rows, against which its child rows are checked and measured. */
final class ParentRows {
    private static final int KEY = 0;
    private static final int RA = 1;
    private static final int DEC = 2;
    private static final int DEC_COSINE = 3;
    private static final long FIELD_COUNT = 4;

    private final TableSchema table;
    private final SkyPosition center;
    private final double cellRadius;
    private final boolean hasChildren;
    private final SpillableArray fields;
    private int rowCount;

    /** Without {@code hasChildren}, the rows are only checked and counted. */
    ParentRows(TableSchema table, int order, long cell, boolean hasChildren, SpillAllocator allocator) {
        fields = new SpillableArray(allocator);
        this.hasChildren = hasChildren;
        this.table = table;
        center = Healpix.getCenter(order, cell);
        cellRadius = Healpix.getCellRadius(order);
    }

    void addRows(Batch batch) {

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
            fields.appendLong(IdKeys.getKey(batch.getColumn(table.idColumn()), row));
            fields.appendLong(Double.doubleToRawLongBits(ra[row]));
            fields.appendLong(Double.doubleToRawLongBits(dec[row]));
            fields.appendLong(Double.doubleToRawLongBits(DegreeMath.cos(dec[row])));
        }
    }

    int getRowCount() {
        return rowCount;
    }

    long getKey(int row) {
        return fields.getLong(row * FIELD_COUNT + KEY);
    }

    private double getDouble(int row, int field) {
        return Double.longBitsToDouble(fields.getLong(row * FIELD_COUNT + field));
    }

    /**
     * Returns an upper bound on a position's distance from a row: the path along the row's parallel and then along a
     * meridian. A NULL coordinate counts as the row's own, because a range of the other coordinate can still match.
     * The bound is 180 if the table has no position.
     */
    double boundDistance(int row, double ra, double dec) {
        double raDifference = Double.isNaN(ra) ? 0 : Math.abs(ra - getDouble(row, RA));
        if (raDifference > 180) {
            raDifference = Math.abs(Math.IEEEremainder(raDifference, 360));
        }
        double bound = raDifference * getDouble(row, DEC_COSINE)
                + (Double.isNaN(dec) ? 0 : Math.abs(dec - getDouble(row, DEC)));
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
