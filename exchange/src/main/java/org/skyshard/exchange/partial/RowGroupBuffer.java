package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.exchange.protocol.MeasuredRowGroup;
import org.skyshard.exchange.protocol.RowGroupList;
import org.skyshard.exchange.protocol.StoredRowGroup;
import org.skyshard.executor.api.FrameCodec;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.storage.parquet.IndexedRowGroup;

/**
 * Collects the batches of a file with one partition, and writes them as {@link RowGroupFrames}. The thread that fills a row group
 * encodes it, while the others fill the next. Thread-safe.
 */
final class RowGroupBuffer {
    private static final long ROW_GROUP_BYTES = 3 << 20;

    /** Fewer bytes stay plain frames, unless they end a partial that has row groups. */
    private static final long MINIMUM_ROW_GROUP_BYTES = 1 << 20;

    /** Parquet can repeat a value that a batch holds once. Rows that might grow by more than this factor stay plain frames. */
    private static final int MAXIMUM_EXPANSION = 3;

    /** The heap of a vector apart from its values, which dominates in batches of a few rows. */
    private static final int VECTOR_OVERHEAD_BYTES = 48;

    /** Smaller batches are concatenated. */
    private static final int MINIMUM_BATCH_ROW_COUNT = 256;

    private static final int CONCATENATED_BATCH_COUNT = 16;
    private static final int LIST_BYTES = 256 << 10;

    private record Rows(List<Batch> batches, long frameBytes, long expandedBytes, long reservedBytes) {}

    interface FrameSink {
        PartialWriter.Position writeFrame(ByteString frame, int rowCount);
    }

    private final FrameSink sink;
    private final List<DataType> types;
    private final MemoryBudget memory;

    // Guarded by this.
    private List<Batch> batches = new ArrayList<>();
    private int smallBatchCount;
    private long byteCount;
    private long frameBytes;
    private long expandedBytes;
    private long reservedBytes;
    private final RowGroupList.Builder unlistedRowGroups = RowGroupList.newBuilder();
    private int unlistedBytes;
    private volatile long totalByteCount;
    private volatile boolean hasRowGroups;

    RowGroupBuffer(FrameSink sink, List<DataType> types, MemoryBudget memory) {
        this.sink = sink;
        this.types = types;
        this.memory = memory;
    }

    void addBatch(Batch batch) {
        Rows rows = appendBatch(Batches.copy(batch), computeExpandedBytes(batch));
        if (rows != null) {
            writeRows(rows, MINIMUM_ROW_GROUP_BYTES);
        }
    }

    /** Returns the size of the batch if every row had its own string or array. */
    private static long computeExpandedBytes(Batch batch) {
        long bytes = 0;
        for (ColumnVector column : batch.columns()) {
            if (column instanceof BytesColumn) {
                bytes += (long) Integer.BYTES * batch.rowCount()
                        + SegmentReader.sumValueLengths(column, 0, batch.rowCount());
            } else {
                bytes += Vectors.getByteSize(column, batch.rowCount());
            }
        }
        return bytes;
    }

    /** Returns the rows that are due to be written, if any. */
    private synchronized @Nullable Rows appendBatch(Batch batch, long batchExpandedBytes) {
        expandedBytes += batchExpandedBytes;
        batches.add(batch);
        smallBatchCount = batch.rowCount() < MINIMUM_BATCH_ROW_COUNT
                        && Batches.getByteSize(batch) < PartialWriter.GUARANTEED_BUFFER_BYTES
                ? smallBatchCount + 1
                : 0;
        if (smallBatchCount == CONCATENATED_BATCH_COUNT) {
            List<Batch> smallBatches = batches.subList(batches.size() - smallBatchCount, batches.size());
            // The copy has no spare capacity.
            Batch concatenated = Batches.copy(Batches.concatenate(types, smallBatches));
            smallBatches.clear();
            batches.add(concatenated);
            smallBatchCount = 0;
        }
        byteCount += Batches.getByteSize(batch);
        long encodedBytes = BatchCodec.computeEncodedBytes(batch);
        frameBytes += encodedBytes;
        totalByteCount += encodedBytes;
        long missingBytes =
                Math.max(0, byteCount + (long) VECTOR_OVERHEAD_BYTES * types.size() * batches.size() - reservedBytes);
        reservedBytes += missingBytes;
        if (!memory.tryReserve(missingBytes)) {
            memory.forceReserve(missingBytes);
            return reservedBytes > PartialWriter.GUARANTEED_BUFFER_BYTES ? takeRows() : null;
        }
        return Math.max(reservedBytes, expandedBytes) >= ROW_GROUP_BYTES ? takeRows() : null;
    }

    private synchronized Rows takeRows() {
        Rows rows = new Rows(batches, frameBytes, expandedBytes, reservedBytes);
        frameBytes = 0;
        expandedBytes = 0;
        batches = new ArrayList<>();
        smallBatchCount = 0;
        byteCount = 0;
        reservedBytes = 0;
        return rows;
    }

    private void writeRows(Rows rows, long minimumBytes) {
        if (rows.expandedBytes() < minimumBytes || rows.expandedBytes() > MAXIMUM_EXPANSION * rows.frameBytes()) {
            memory.release(rows.reservedBytes());
            rows.batches().forEach(batch -> sink.writeFrame(FrameCodec.encodeFrame(batch), batch.rowCount()));
            return;
        }
        IntSummaryStatistics rowCounts =
                rows.batches().stream().mapToInt(Batch::rowCount).summaryStatistics();
        int rowCount = Math.toIntExact(rowCounts.getSum());
        IndexedRowGroup rowGroup = encodeRows(rows);
        ByteString frame = RowGroupFrames.encodeRowGroup(
                rowGroup, rowCount, Math.clamp(rowCounts.getMax(), MINIMUM_BATCH_ROW_COUNT, Batch.TARGET_ROW_COUNT));
        hasRowGroups = true;

        PartialWriter.Position position = sink.writeFrame(frame, rowCount);
        addToList(StoredRowGroup.newBuilder()
                .setFirstRow(position.row())
                .setOffset(position.offset() + frame.size() - rowGroup.bytes().size())
                .setContents(MeasuredRowGroup.newBuilder()
                        .setRowCount(rowCount)
                        .setByteCount(rowGroup.rowGroupBytes())
                        .setChecksum(
                                FrameCodec.computeChecksum(rowGroup.bytes().substring(0, rowGroup.rowGroupBytes())))
                        .setMetadata(rowGroup.metadata()))
                .build());
        writeList(LIST_BYTES);
    }

    /** Frees the rows. */
    private IndexedRowGroup encodeRows(Rows rows) {
        try {
            return IndexedRowGroup.encodeRows(types, rows.batches());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            rows.batches().clear();
            memory.release(rows.reservedBytes());
        }
    }

    private synchronized void addToList(StoredRowGroup rowGroup) {
        unlistedRowGroups.addRowGroups(rowGroup);
        unlistedBytes += rowGroup.getSerializedSize();
    }

    private void writeList(int minimumBytes) {
        RowGroupList list;
        synchronized (this) {
            if (unlistedBytes < minimumBytes) {
                return;
            }
            list = unlistedRowGroups.build();
            unlistedRowGroups.clear();
            unlistedBytes = 0;
        }
        sink.writeFrame(RowGroupFrames.encodeList(list), 0);
    }

    /** Writes the remaining rows and the last list, after all calls of {@link #addBatch} have returned. */
    void flushRows() {
        writeRows(takeRows(), hasRowGroups ? 1 : MINIMUM_ROW_GROUP_BYTES);
        writeList(1);
    }

    void discardRows() {
        memory.release(takeRows().reservedBytes());
    }

    /** Returns the size of all batches so far without compression. */
    long getTotalByteCount() {
        return totalByteCount;
    }

    boolean hasRowGroups() {
        return hasRowGroups;
    }
}
