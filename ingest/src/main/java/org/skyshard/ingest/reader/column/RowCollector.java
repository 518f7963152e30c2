package org.skyshard.ingest.reader.column;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/** Turns the rows of a row-oriented file into batches. */
public final class RowCollector {
    private final BatchBuilder builder;
    private final ValueConverter[] converters;
    private final Consumer<Batch> consumer;
    private long row;

    public RowCollector(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer) {
        this.row = split.firstRow();
        this.builder = new BatchBuilder(ColumnTypes.getTypes(columns));
        this.converters = new ValueConverter[columns.size()];
        this.consumer = consumer;
        Arrays.setAll(converters, index -> new ValueConverter(file, columns.get(index), builder.getColumn(index)));
    }

    public void append(int column, @Nullable Object value) {
        converters[column].append(value, row);
    }

    public void finishRow() {
        row++;
        builder.commitRows(1);
        if (builder.getRowCount() == Batch.TARGET_ROW_COUNT) {
            flush();
        }
    }

    public void flush() {
        if (builder.getRowCount() > 0) {
            consumer.accept(builder.build());
        }
    }
}
