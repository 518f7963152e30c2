package org.skyshard.storage.parquet;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.Util;
import org.skyshard.common.io.SpillAllocator;
import org.skyshard.common.io.SpillableArray;
import org.skyshard.storage.parquet.ColumnChunkWriter.WrittenChunk;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.LittleEndian;
import org.skyshard.storage.parquet.encoding.PageEntry;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Keeps the metadata of a file's column chunks and pages in serialized form until the file ends. For one thread. */
final class PageMetadata {
    /** The row count, the rows of a page, and the page count. The dictionary's entry, the pages' entries and the ColumnChunk follow. */
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private static final int COPY_BYTES = 64 << 10;

    private final SpillableArray records;
    private final SpillableArray recordOffsets;
    private final SpillableArray columnIndexes;
    private final SpillableArray offsetIndexes;
    private final ByteSink buffer = new ByteSink();

    PageMetadata(SpillAllocator allocator) {
        records = new SpillableArray(allocator);
        recordOffsets = new SpillableArray(allocator);
        columnIndexes = new SpillableArray(allocator);
        offsetIndexes = new SpillableArray(allocator);
        recordOffsets.appendLong(0);
    }

    /** Returns a list that computes an element at each access. */
    static <T> List<T> createView(int size, IntFunction<T> getElement) {
        return Lists.transform(ContiguousSet.closedOpen(0, size).asList(), getElement::apply);
    }

    void addChunk(WrittenChunk chunk, boolean isIndexed) throws IOException {
        ColumnChunk metadata = chunk.metadata();
        ColumnIndex index = chunk.columnIndex();
        if (isIndexed && index != null) {
            Util.writeColumnIndex(index, buffer);
            metadata.setColumn_index_offset(columnIndexes.getByteCount()).setColumn_index_length(buffer.size());
            moveBuffer(columnIndexes);
        }
        if (isIndexed) {
            Util.writeOffsetIndex(chunk.offsetIndex(), buffer);
            metadata.setOffset_index_offset(offsetIndexes.getByteCount()).setOffset_index_length(buffer.size());
            moveBuffer(offsetIndexes);
        }
        List<PageEntry> pages = isIndexed ? chunk.pages() : List.of();
        buffer.writeInt(chunk.rowCount());
        buffer.writeInt(chunk.pageRowCount());
        buffer.writeInt(pages.size());
        chunk.dictionary().writeTo(buffer);
        pages.forEach(page -> page.writeTo(buffer));
        try {
            metadata.write(new TCompactProtocol(new TIOStreamTransport(buffer)));
        } catch (TException e) {
            throw new IOException(e);
        }
        moveBuffer(records);
        recordOffsets.appendLong(records.getByteCount());
    }

    /** Returns the chunks from {@code firstIndex} on, without their page indexes. The offsets of those are relative. */
    List<WrittenChunk> listChunks(long firstIndex, int count) {
        return createView(count, index -> readChunk(firstIndex + index));
    }

    void writePageIndexes(OutputStream output) throws IOException {
        for (SpillableArray bytes : List.of(columnIndexes, offsetIndexes)) {
            for (long offset = 0; offset < bytes.getByteCount(); offset += COPY_BYTES) {
                output.write(bytes.copyBytes(offset, Math.min(bytes.getByteCount(), offset + COPY_BYTES)));
            }
        }
    }

    /** Makes the offsets of the chunk's page indexes absolute, given where {@link #writePageIndexes} started. */
    ColumnChunk locatePageIndexes(ColumnChunk chunk, long fileOffset) {
        if (chunk.isSetColumn_index_offset()) {
            chunk.setColumn_index_offset(fileOffset + chunk.getColumn_index_offset());
        }
        if (chunk.isSetOffset_index_offset()) {
            chunk.setOffset_index_offset(fileOffset + columnIndexes.getByteCount() + chunk.getOffset_index_offset());
        }
        return chunk;
    }

    private WrittenChunk readChunk(long index) {
        byte[] bytes = records.copyBytes(recordOffsets.getLong(index), recordOffsets.getLong(index + 1));
        int entryCount = LittleEndian.getInt(bytes, 2 * Integer.BYTES) + 1;
        List<PageEntry> entries =
                createView(entryCount, entry -> PageEntry.parse(bytes, HEADER_BYTES + entry * PageEntry.STORED_BYTES));
        int offset = HEADER_BYTES + entryCount * PageEntry.STORED_BYTES;
        try {
            ColumnChunk metadata = new ColumnChunk();
            metadata.read(new TCompactProtocol(
                    new TIOStreamTransport(new ByteArrayInputStream(bytes, offset, bytes.length - offset))));
            return new WrittenChunk(
                    LittleEndian.getInt(bytes, 0),
                    LittleEndian.getInt(bytes, Integer.BYTES),
                    metadata,
                    null,
                    new OffsetIndex(),
                    entries.getFirst(),
                    entries.subList(1, entryCount));
        } catch (TException e) {
            throw new UncheckedIOException(new IOException(e));
        }
    }

    private void moveBuffer(SpillableArray target) {
        target.appendBytes(buffer.getArray(), 0, buffer.size());
        buffer.reset();
    }
}
