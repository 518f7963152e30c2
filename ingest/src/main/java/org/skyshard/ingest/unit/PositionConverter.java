package org.skyshard.ingest.unit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.ingest.reader.input.TableFile;

/** Computes a table's ICRS position columns from the files' coordinates in another frame or unit. */
final class PositionConverter {
    /** As a REAL, the latitude of a pole in radians is rounded to beyond the pole. */
    private static final double RANGE_TOLERANCE = 1 + 1e-7;

    private final List<ColumnSchema> sources;
    private final SkyFrame frame;
    private final List<ColumnSchema> fileColumns;

    /** For each output column, its index in the file columns followed by ra and dec. */
    private final int[] outputIndexes;

    private PositionConverter(TableSchema projection, List<ColumnSchema> sources) {
        this.sources = sources;
        frame = SkyFrame.valueOf(sources.getFirst().getCoordinate().frame().toString());
        List<ColumnSchema> position = List.of(
                projection.columns().get(projection.raColumn()),
                projection.columns().get(projection.decColumn()));
        fileColumns = Stream.concat(BoundsColumns.getVisibleColumns(projection).stream(), sources.stream())
                .filter(column -> !position.contains(column))
                .distinct()
                .toList();
        List<ColumnSchema> available =
                Stream.concat(fileColumns.stream(), position.stream()).toList();
        outputIndexes = BoundsColumns.getVisibleColumns(projection).stream()
                .mapToInt(available::indexOf)
                .toArray();
    }

    /** Returns a converter that outputs {@code projection}, or null if the files have the position of {@code table}. */
    static @Nullable PositionConverter findConverter(TableSchema table, TableSchema projection) {
        List<ColumnSchema> sources =
                table.findPositionSources().stream().map(table.columns()::get).toList();
        return sources.isEmpty() ? null : new PositionConverter(projection, sources);
    }

    List<ColumnSchema> getFileColumns() {
        return fileColumns;
    }

    /** {@code rows} has the columns of {@link #getFileColumns}, and starts at the index {@code firstRow} in {@code file}. */
    Batch convertRows(Batch rows, TableFile file, long firstRow) {
        double[] ras = readDegrees(rows, sources.getFirst(), 360, file, firstRow);
        double[] decs = readDegrees(rows, sources.getLast(), 90, file, firstRow);
        if (!frame.equals(SkyFrame.ICRS)) {
            for (int row = 0; row < ras.length; row++) {
                double longitude = ras[row];
                ras[row] = SkyFrame.ICRS.getLongitude(frame, longitude, decs[row]);
                decs[row] = SkyFrame.ICRS.getLatitude(frame, longitude, decs[row]);
            }
        }
        List<ColumnVector> vectors = new ArrayList<>(rows.columns());
        vectors.addAll(List.of(new DoubleColumn(ras), new DoubleColumn(decs)));
        return new Batch(
                rows.rowCount(),
                Arrays.stream(outputIndexes).mapToObj(vectors::get).toList());
    }

    private double[] readDegrees(Batch rows, ColumnSchema source, int limit, TableFile file, long firstRow) {
        ColumnVector values = rows.getColumn(fileColumns.indexOf(source));
        double unitDegrees = source.getCoordinate().unit().getDegrees();
        double[] degrees = new double[rows.rowCount()];
        for (int row = 0; row < degrees.length; row++) {
            double angle = Positions.getValue(values, row) * unitDegrees;
            if (Math.abs(angle) > limit * RANGE_TOLERANCE) {
                throw file.createError(
                        firstRow + row,
                        source.name(),
                        "invalid position " + values.getObject(row) + " " + source.unit() + "; expected an angle from -"
                                + limit + " to " + limit + " degrees");
            }
            degrees[row] = Math.clamp(angle, -limit, limit);
        }
        return degrees;
    }
}
