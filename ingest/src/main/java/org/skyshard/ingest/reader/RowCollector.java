package org.skyshard.ingest.reader;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;

/** Turns the rows of a row-oriented file into batches. */
final class RowCollector {
    private final BatchBuilder builder;
    private final ValueConverter[] converters;
    private final Consumer<Batch> consumer;
    private long row;

    RowCollector(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer) {
        this.row = split.firstRow();
        this.builder = new BatchBuilder(ColumnTypes.getTypes(columns));
        this.converters = new ValueConverter[columns.size()];
        this.consumer = consumer;
        Arrays.setAll(converters, index -> new ValueConverter(file, columns.get(index), builder.getColumn(index)));
    }

    void append(int column, @Nullable Object value) {
        converters[column].append(value, row);
    }

    void finishRow() {
        row++;
        builder.commitRows(1);
        if (builder.getRowCount() == Batch.TARGET_ROW_COUNT) {
            flush();
        }
    }

    void flush() {
        if (builder.getRowCount() > 0) {
            consumer.accept(builder.build());
        }
    }
}
