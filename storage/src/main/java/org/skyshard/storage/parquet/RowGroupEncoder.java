package org.skyshard.storage.parquet;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.storage.parquet.encoding.ByteSink;

/**
 * Encodes consecutive columns of a row group in memory, for {@link ParquetAssembler}, so that several threads can work
 * on one file. Reusable, by one thread at a time.
 */
public final class RowGroupEncoder {
    private final List<ColumnSchema> columns;
    /** One column at a time is gathered, so that it stays in the cache. */
    private final Map<DataType, ColumnBuilder> builders = new EnumMap<>(DataType.class);

    private final ByteSink bytes = new ByteSink();
    private final CountingOutputStream output = new CountingOutputStream(bytes);
    private final ColumnChunkWriter chunkWriter;
    private List<ColumnChunkWriter.WrittenChunk> chunks = List.of();
    private int rowCount;
    private boolean endsRowGroup;

    /** The offset of the first byte, as the chunks count offsets. */
    private long startOffset;

    /** {@code pageRowCount} is a multiple of 64. */
    public RowGroupEncoder(List<ColumnSchema> columns, int pageRowCount) {
        this.columns = List.copyOf(columns);

        chunkWriter = new ColumnChunkWriter(output, pageRowCount);
    }

    /** Replaces the contents by the columns {@code [firstColumn, endColumn)}. The bytes do not depend on earlier calls. */
    public void encodeColumns(List<Batch> batches, int firstColumn, int endColumn) throws IOException {
        endsRowGroup = endColumn == columns.size();
        rowCount = batches.stream().mapToInt(Batch::rowCount).sum();
        // Growing in steps would allocate three times the final size.
        bytes.reset();
        bytes.allocate(Math.toIntExact((long) rowCount
                * columns.subList(firstColumn, endColumn).stream()
                        .mapToInt(column -> ParquetTypes.getWidth(column.type()))
                        .sum()));
        bytes.reset();
        startOffset = output.getCount();
        chunks = new ArrayList<>();
        for (int column = firstColumn; column < endColumn && rowCount > 0; column++) {
            ColumnBuilder values = getEmptyBuilder(columns.get(column).type());
            values.reserve(rowCount);
            for (Batch batch : batches) {
                values.appendRange(batch.getColumn(column), 0, batch.rowCount());
            }
            chunks.add(chunkWriter.writeChunk(columns.get(column), values.getVector(), rowCount));
        }
    }

    private ColumnBuilder getEmptyBuilder(DataType type) {
        if (type == DataType.VARCHAR || type == DataType.BINARY) {
            // A cleared builder keeps a small dictionary, which would change the codes.
            return ColumnBuilder.create(type);
        }
        ColumnBuilder builder = builders.computeIfAbsent(type, ColumnBuilder::create);
        builder.clear();
        return builder;
    }

    boolean endsRowGroup() {
        return endsRowGroup;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Writes the columns once, at the end of {@code file}, and returns their chunks with their offsets there. */
    List<ColumnChunk> writeTo(CountingOutputStream file) throws IOException {
        List<ColumnChunk> metadata =
                chunks.stream().map(ColumnChunkWriter.WrittenChunk::metadata).toList();
        shiftOffsets(metadata, file.getCount() - startOffset);
        bytes.writeTo(file);
        return metadata;
    }

    /** The offsets of the pages count all bytes that this encoder has produced. */
    List<ColumnChunkWriter.WrittenChunk> getChunks() {
        return chunks;
    }

    static void shiftOffsets(List<ColumnChunk> chunks, long shift) {
        for (ColumnChunk chunk : chunks) {
            ColumnMetaData metadata = chunk.getMeta_data();
            metadata.setData_page_offset(metadata.getData_page_offset() + shift);
            if (metadata.isSetDictionary_page_offset()) {
                metadata.setDictionary_page_offset(metadata.getDictionary_page_offset() + shift);
            }
        }
    }
}
