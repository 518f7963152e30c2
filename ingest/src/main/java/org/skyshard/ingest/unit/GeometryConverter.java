package org.skyshard.ingest.unit;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.geometry.Shape;
import org.skyshard.common.geometry.ShapeText;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.FrameName;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.column.GeometryValues;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/** Validates the geometries of a table's files, and computes their {@link BoundsColumns}. */
final class GeometryConverter {
    private GeometryConverter() {}

    /** Removes the hidden columns that an exported file has, and types an {@code s_region} column, for which it reads that column. */
    static FileLayout inspectColumns(TableFile file, FileLayout layout) {
        List<ColumnSchema> columns = new ArrayList<>(layout.columns());
        while (columns.size() > 1 && BoundsColumns.isHidden(columns.getLast())) {
            columns.removeLast();
        }
        columns.replaceAll(column -> GeometryValues.isUntypedFootprint(column)
                        && layout.splits().stream().allMatch(split -> hasOnlyStcText(file, split, column))
                ? column.withGeometryType(GeometryType.REGION)
                : column);
        return new FileLayout(
                columns,
                layout.untypedColumns(),
                layout.typeErrors(),
                layout.splits(),
                layout.derivedColumn(),
                layout.absentExclusions());
    }

    private static boolean hasOnlyStcText(TableFile file, FileSplit split, ColumnSchema column) {
        AtomicBoolean isStcText = new AtomicBoolean(true);
        if (split.rowCount() > 0) {
            TableFiles.read(
                    file,
                    split,
                    List.of(column),
                    rows -> isStcText.set(
                            isStcText.get() && GeometryValues.isStcText(rows.getColumn(0), rows.rowCount())));
        }
        return isStcText.get();
    }

    /** {@code fileRows} has the visible columns of {@code table} with valid positions, and starts at the index {@code firstRow} in {@code file}. */
    static Batch convertRows(TableSchema table, Batch fileRows, TableFile file, long firstRow) {
        Batch rows = fileRows;
        for (BoundsColumns bounds : BoundsColumns.findAll(table)) {
            ColumnSchema column = table.columns().get(bounds.geometry());
            rows = GeometryValues.normalizeColumn(rows, bounds.geometry(), column, file, firstRow);
            List<ColumnVector> vectors = new ArrayList<>(rows.columns());
            vectors.addAll(computeBounds(
                    rows.getColumn(bounds.geometry()),
                    rows.rowCount(),
                    column.getCoordinate().getEffectiveFrame(),
                    Positions.getPositions(table, rows)));
            rows = new Batch(rows.rowCount(), vectors);
        }
        return rows;
    }

    private static List<ColumnVector> computeBounds(
            ColumnVector texts, int rowCount, FrameName frame, Positions positions) {
        String prefix = frame.equals(FrameName.ICRS) ? "" : frame + " ";
        double[] ras = new double[rowCount];
        double[] decs = new double[rowCount];
        double[] radii = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            Cone cone = new Cone(Double.NaN, Double.NaN, Double.NaN);
            if (texts.getObject(row) instanceof String text) {
                Shape shape = ShapeText.parseShape(prefix + text);
                double ra = positions.getRa(row);
                double dec = positions.getDec(row);
                cone = Double.isNaN(ra + dec)
                        ? shape.getBoundingCone()
                        : new Cone(ra, dec, shape.getMaximumDistance(ra, dec));
            }
            ras[row] = DegreeMath.normalizeLongitude(cone.ra());
            decs[row] = cone.dec();
            // Normalizing ra can round it.
            radii[row] = cone.radius() + (ras[row] == cone.ra() ? 0 : Sphere.TOLERANCE);
        }
        return List.of(new DoubleColumn(ras), new DoubleColumn(decs), new DoubleColumn(radii));
    }
}
