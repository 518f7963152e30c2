package org.skyshard.storage.parquet;

import com.google.common.io.CountingOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.storage.FileEntry;
import org.skyshard.storage.parquet.ColumnChunkWriter.WrittenChunk;

/**
 * Streams batches as uncompressed Parquet, buffering one row group. It never closes the stream, and without {@link
 * #finish} the output has no footer, so no reader mistakes it for a whole file. For one thread.
 */
public final class ParquetWriter {
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    private static final int MAX_ROW_GROUP_ROW_COUNT = 1 << 20;
    private static final int OUTPUT_BUFFER_BYTES = 256 << 10;
    /** Long strings end a row group early, once its buffers reach this multiple of their nominal size. */
    private static final int MAX_BUFFER_RATIO = 3;

    /**
     * The sizes of a file's parts.
     *
     * @param pageRowCount a multiple of 64
     * @param rowGroupBytes before encoding
     * @param indexed whether the file gets page indexes and a page directory, whose memory grows with the file
     */
    public record Layout(int pageRowCount, int rowGroupBytes, boolean indexed) {
        public static final Layout RESULT = new Layout(16_384, 16 << 20, false);
    }

    private final CountingOutputStream output;
    private final List<ColumnSchema> columns;
    private final Map<String, String> metadata;
    private final Layout layout;
    private final int rowGroupRowCount;
    private final BatchBuilder buffer;
    private final ColumnChunkWriter chunkWriter;
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private final List<List<WrittenChunk>> indexedChunks = new ArrayList<>();
    private long rowCount;

    /** Creates a writer for a query result. {@code metadata} goes into the footer. */
    public ParquetWriter(OutputStream output, List<ColumnSchema> columns, Map<String, String> metadata)
            throws IOException {
        this(output, columns, metadata, Layout.RESULT);
    }

    public ParquetWriter(OutputStream output, List<ColumnSchema> columns, Map<String, String> metadata, Layout layout)
            throws IOException {
        this.output = new CountingOutputStream(new BufferedOutputStream(output, OUTPUT_BUFFER_BYTES));
        this.columns = List.copyOf(columns);
        this.metadata = new TreeMap<>(metadata);
        this.layout = layout;
        int rowWidth = columns.stream()
                .mapToInt(column -> ParquetTypes.getWidth(column.type()))
                .sum();
        int rows = Math.min(MAX_ROW_GROUP_ROW_COUNT, layout.rowGroupBytes / Math.max(1, rowWidth));
        rowGroupRowCount = Math.max(1, rows / layout.pageRowCount) * layout.pageRowCount;
        buffer = new BatchBuilder(columns.stream().map(ColumnSchema::type).toList());
        chunkWriter = new ColumnChunkWriter(this.output, layout.pageRowCount);
        this.output.write(MAGIC);
    }

    /** Copies the batch's rows. */
    public void write(Batch batch) throws IOException {
        int written = 0;
        while (written < batch.rowCount()) {
            int count = Math.min(
                    batch.rowCount() - written, layout.pageRowCount - buffer.getRowCount() % layout.pageRowCount);
            buffer.appendRange(batch, written, count);
            written += count;
            if (buffer.getRowCount() == rowGroupRowCount) {
                writeRowGroup(buffer.getBatch());
                buffer.clear();
            } else if (buffer.getRetainedBytes() > Math.max(1L << 24, (long) MAX_BUFFER_RATIO * layout.rowGroupBytes)) {
                writeRowGroup(buffer.build());
            }
        }
    }

    /** Appends the encoder's row group, unless it is empty. Requires a layout that is not indexed, and no {@link #write}. */
    public void appendRowGroup(RowGroupEncoder encoder) throws IOException {
        if (encoder.getRowCount() > 0) {
            long offset = output.getCount();
            addRowGroup(encoder.writeTo(output), offset, encoder.getRowCount());
        }
    }

    /** Writes the remaining rows and the footer, and flushes the stream. */
    public void finish() throws IOException {
        writeRowGroup(buffer.build());
        writeFooter();
    }

    /**
     * Finishes a file with an indexed layout.
     *
     * @param childOffsets stored in the page directory; empty unless the file holds a child table
     * @return the file's entry, without its name and checksum
     */
    public FileEntry.Builder finishIndexed(int[] childOffsets) throws IOException {
        writeRowGroup(buffer.build());
        PageDirectoryBuilder directory = new PageDirectoryBuilder(columns, layout.pageRowCount, indexedChunks);
        byte[] bytes = directory.build(childOffsets).toBytes();
        FileEntry.Builder entry = FileEntry.newBuilder()
                .setRowCount(Math.toIntExact(rowCount))
                .addAllColumns(directory.summarizeColumns())
                .setDirectoryOffset(output.getCount())
                .setDirectoryLength(bytes.length)
                .setDirectoryChecksum(PageDirectory.computeChecksum(bytes, bytes.length));
        metadata.put(
                "skyshard.page_directory",
                "version=" + PageDirectory.FORMAT_VERSION + ",offset=" + output.getCount() + ",length=" + bytes.length);
        output.write(bytes);
        writeFooter();
        return entry.setSize(output.getCount());
    }

    private void writeRowGroup(Batch rows) throws IOException {
        if (rows.rowCount() == 0) {
            return;
        }
        long offset = output.getCount();
        List<WrittenChunk> chunks = new ArrayList<>();
        for (int column = 0; column < columns.size(); column++) {
            chunks.add(chunkWriter.writeChunk(columns.get(column), rows.getColumn(column), rows.rowCount()));
        }
        addRowGroup(chunks.stream().map(WrittenChunk::metadata).toList(), offset, rows.rowCount());
        if (layout.indexed) {
            indexedChunks.add(chunks);
        }
    }

    private void addRowGroup(List<ColumnChunk> chunks, long offset, int groupRowCount) {
        long size = output.getCount() - offset;
        rowGroups.add(
                new RowGroup(chunks, size, groupRowCount).setFile_offset(offset).setTotal_compressed_size(size));
        rowCount += groupRowCount;
    }

    private void writePageIndexes() throws IOException {
        List<WrittenChunk> chunks = indexedChunks.stream().flatMap(List::stream).toList();
        for (WrittenChunk chunk : chunks) {
            ColumnIndex index = chunk.columnIndex();
            if (index != null) {
                long offset = output.getCount();
                Util.writeColumnIndex(index, output);
                chunk.metadata().setColumn_index_offset(offset).setColumn_index_length(countBytesSince(offset));
            }
        }
        for (WrittenChunk chunk : chunks) {
            long offset = output.getCount();
            Util.writeOffsetIndex(chunk.offsetIndex(), output);
            chunk.metadata().setOffset_index_offset(offset).setOffset_index_length(countBytesSince(offset));
        }
    }

    private void writeFooter() throws IOException {
        writePageIndexes();
        List<SchemaElement> schema = new ArrayList<>();
        schema.add(new SchemaElement("schema").setNum_children(columns.size()));
        columns.forEach(column -> schema.add(ParquetTypes.toSchemaElement(column)));
        FileMetaData footer = new FileMetaData(2, schema, rowCount, rowGroups)
                .setCreated_by("skyshard version 1.0.0")
                .setColumn_orders(Collections.nCopies(columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
        metadata.forEach((key, value) -> footer.addToKey_value_metadata(new KeyValue(key).setValue(value)));
        ByteSink tail = new ByteSink();
        Util.writeFileMetaData(footer, tail);
        tail.writeInt(tail.size());
        tail.writeBytes(MAGIC);
        tail.writeTo(output);
        output.flush();
    }

    private int countBytesSince(long offset) {
        return Math.toIntExact(output.getCount() - offset);
    }
}
