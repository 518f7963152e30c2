package org.skyshard.ingest.reader;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hardwood.metadata.FileMetaData;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.ValueConverter;
import org.skyshard.ingest.reader.input.TableFile;

/** A named index of evenly spaced integers, which pandas stores only in a Parquet file's metadata. */
record PandasRangeIndex(String name, long start, long step) {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** Returns null if the file has no such index, or the metadata is invalid or was written for other rows or columns. */
    static @Nullable PandasRangeIndex findIndex(FileMetaData metadata, List<String> storedNames) {
        String json = metadata.keyValueMetadata().get("pandas");
        if (json == null) {
            return null;
        }
        JsonNode index;
        try {
            index = MAPPER.readTree(json).path("index_columns").path(0);
        } catch (JsonProcessingException _) {
            return null;
        }
        long start = index.path("start").asLong();
        long step = index.path("step").asLong();
        String name = index.hasNonNull("name") ? index.get("name").asText() : "";
        return index.path("kind").asText().equals("range")
                        && !name.isBlank()
                        && ColumnNames.find(storedNames, name) < 0
                        && step != 0
                        && Math.ceilDiv(index.path("stop").asLong() - start, step) == metadata.numRows()
                ? new PandasRangeIndex(name, start, step)
                : null;
    }

    ColumnSchema getColumn() {
        return new ColumnSchema(name, DataType.BIGINT);
    }

    ColumnVector computeValues(TableFile file, ColumnSchema target, long firstRow, int rowCount) {
        ColumnBuilder builder = ColumnBuilder.create(target.type());
        ValueConverter converter = new ValueConverter(file, target, builder);
        for (long row = firstRow; row < firstRow + rowCount; row++) {
            converter.append(start + row * step, row);
        }
        return builder.build();
    }

    /** Returns a consumer of the other columns' batches, from {@code firstRow} on, that inserts the index at {@code columnIndex}. */
    Consumer<Batch> insertValues(
            TableFile file, long firstRow, ColumnSchema target, int columnIndex, Consumer<Batch> consumer) {
        AtomicLong nextRow = new AtomicLong(firstRow);
        return rows -> {
            List<ColumnVector> columns = new ArrayList<>(rows.columns());
            columns.add(columnIndex, computeValues(file, target, nextRow.getAndAdd(rows.rowCount()), rows.rowCount()));
            consumer.accept(new Batch(rows.rowCount(), columns));
        };
    }
}
