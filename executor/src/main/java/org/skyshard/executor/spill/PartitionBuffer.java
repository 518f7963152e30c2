package org.skyshard.executor.spill;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.api.OutputSink;

/** Divides rows between partitions, in their order of arrival, and writes them to a sink in large batches. */
public final class PartitionBuffer implements AutoCloseable {
    private static final long MAXIMUM_BYTES = 8 << 20;

    /** With many partitions the limit grows, so that batches stay larger than their overhead: 128 MB for 16,384. */
    private static final long BYTES_PER_PARTITION = 8 << 10;

    private final List<DataType> types;
    private final OutputSink sink;
    private final MemoryReservation memory;
    private final @Nullable BatchBuilder[] builders;
    private final int[] ends;

    private int[] groupedRows = {};
    private long retainedBytes;

    public PartitionBuffer(List<DataType> types, int partitionCount, MemoryBudget budget, OutputSink sink) {

        this.types = types;
        this.sink = sink;
        memory = new MemoryReservation(budget);
        builders = new BatchBuilder[partitionCount];
        ends = new int[partitionCount];
    }

    /** Adds row {@code rows[i]} to partition {@code partitions[i]}, for each i below {@code count}. */
    public void append(Batch batch, int[] rows, int[] partitions, int count) {
        if (groupedRows.length < count) {
            groupedRows = new int[count];
        }
        groupRows(rows, partitions, count, ends, groupedRows);
        int start = 0;
        for (int partition = 0; partition < ends.length; partition++) {
            if (ends[partition] > start) {
                appendPartition(partition, batch, start, ends[partition] - start);
                start = ends[partition];
            }
        }
        if (retainedBytes > Math.max(MAXIMUM_BYTES, BYTES_PER_PARTITION * builders.length)
                || !memory.tryResize(retainedBytes)) {
            flush();
        }
    }

    /** Writes all buffered rows, and releases their memory. */
    public void flush() {
        for (int partition = 0; partition < builders.length; partition++) {
            BatchBuilder builder = builders[partition];
            if (builder != null && builder.getRowCount() > 0) {
                sink.write(partition, builder.getBatch());
            }
        }
        close();
    }

    /** Discards the buffered rows. */
    @Override
    public void close() {
        Arrays.fill(builders, null);
        retainedBytes = 0;
        memory.close();
    }

    /** Writes the rows to {@code groupedRows} in order of their partitions, and the end of each partition to {@code ends}. */
    public static void groupRows(int[] rows, int[] partitions, int count, int[] ends, int[] groupedRows) {
        Arrays.fill(ends, 0);
        for (int index = 0; index < count; index++) {
            ends[partitions[index]]++;
        }
        int start = 0;
        for (int partition = 0; partition < ends.length; partition++) {
            int size = ends[partition];
            ends[partition] = start;
            start += size;
        }
        for (int index = 0; index < count; index++) {
            groupedRows[ends[partitions[index]]++] = rows[index];
        }
    }

    private void appendPartition(int partition, Batch batch, int offset, int count) {
        BatchBuilder builder = builders[partition];
        if (builder == null) {
            builder = new BatchBuilder(types);
            builders[partition] = builder;
        } else {
            retainedBytes -= builder.getRetainedBytes();
        }
        builder.appendRows(batch, groupedRows, offset, count);
        if (builder.getRowCount() >= Batch.TARGET_ROW_COUNT) {
            sink.write(partition, builder.getBatch());
            builder.clear();
        }
        retainedBytes += builder.getRetainedBytes();
    }
}
