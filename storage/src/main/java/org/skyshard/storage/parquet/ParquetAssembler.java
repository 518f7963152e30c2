package org.skyshard.storage.parquet;

import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.storage.parquet.encoding.ByteSink;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * Concatenates the output of {@link RowGroupEncoder}s into a file. It keeps the footer serialized, in about 70 bytes for
 * each column chunk, since the footer's objects take several times that. For one thread at a time.
 */
public final class ParquetAssembler {
    /** In Thrift's compact protocol, a list header has a size below this in its upper four bits, or else a varint after it. */
    private static final int LONG_LIST_SIZE = 15;

    private final CountingOutputStream output;
    private final List<ColumnSchema> columns;
    private final Map<String, String> metadata;

    private final List<ColumnChunk> chunks = new ArrayList<>();
    private ByteString rowGroups = ByteString.EMPTY;
    private int rowGroupCount;
    private long rowGroupOffset = ParquetWriter.MAGIC.length;
    private long rowCount;
    private boolean footerOmitted;

    /** The bytes of the described row groups, which are in the file but not in {@link #output}. */
    private long describedBytes;

    /** Writes the file's header. {@code metadata} goes into the footer. */
    public ParquetAssembler(OutputStream output, List<ColumnSchema> columns, Map<String, String> metadata)
            throws IOException {
        this.output = new CountingOutputStream(output);
        this.columns = List.copyOf(columns);
        this.metadata = new TreeMap<>(metadata);
        this.output.write(ParquetWriter.MAGIC);
    }

    /** For a caller that has the footer already: {@link #serializeFooter} must not follow. */
    public void omitFooter() {
        footerOmitted = true;
    }

    /** Appends the next columns of the current row group, unless it has no rows. */
    public void appendColumns(RowGroupEncoder encoder) throws IOException {
        if (encoder.getRowCount() == 0) {
            return;
        }
        chunks.addAll(encoder.writeTo(output));
        if (footerOmitted) {
            chunks.clear();
        } else if (encoder.endsRowGroup()) {
            RowGroupEncoder.shiftOffsets(chunks, describedBytes);
            addRowGroup(
                    new RowGroup(chunks, output.getCount() + describedBytes - rowGroupOffset, encoder.getRowCount()));
            chunks.clear();
        }
    }

    /** Writes one row group by itself, a column at a time, and returns its metadata for {@link #addDescribedRowGroup}. */
    public static ByteString describeRowGroup(RowGroupEncoder encoder, List<Batch> batches, OutputStream output)
            throws IOException {
        return describeRowGroup(encoder, batches, output, new ArrayList<>());
    }

    /** Also adds each column's chunk to {@code writtenChunks}. */
    static ByteString describeRowGroup(
            RowGroupEncoder encoder,
            List<Batch> batches,
            OutputStream output,
            List<ColumnChunkWriter.WrittenChunk> writtenChunks)
            throws IOException {
        CountingOutputStream bytes = new CountingOutputStream(output);
        List<ColumnChunk> chunks = new ArrayList<>();
        for (int column = 0; column < batches.getFirst().columns().size(); column++) {
            encoder.encodeColumns(batches, column, column + 1);
            chunks.addAll(encoder.writeTo(bytes));
            writtenChunks.addAll(encoder.getChunks());
        }
        return serializeRowGroup(new RowGroup(chunks, bytes.getCount(), encoder.getRowCount()));
    }

    /** Adds a row group to the footer without its bytes, under this file's column names. */
    public void addDescribedRowGroup(ByteString description) throws IOException {
        RowGroup rowGroup = new RowGroup();
        try {
            rowGroup.read(new TCompactProtocol(new TIOStreamTransport(description.newInput())));
        } catch (TException e) {
            throw new IOException(e);
        }
        for (int column = 0; column < columns.size(); column++) {
            rowGroup.getColumns()
                    .get(column)
                    .getMeta_data()
                    .setPath_in_schema(ParquetTypes.getPath(columns.get(column)));
        }
        describedBytes += rowGroup.getTotal_byte_size();
        RowGroupEncoder.shiftOffsets(rowGroup.getColumns(), rowGroupOffset);
        addRowGroup(rowGroup);
    }

    private void addRowGroup(RowGroup rowGroup) throws IOException {
        // Until here, total_byte_size is the compressed size, as stored descriptions have it.
        long byteCount = rowGroup.getTotal_byte_size();
        rowGroups = rowGroups.concat(serializeRowGroup(rowGroup.setFile_offset(rowGroupOffset)
                .setTotal_compressed_size(byteCount)
                .setTotal_byte_size(ParquetWriter.sumUncompressedBytes(rowGroup.getColumns()))));
        rowGroupCount++;
        rowCount += rowGroup.getNum_rows();
        rowGroupOffset += byteCount;
    }

    /** Returns the bytes that end the file, without writing them. */
    public ByteString serializeFooter() throws IOException {
        byte[] emptyFooter = serializeMetadata(List.of());
        // The two footers first differ in the header of their list of row groups.
        int listOffset = Arrays.mismatch(emptyFooter, serializeMetadata(List.of(new RowGroup(List.of(), 0, 0))));
        ByteSink head = new ByteSink();
        head.write(emptyFooter, 0, listOffset);
        head.writeByte(Math.min(rowGroupCount, LONG_LIST_SIZE) << 4 | emptyFooter[listOffset]);
        if (rowGroupCount >= LONG_LIST_SIZE) {
            head.writeVarint(rowGroupCount);
        }
        ByteSink tail = new ByteSink();
        tail.write(emptyFooter, listOffset + 1, emptyFooter.length - listOffset - 1);
        tail.writeInt(head.size() + rowGroups.size() + tail.size());
        tail.writeBytes(ParquetWriter.MAGIC);
        return ByteString.copyFrom(head.toByteArray())
                .concat(rowGroups)
                .concat(ByteString.copyFrom(tail.toByteArray()));
    }

    private static ByteString serializeRowGroup(RowGroup rowGroup) throws IOException {
        ByteSink serializedRowGroup = new ByteSink();
        try {
            rowGroup.write(new TCompactProtocol(new TIOStreamTransport(serializedRowGroup)));
        } catch (TException e) {
            throw new IOException(e);
        }
        return ByteString.copyFrom(serializedRowGroup.getArray(), 0, serializedRowGroup.size());
    }

    private byte[] serializeMetadata(List<RowGroup> listedRowGroups) throws IOException {
        ByteSink bytes = new ByteSink();
        Util.writeFileMetaData(ParquetWriter.createFooter(columns, metadata, rowCount, listedRowGroups), bytes);
        return bytes.toByteArray();
    }
}
