package org.skyshard.ingest.reader.column;

import com.google.common.base.Strings;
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
    /** Ends a batch of long strings or arrays early. */
    private static final long MAXIMUM_BATCH_CHARACTER_COUNT = 4 << 20;

    private final BatchBuilder builder;
    private final ValueConverter[] converters;
    private final Consumer<Batch> consumer;
    private long row;
    private long characterCount;

    public RowCollector(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer) {
        this.row = split.firstRow();
        this.builder = new BatchBuilder(ColumnTypes.getTypes(columns));
        this.converters = new ValueConverter[columns.size()];
        this.consumer = consumer;
        Arrays.setAll(converters, index -> new ValueConverter(file, columns.get(index), builder.getColumn(index)));
    }

    public void append(int column, @Nullable Object value) {
        converters[column].append(value, row);
        characterCount += estimateLength(value);
    }

    private static long estimateLength(@Nullable Object value) {
        if (value instanceof ArrayCell array) {
            return array.elements().stream()
                    .mapToLong(element -> Double.BYTES + estimateLength(element))
                    .sum();
        }
        return value instanceof String text ? text.length() : 0;
    }

    /** Adds a whole row. {@code indexes} selects each column's field, which is empty if NULL. */
    public void addTextRow(List<String> fields, int[] indexes) {
        for (int column = 0; column < indexes.length; column++) {
            append(column, Strings.emptyToNull(fields.get(indexes[column])));
        }
        finishRow();
    }

    public void finishRow() {
        row++;
        builder.commitRows(1);
        if (builder.getRowCount() == Batch.TARGET_ROW_COUNT || characterCount >= MAXIMUM_BATCH_CHARACTER_COUNT) {
            flush();
        }
    }

    public void flush() {
        characterCount = 0;
        if (builder.getRowCount() > 0) {
            consumer.accept(builder.build());
        }
    }
}
