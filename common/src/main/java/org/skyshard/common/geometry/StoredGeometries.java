package org.skyshard.common.geometry;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;

/**
 * Converts the geometries of a stored result to the number format of {@link ShapeText#formatNumber}. Up to version 0.4.0,
 * constructors used the format of CAST. Values are not validated, since a constructor accepts more than a cast does.
 */
public final class StoredGeometries {
    private StoredGeometries() {}

    /** Returns the indexes of the POINT, CIRCLE and POLYGON columns. */
    public static List<Integer> findColumnIndexes(List<ColumnSchema> columns) {
        return IntStream.range(0, columns.size())
                .filter(index -> {
                    GeometryType type = columns.get(index).geometryType();
                    return type != null && type.isNumeric();
                })
                .boxed()
                .toList();
    }

    /** Returns {@code rows} with the columns at {@code columnIndexes} converted. Closing the result closes {@code rows}. */
    public static BatchSource reformatRows(BatchSource rows, List<Integer> columnIndexes) {
        return columnIndexes.isEmpty()
                ? rows
                : new BatchSource() {
                    @Override
                    public @Nullable Batch readBatch() {
                        Batch batch = rows.readBatch();
                        return batch == null ? null : reformatBatch(batch, columnIndexes);
                    }

                    @Override
                    public void close() {
                        rows.close();
                    }
                };
    }

    private static Batch reformatBatch(Batch batch, List<Integer> columnIndexes) {
        List<ColumnVector> columns = new ArrayList<>(batch.columns());
        for (int index : columnIndexes) {
            columns.set(index, reformatColumn(columns.get(index), batch.rowCount()));
        }
        return new Batch(batch.rowCount(), columns);
    }

    private static ColumnVector reformatColumn(ColumnVector texts, int rowCount) {
        if (IntStream.range(0, rowCount)
                .noneMatch(row -> texts.getObject(row) instanceof String text && mayHaveCastFormat(text))) {
            return texts;
        }
        ColumnBuilder builder = ColumnBuilder.create(DataType.VARCHAR);
        for (int row = 0; row < rowCount; row++) {
            builder.appendObject(texts.getObject(row) instanceof String text ? reformatText(text) : null);
        }
        return builder.build();
    }

    private static boolean mayHaveCastFormat(String text) {
        return text.contains("e") || text.contains("0.000") || text.contains("360.0") || text.contains("inf");
    }

    private static String reformatText(String text) {
        if (!mayHaveCastFormat(text)) {
            return text;
        }
        String[] words = text.split(" ", -1);
        try {
            for (int index = 0; index < words.length; index++) {
                double number = Double.parseDouble(words[index].replace("inf", "Infinity"));
                boolean isLongitude = index % 2 == 0 && index + 1 < words.length;
                // A release of version 0.4.0 can have -0.0, and must remain equal to its copy.
                if (number != 0) {
                    words[index] = ShapeText.formatNumber(isLongitude && number == 360 ? 0 : number);
                }
            }
        } catch (NumberFormatException _) {
            return text;
        }
        return String.join(" ", words);
    }
}
