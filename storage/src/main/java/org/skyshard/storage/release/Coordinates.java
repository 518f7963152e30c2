package org.skyshard.storage.release;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.CoordinateRange;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;

/** Access to the ra and dec columns of a table. */
public final class Coordinates {
    private Coordinates() {}

    /** Returns NaN for NULL, and for every row if {@code column} is {@link TableSchema#NO_COLUMN}. */
    static double[] readCoordinate(Batch batch, int column) {
        if (column != TableSchema.NO_COLUMN) {
            return toDoubles(batch.getColumn(column), batch.rowCount());
        }
        double[] nulls = new double[batch.rowCount()];
        Arrays.fill(nulls, Double.NaN);
        return nulls;
    }

    /** Returns a numeric column's values, with NaN for NULL. The array may be the column's own. */
    public static double[] toDoubles(ColumnVector column, int rowCount) {
        if (column instanceof DoubleColumn(double[] values)) {
            return values;
        }
        double[] values = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            if (column instanceof FloatColumn(float[] floats)) {
                values[row] = floats[row];
            } else {
                values[row] = column.getObject(row) instanceof Number number ? number.doubleValue() : Double.NaN;
            }
        }
        return values;
    }

    /** Limits half-open ra ranges, such as that of {@code ra < 10}, to the stored values; otherwise they wrap around. */
    public static List<SkyRegion> narrowRegions(List<SkyRegion> regions, TableSchema table) {
        ColumnStatistics ra = table.statistics().get(table.raColumn());
        return regions.stream()
                .map(region ->
                        region instanceof CoordinateRange range && (range.minimumRa() > 0 || range.maximumRa() < 360)
                                ? new CoordinateRange(
                                        Math.max(range.minimumRa(), ra.minimum()),
                                        Math.min(range.maximumRa(), ra.maximum()),
                                        range.minimumDec(),
                                        range.maximumDec())
                                : region)
                .toList();
    }
}
