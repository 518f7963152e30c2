package org.skyshard.storage.parquet;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;

/**
 * Encodes one row group at a time in memory, for {@link ParquetWriter#appendRowGroup}, so that several threads can work
 * on one file. Reusable, by one thread at a time.
 */
public final class RowGroupEncoder {
    private final List<ColumnSchema> columns;
    private final BatchBuilder rows;
    private final ByteSink bytes = new ByteSink();
    private final CountingOutputStream output = new CountingOutputStream(bytes);
    private final ColumnChunkWriter chunkWriter;
    private List<ColumnChunk> chunks = List.of();

    /** The offset of the row group's first byte, as its chunks count offsets. */
    private long startOffset;

    /** {@code pageRowCount} is a multiple of 64. */
    public RowGroupEncoder(List<ColumnSchema> columns, int pageRowCount) {
        this.columns = List.copyOf(columns);
        rows = new BatchBuilder(columns.stream().map(ColumnSchema::type).toList());
        chunkWriter = new ColumnChunkWriter(output, pageRowCount);
    }

    /** Replaces the row group by the rows of the batches. The bytes do not depend on earlier calls. */
    public void encodeRows(List<Batch> batches) throws IOException {
        rows.clear();
        rows.reserve(batches.stream().mapToInt(Batch::rowCount).sum());
        batches.forEach(rows::append);
        bytes.reset();
        startOffset = output.getCount();
        chunks = new ArrayList<>();
        Batch group = rows.getBatch();
        for (int column = 0; column < columns.size() && group.rowCount() > 0; column++) {
            chunks.add(chunkWriter
                    .writeChunk(columns.get(column), group.getColumn(column), group.rowCount())
                    .metadata());
        }
    }

    int getRowCount() {
        return rows.getRowCount();
    }

    /** Writes the row group once, at the end of {@code file}, and returns its chunks with their offsets there. */
    List<ColumnChunk> writeTo(CountingOutputStream file) throws IOException {
        long shift = file.getCount() - startOffset;
        for (ColumnChunk chunk : chunks) {
            ColumnMetaData metadata = chunk.getMeta_data();
            metadata.setData_page_offset(metadata.getData_page_offset() + shift);
            if (metadata.isSetDictionary_page_offset()) {
                metadata.setDictionary_page_offset(metadata.getDictionary_page_offset() + shift);
            }
        }
        bytes.writeTo(file);
        return chunks;
    }
}
