package org.skyshard.storage.parquet;

import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.storage.parquet.directory.BlockCache;
import org.skyshard.storage.parquet.directory.DirectoryRoot;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.RangeReader;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.proto.FileEntry;

/**
 * A Parquet row group that can be both copied into a file and decoded by itself.
 *
 * @param bytes the row group, its page directory, and then the length and CRC-32 of the directory's root, as 4 little-endian bytes each
 * @param rowGroupBytes the length of the row group alone
 * @param metadata for {@link ParquetAssembler#addDescribedRowGroup}
 */
public record IndexedRowGroup(ByteString bytes, int rowGroupBytes, ByteString metadata) {
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;
    private static final int INITIAL_BUFFER_BYTES = 256 << 10;

    /** {@code batches} have at least one row. */
    public static IndexedRowGroup encodeRows(List<DataType> types, List<Batch> batches) throws IOException {
        List<ColumnSchema> columns =
                types.stream().map(type -> new ColumnSchema("", type)).toList();
        ByteString.Output bytes = ByteString.newOutput(INITIAL_BUFFER_BYTES);
        CountingOutputStream output = new CountingOutputStream(bytes);
        List<ColumnChunkWriter.WrittenChunk> chunks = new ArrayList<>();
        ByteString metadata = ParquetAssembler.describeRowGroup(
                new RowGroupEncoder(columns, ParquetWriter.Layout.RESULT.pageRowCount()), batches, output, chunks);
        int rowGroupBytes = bytes.size();
        ByteSink root =
                new PageDirectoryWriter(columns, List.of(chunks)).writeBlocks(output, IntSequence.EMPTY, List.of());
        int rootChecksum = Checksums.computeCrc32(root.getArray(), root.size());
        root.writeInt(root.size());
        root.writeInt(rootChecksum);
        root.writeTo(output);
        return new IndexedRowGroup(bytes.toByteString(), rowGroupBytes, metadata);
    }

    /** Opens the {@link #bytes} that remain in {@code buffer}, which must not change while the table is read. */
    public static ParquetTable openTable(ByteBuffer buffer) {
        ByteBuffer bytes = buffer.slice().order(ByteOrder.LITTLE_ENDIAN);
        BufferSource source = new BufferSource(bytes);
        int trailerOffset = bytes.limit() - TRAILER_BYTES;
        byte[] root = new byte[bytes.getInt(trailerOffset)];
        bytes.get(trailerOffset - root.length, root);
        FileEntry.Builder entry = FileEntry.newBuilder()
                .setName("of a result")
                .setDirectoryChecksum(bytes.getInt(trailerOffset + Integer.BYTES));
        try {
            return new ParquetTable(
                    new PageDirectory("", new DirectoryRoot(root, entry), new BlockCache(0), source), source);
        } catch (IOException e) {
            throw source.reportCorruption(e);
        }
    }

    private record BufferSource(ByteBuffer bytes) implements RangeReader, PageSource {
        @Override
        public void readRange(long offset, int length, byte[] target) {
            bytes.get(Math.toIntExact(offset), target, 0, length);
        }

        @Override
        public void readPage(int column, int rowGroup, long offset, int length, byte[] target) {
            readRange(offset, length, target);
        }

        @Override
        public RuntimeException reportCorruption(IOException cause) {
            return new SkyshardException(
                    ErrorCode.CORRUPT_DATA, "a stored row group is damaged: " + cause.getMessage(), cause);
        }
    }
}
