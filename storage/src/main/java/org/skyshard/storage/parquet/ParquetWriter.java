package org.skyshard.storage.parquet;

import com.google.common.collect.Lists;
import com.google.common.io.CountingOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.io.SpillAllocator;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.ColumnChunkWriter.WrittenChunk;
import org.skyshard.storage.parquet.directory.DirectoryRoot;
import org.skyshard.storage.parquet.directory.ValueSet;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.parquet.encoding.SplitPageEncoder;
import org.skyshard.storage.proto.FileEntry;

/**
 * Streams batches as Parquet, buffering one row group. It never closes the stream, and without {@link
 * #finish} the output has no footer, so no reader mistakes it for a whole file. For one thread.
 */
public final class ParquetWriter {
    static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    private static final int MAX_ROW_GROUP_ROW_COUNT = 1 << 20;
    private static final int OUTPUT_BUFFER_BYTES = 256 << 10;
    private static final long MIN_BUFFER_BYTES = 16 << 20;
    /** Short strings end a row group early, once its buffers reach this multiple of their nominal size. */
    private static final int MAX_BUFFER_RATIO = 3;

    /**
     * The sizes of a file's parts.
     *
     * @param pageRowCount a multiple of 64
     * @param bufferBytes the rows in memory, before encoding; a row group, unless the writer has a temporary file
     * @param indexed whether the file gets page indexes and a page directory, whose memory grows with the file
     * @param rowCopy whether an indexed file also holds its rows in row-major order
     * @param compressed whether floating-point columns without a dictionary are compressed, also with blocks that are slower to decode
     */
    public record Layout(int pageRowCount, int bufferBytes, boolean indexed, boolean rowCopy, boolean compressed) {
        public static final Layout RESULT = new Layout(16_384, 16 << 20, false);

        public Layout(int pageRowCount, int bufferBytes, boolean indexed) {
            this(pageRowCount, bufferBytes, indexed, false, false);
        }

        public Layout withCompression(boolean enabled) {
            return new Layout(pageRowCount, bufferBytes, indexed, rowCopy, enabled);
        }
    }

    private final CountingOutputStream output;
    private final List<ColumnSchema> columns;
    private final Map<String, String> metadata;
    private final Layout layout;
    private final List<DataType> types;
    private final int[] textColumns;
    private final int bufferRowCount;
    private final long maximumBufferBytes;
    private final BatchBuilder buffer;
    private final ColumnChunkWriter chunkWriter;
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private final List<List<WrittenChunk>> writtenChunks = new ArrayList<>();
    private final RowCopyWriter rowCopyWriter;
    private PageMetadata pageMetadata = new PageMetadata(SpillAllocator.createInHeap());
    private long pageIndexOffset;
    private @Nullable RowGroupSpill spill;
    private @Nullable ValueSetWriter valueSets;
    private IntSequence childOffsets = IntSequence.EMPTY;
    private int rowGroupRowCount;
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
        int rows = Math.min(MAX_ROW_GROUP_ROW_COUNT, layout.bufferBytes / Math.max(1, rowWidth));
        bufferRowCount = Math.max(1, rows / layout.pageRowCount) * layout.pageRowCount;
        types = columns.stream().map(ColumnSchema::type).toList();
        textColumns = IntStream.range(0, types.size())
                .filter(column -> types.get(column) == DataType.VARCHAR)
                .toArray();
        boolean hasArrays = types.stream().anyMatch(DataType::isArray);
        maximumBufferBytes = Math.max(MIN_BUFFER_BYTES, (hasArrays ? 1L : MAX_BUFFER_RATIO) * layout.bufferBytes);
        buffer = new BatchBuilder(types);
        rowCopyWriter = new RowCopyWriter(this.output, types);
        chunkWriter = new ColumnChunkWriter(this.output, layout.pageRowCount);

        if (layout.compressed) {
            chunkWriter.enableCompression(new SplitPageEncoder(true, false));
        }
        this.output.write(MAGIC);
    }

    /** Returns the rows of a row group without a temporary file. */
    public int getBufferRowCount() {
        return bufferRowCount;
    }

    /** Lets row groups grow to {@code groupRowCount} rows in an empty file, which the caller closes. */
    public void setTemporaryFile(FileChannel file, int groupRowCount) {
        spill = new RowGroupSpill(file, types, layout.bufferBytes / 3);
        rowGroupRowCount = groupRowCount;
    }

    /** Before the first row, makes an indexed file list the values of its columns that have few. */
    public void enableValueSets() {
        valueSets = new ValueSetWriter();
    }

    /** Before the first row, selects the memory for the metadata of pages, which grows with the file. */
    public void setMetadataAllocator(SpillAllocator allocator) {
        pageMetadata = new PageMetadata(allocator);
    }

    /**
     * Makes this the file of a child table, before the first row. The page directory stores {@code offsets}, and
     * floating-point columns are compressed for each parent.
     */
    public void setChildOffsets(IntSequence offsets) {
        childOffsets = offsets;
        chunkWriter.enableCompression(new SplitPageEncoder(layout.compressed, true));
    }

    /** Replaces what the page directory stores in place of the child offsets. Call it after the last row. */
    public void replaceChildOffsets(IntSequence storedOffsets) throws IOException {
        writeRowGroup(buffer.build());
        childOffsets = storedOffsets;
    }

    /** Copies the batch's rows. */
    public void write(Batch batch) throws IOException {
        int written = 0;
        while (written < batch.rowCount()) {
            int count = Math.min(
                    batch.rowCount() - written, layout.pageRowCount - buffer.getRowCount() % layout.pageRowCount);
            count = Batches.limitRowCount(batch, types, written, count, Batch.TARGET_ARRAY_BYTES);
            buffer.appendRange(batch, written, count);
            written += count;
            if (buffer.getRowCount() == bufferRowCount) {
                writeFullBuffer();
                buffer.clear();
            } else if (buffer.getRetainedBytes() > maximumBufferBytes || isFullOfLongTexts()) {
                writeRowGroup(buffer.build());
            }
        }
    }

    /** Writes the remaining rows and the footer, and flushes the stream. */
    public void finish() throws IOException {
        writeRowGroup(buffer.build());
        writeFooter();
    }

    /** Finishes a file with an indexed layout, and returns its entry without the name and checksum. */
    public FileEntry.Builder finishIndexed() throws IOException {
        writeRowGroup(buffer.build());
        PageDirectoryWriter directory = new PageDirectoryWriter(columns, writtenChunks);
        List<ValueSet> sets = valueSets == null ? List.of() : valueSets.writeSets(output);
        ByteSink root = directory.writeBlocks(output, childOffsets, rowCopyWriter.getIndexBlocks());
        DirectoryRoot.appendValueSets(root, sets);
        byte[] bytes = root.toByteArray();
        FileEntry.Builder entry = FileEntry.newBuilder()
                .setRowCount(Math.toIntExact(rowCount))
                .addAllColumns(directory.summarizeColumns())
                .setDirectoryOffset(output.getCount())
                .setDirectoryLength(bytes.length)
                .setDirectoryChecksum(Checksums.computeCrc32(bytes, bytes.length));
        metadata.put(
                "skyshard.page_directory",
                "version="
                        + DirectoryRoot.chooseVersion(
                                childOffsets.size(),
                                !rowCopyWriter.getIndexBlocks().isEmpty()) + ",offset=" + output.getCount() + ",length="
                        + bytes.length);
        output.write(bytes);
        writeFooter();
        return entry.setSize(output.getCount());
    }

    /** Long texts get half of the nominal buffer, since they are copied as it grows and again for their page. */
    private boolean isFullOfLongTexts() {
        long textBytes = 0;
        for (int column : textColumns) {
            BytesDictionary texts = ((BytesColumn) buffer.getColumn(column).getVector()).dictionary();
            textBytes += texts.offsets()[texts.size()];
        }
        return textBytes >= Math.max(MIN_BUFFER_BYTES, layout.bufferBytes / 2)
                && textBytes >= (long) Batch.LONG_TEXT_BYTES * buffer.getRowCount();
    }

    /** Counts a text for each row that repeats it, as a PLAIN page does. */
    private boolean hasLongTexts(Batch rows) {
        long byteLimit = (long) Batch.LONG_TEXT_BYTES * rows.rowCount();
        return Batches.limitRowCount(rows, types, DataType.VARCHAR::equals, 0, rows.rowCount(), byteLimit)
                < rows.rowCount();
    }

    private void writeFullBuffer() throws IOException {
        Batch rows = buffer.getBatch();
        if (spill == null || spill.getRowCount() + rows.rowCount() >= rowGroupRowCount || spill.isFull()) {
            writeRowGroup(rows);
        } else {
            beginPart(rows);
            spill.addPart(rows);
        }
    }

    /** The first part of a row group determines its page size. */
    private void beginPart(Batch rows) throws IOException {
        if (spill == null || spill.getRowCount() == 0) {
            chunkWriter.setPageRowCount(choosePageRowCount(rows));
        }
        if (layout.rowCopy) {
            rowCopyWriter.writeRows(rows, chunkWriter.getPageRowCount());
        }
    }

    /** Halves the layout's page size until each page's arrays and long texts fit a batch, or no multiple of 64 would remain. */
    private int choosePageRowCount(Batch rows) {
        Predicate<DataType> isCounted = hasLongTexts(rows) ? DataType::isBytes : DataType::isArray;
        int pageRowCount = layout.pageRowCount;
        for (int row = 0; row < rows.rowCount() && pageRowCount % (2 * Long.SIZE) == 0; ) {
            int count = Math.min(pageRowCount, rows.rowCount() - row);
            if (Batches.limitRowCount(rows, types, isCounted, row, count, Batch.TARGET_ARRAY_BYTES) < count) {
                pageRowCount /= 2;
            } else {
                row += count;
            }
        }
        return pageRowCount;
    }

    /** Writes the spilled rows and then {@code lastRows} as one row group. */
    private void writeRowGroup(Batch lastRows) throws IOException {
        int groupRowCount = lastRows.rowCount() + (spill == null ? 0 : spill.getRowCount());
        if (groupRowCount == 0) {
            return;
        }
        beginPart(lastRows);
        if (childOffsets.size() > 0) {
            chunkWriter.beginChildRowGroup(IntStream.range(1, childOffsets.size())
                    .filter(parent -> childOffsets.getValue(parent) > childOffsets.getValue(parent - 1))
                    .map(parent -> childOffsets.getValue(parent) - (int) rowCount)
                    .filter(row -> row > 0 && row < groupRowCount)
                    .toArray());
        }
        long offset = output.getCount();
        List<ColumnChunk> chunks = new ArrayList<>();
        if (spill != null && spill.getRowCount() > 0) {
            spill.drainColumns(lastRows, (column, values) -> chunks.add(writeChunk(column, values, groupRowCount)));
        } else {
            for (int column = 0; column < columns.size(); column++) {
                chunks.add(writeChunk(column, lastRows.getColumn(column), groupRowCount));
            }
        }
        List<WrittenChunk> storedChunks =
                pageMetadata.listChunks((long) rowGroups.size() * columns.size(), columns.size());
        writtenChunks.add(storedChunks);
        rowGroups.add(new RowGroup(
                        Lists.transform(
                                storedChunks,
                                chunk -> pageMetadata.locatePageIndexes(chunk.metadata(), pageIndexOffset)),
                        sumUncompressedBytes(chunks),
                        groupRowCount)
                .setFile_offset(offset)
                .setTotal_compressed_size(output.getCount() - offset));
        rowCount += groupRowCount;
    }

    private ColumnChunk writeChunk(int column, ColumnVector values, int groupRowCount) throws IOException {
        WrittenChunk chunk = chunkWriter.writeChunk(
                columns.get(column), values, groupRowCount, (words, count, isDictionary, hasNull) -> {
                    if (valueSets != null) {
                        valueSets.addWords(column, types.get(column), words, count, isDictionary, hasNull);
                    }
                });
        pageMetadata.addChunk(chunk, layout.indexed);
        return chunk.metadata();
    }

    static long sumUncompressedBytes(List<ColumnChunk> chunks) {
        return chunks.stream()
                .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
                .sum();
    }

    static FileMetaData createFooter(
            List<ColumnSchema> columns, Map<String, String> metadata, long rowCount, List<RowGroup> rowGroups) {
        List<SchemaElement> schema = new ArrayList<>();
        schema.add(new SchemaElement("schema").setNum_children(columns.size()));
        columns.forEach(column -> schema.addAll(ParquetTypes.toSchemaElements(column)));
        FileMetaData footer = new FileMetaData(2, schema, rowCount, rowGroups)
                .setCreated_by("skyshard version 1.0.0")
                .setColumn_orders(Collections.nCopies(columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
        metadata.forEach((key, value) -> footer.addToKey_value_metadata(new KeyValue(key).setValue(value)));
        return footer;
    }

    private void writeFooter() throws IOException {
        pageIndexOffset = output.getCount();
        pageMetadata.writePageIndexes(output);
        long footerOffset = output.getCount();
        Util.writeFileMetaData(createFooter(columns, metadata, rowCount, rowGroups), output);
        ByteSink tail = new ByteSink();
        tail.writeInt(Math.toIntExact(output.getCount() - footerOffset));
        tail.writeBytes(MAGIC);
        tail.writeTo(output);
        output.flush();
    }
}
