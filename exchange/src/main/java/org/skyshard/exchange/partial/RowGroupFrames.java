package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.exchange.protocol.RowGroupList;
import org.skyshard.executor.api.FrameCodec;
import org.skyshard.storage.parquet.IndexedRowGroup;
import org.skyshard.storage.parquet.ParquetTable;

/**
 * The two kinds of {@link FrameCodec} frames that only the results of jobs have, among plain ones. The body of a row group frame is the version byte 3,
 * the row counts of the group and of each decoded batch (4 big-endian bytes each), and an {@link IndexedRowGroup}. That of a list frame is the version byte 4 and
 * a {@link RowGroupList} of earlier row groups in the same file.
 */
final class RowGroupFrames {
    private static final byte ROW_GROUP_VERSION = 3;
    private static final byte LIST_VERSION = 4;
    private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;

    private RowGroupFrames() {}

    /** The frame ends with the bytes of {@code rowGroup}. */
    static ByteString encodeRowGroup(IndexedRowGroup rowGroup, int rowCount, int batchRowCount) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .put(ROW_GROUP_VERSION)
                .putInt(rowCount)
                .putInt(batchRowCount);
        return FrameCodec.wrapBody(ByteString.copyFrom(header.flip()).concat(rowGroup.bytes()));
    }

    static ByteString encodeList(RowGroupList list) {
        return FrameCodec.wrapBody(
                ByteString.copyFrom(new byte[] {LIST_VERSION}).concat(list.toByteString()));
    }

    static boolean isRowGroup(ByteBuffer body) {
        return body.get(0) == ROW_GROUP_VERSION;
    }

    static boolean isList(ByteBuffer body) {
        return body.get(0) == LIST_VERSION;
    }

    static ByteBuffer getSerializedList(ByteBuffer body) {
        return body.slice(1, body.limit() - 1);
    }

    /** Accepts the body of any frame of a result. */
    static int getRowCount(ByteBuffer body) {
        return isList(body) ? 0 : isRowGroup(body) ? body.getInt(1) : BatchCodec.readRowCount(body);
    }

    /** Returns batches that share nothing with {@code body} or with each other. */
    static BatchSource decodeRowGroup(ByteBuffer body) {
        int batchRowCount = body.getInt(1 + Integer.BYTES);
        ParquetTable table = IndexedRowGroup.openTable(body.slice(HEADER_BYTES, body.limit() - HEADER_BYTES));
        List<ColumnReader> readers = IntStream.range(0, table.getDirectory().getColumnCount())
                .mapToObj(table::openColumn)
                .toList();
        return new BatchSource() {
            private int firstRow;

            @Override
            public @Nullable Batch readBatch() {
                int rowCount = Math.min(batchRowCount, table.getRowCount() - firstRow);
                if (rowCount == 0) {
                    return null;
                }
                List<ColumnVector> columns = readers.stream()
                        .map(reader -> Vectors.copyRange(reader.read(firstRow, rowCount), 0, rowCount))
                        .toList();
                firstRow += rowCount;
                return new Batch(rowCount, columns);
            }
        };
    }
}
