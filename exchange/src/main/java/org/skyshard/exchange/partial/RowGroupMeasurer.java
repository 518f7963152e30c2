package org.skyshard.exchange.partial;

import com.google.common.collect.Streams;
import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.skyshard.cluster.node.Counters;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.MeasureRowGroupsRequest;
import org.skyshard.exchange.protocol.MeasureRowGroupsResponse;
import org.skyshard.storage.parquet.ParquetAssembler;
import org.skyshard.storage.parquet.ParquetWriter;
import org.skyshard.storage.parquet.RowGroupEncoder;

/** A worker's part in finding the layout of a result's Parquet file. Thread-safe. */
public final class RowGroupMeasurer {
    /** Change it whenever the bytes of any result format change, so that neither a download nor a layout is used across versions. */
    public static final int ENCODING_VERSION = 8;

    private final PartialFetcher fetcher;
    private final int memoryMebibytes;
    private final AdmissionQueue memory;
    private final LongAdder sectionCount;

    /** {@code pool} bounds the rows of all requests together. */
    public RowGroupMeasurer(PartialFetcher fetcher, MemoryPool pool, Counters counters) {
        sectionCount = counters.getCounter("measured_sections");
        this.fetcher = fetcher;
        memoryMebibytes = Math.toIntExact(pool.getMaximumBytes() >> 20);
        memory = AdmissionQueue.createForMemory(pool, 1 << 20);
    }

    public MeasureRowGroupsResponse measureRowGroups(MeasureRowGroupsRequest request)
            throws IOException, InterruptedException {
        if (request.getEncodingVersion() != ENCODING_VERSION) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "the request has encoding version " + request.getEncodingVersion() + ", expected "
                            + ENCODING_VERSION);
        }
        // The segment, the encoder's arrays for one column, and the blocks that are read ahead.
        int mebibytes =
                (request.getSegmentBytes() >> 20) * (request.getColumnNamesCount() + 6) / request.getColumnNamesCount()
                        + 16;
        if (mebibytes > memoryMebibytes) {
            throw new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "a row group needs " + mebibytes + " MiB, but the limit is " + memoryMebibytes);
        }
        try (var _ = memory.acquireSlotsInOrder(mebibytes);
                BatchSource rows = fetcher.openStoredRows(request.getRows())) {
            List<ColumnSchema> columns = Streams.zip(
                            request.getColumnNamesList().stream(),
                            request.getColumnTypesList().stream(),
                            (name, type) -> new ColumnSchema(name, DataType.valueOf(type)))
                    .toList();
            MeasureRowGroupsResponse response = measureSection(
                    columns,
                    new SegmentReader(
                            rows, 0, request.getRows().getRowCount(), request.getSegmentBytes(), Long.MAX_VALUE));
            sectionCount.increment();
            return response;
        }
    }

    private static MeasureRowGroupsResponse measureSection(List<ColumnSchema> columns, SegmentReader reader)
            throws IOException {
        MeasureRowGroupsResponse.Builder response = MeasureRowGroupsResponse.newBuilder();
        RowGroupEncoder encoder = new RowGroupEncoder(columns, ParquetWriter.Layout.RESULT.pageRowCount());
        for (List<Batch> batches = reader.readSegment().batches();
                !batches.isEmpty();
                batches = reader.readSegment().batches()) {
            CRC32C checksum = new CRC32C();
            CountingOutputStream bytes =
                    new CountingOutputStream(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
            ByteString metadata = ParquetAssembler.describeRowGroup(encoder, batches, bytes);
            response.addRowGroupsBuilder()
                    .setMetadata(metadata)
                    .setRowCount(batches.stream().mapToLong(Batch::rowCount).sum())
                    .setByteCount(bytes.getCount())
                    .setChecksum((int) checksum.getValue());
            // Frees the rows before the next ones are read.
            batches.clear();
        }
        return response.build();
    }
}
