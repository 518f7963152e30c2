package org.skyshard.ingest.reader.column;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.geometry.ShapeText;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.ingest.reader.input.TableFile;

/** Recognizes the geometry columns of files, and validates their values. */
public final class GeometryValues {
    private GeometryValues() {}

    /** Returns true for ObsCore's footprint column without a type. It is a REGION if {@link #isStcText} holds for all its rows. */
    public static boolean isUntypedFootprint(ColumnSchema column) {
        return column.geometryType() == null
                && column.type() == DataType.VARCHAR
                && column.name().equalsIgnoreCase("s_region")
                && AngleUnit.parse(column.unit()) == AngleUnit.DEGREE;
    }

    public static boolean isStcText(ColumnVector texts, int rowCount) {
        return IntStream.range(0, rowCount)
                .allMatch(row -> !(texts.getObject(row) instanceof String text) || ShapeText.isStcRegion(text));
    }

    /** Returns {@code rows}, which start at the index {@code firstRow} in {@code file}, with the stored form of a geometry column. */
    public static Batch normalizeColumn(Batch rows, int index, ColumnSchema column, TableFile file, long firstRow) {
        SkyFrame frame = SkyFrame.findFrame(column.getCoordinate().getEffectiveFrame());
        if (frame == null) {
            throw file.createError("the geometry " + column.name() + " is in the frame "
                    + column.getCoordinate().frame() + ", which cannot be converted; use " + SkyFrame.SYSTEM_NAMES);
        }
        ColumnBuilder values = ColumnBuilder.create(DataType.VARCHAR);
        for (int row = 0; row < rows.rowCount(); row++) {
            try {
                values.appendObject(
                        rows.getColumn(index).getObject(row) instanceof String text
                                ? ShapeText.normalizeText(text, Objects.requireNonNull(column.geometryType()), frame)
                                : null);
            } catch (SkyshardException e) {
                throw file.createError(firstRow + row, column.name(), String.valueOf(e.getMessage()));
            }
        }
        List<ColumnVector> vectors = new ArrayList<>(rows.columns());
        vectors.set(index, values.build());
        return new Batch(rows.rowCount(), vectors);
    }

    /** Updates both lists of an upload. It cannot declare types, so a column with an invalid value stays text. */
    public static void resolveColumns(List<ColumnSchema> columns, List<Batch> batches, TableFile file) {
        IntStream.range(0, columns.size()).forEach(index -> {
            if (isUntypedFootprint(columns.get(index))) {
                boolean isRegion =
                        batches.stream().allMatch(batch -> isStcText(batch.getColumn(index), batch.rowCount()));
                columns.set(index, columns.get(index).withGeometryType(isRegion ? GeometryType.REGION : null));
            }
            ColumnSchema column = columns.get(index);
            if (column.geometryType() != null) {
                try {
                    Collections.copy(
                            batches,
                            batches.stream()
                                    .map(batch -> normalizeColumn(batch, index, column, file, 0))
                                    .toList());
                } catch (SkyshardException _) {
                    columns.set(index, column.withGeometryType(null));
                }
            }
        });
    }
}
