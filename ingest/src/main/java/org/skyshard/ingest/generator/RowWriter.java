package org.skyshard.ingest.generator;

import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.ingest.reader.column.ColumnTypes;

/** Fills a batch row by row; the values of a row are added in column order. */
final class RowWriter {
    private final BatchBuilder builder;
    private final ColumnBuilder[] columns;
    private int column;

    RowWriter(TableSchema table, int rowCount) {
        builder = new BatchBuilder(ColumnTypes.getTypes(table.columns()));
        builder.reserve(rowCount);
        columns = IntStream.range(0, builder.getColumnCount())
                .mapToObj(builder::getColumn)
                .toArray(ColumnBuilder[]::new);
    }

    /** Returns a column whose row i holds the string i, for {@link #addString}. */
    static ColumnVector createStrings(List<String> strings) {
        ColumnBuilder builder = ColumnBuilder.create(DataType.VARCHAR);
        strings.forEach(builder::appendObject);
        return builder.build();
    }

    void addLong(long value) {
        columns[column++].appendLong(value);
    }

    void addDouble(double value) {
        columns[column++].appendDouble(value);
    }

    void addDouble(double value, boolean isNull) {
        addDouble(isNull ? Double.NaN : value);
    }

    void addBoolean(boolean value) {
        columns[column++].appendBoolean(value);
    }

    void addString(ColumnVector strings, int row) {
        columns[column++].appendRow(strings, row);
    }

    void finishRow() {
        column = 0;
        builder.commitRows(1);
    }

    Batch build() {
        return builder.build();
    }
}
