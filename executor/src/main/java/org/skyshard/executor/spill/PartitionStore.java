package org.skyshard.executor.spill;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Retains rows by partition: in memory while it is granted, and otherwise in one spill file for each. Rows are collected in a
 * block that fits the cache, which is then ordered by partition in one copy. For one thread.
 */
public final class PartitionStore implements AutoCloseable {
    private static final long MAXIMUM_BLOCK_BYTES = 1 << 20;
    private static final int MAXIMUM_BLOCK_ROW_COUNT = 28_000;

    /** Partition p is rows {@code [ends[p - 1], ends[p])}. */
    private record Block(Batch rows, int[] ends) {}

    private final List<DataType> types;
    private final MemoryReservation memory;
    private final long blockBytes;
    private final List<Block> blocks = new ArrayList<>();
    private final List<SpillFile> files = new ArrayList<>();

    /** The rows of the next block. While it is empty, it also serves to concatenate the rows of a partition. */
    private final BatchBuilder pendingRows;

    private final IntArrayList pendingPartitions = new IntArrayList();
    private long retainedBytes;

    public PartitionStore(List<DataType> types, ExecutionContext context, int partitionCount) {
        this.types = types;
        memory = new MemoryReservation(context.getMemory());
        blockBytes = Math.min(MAXIMUM_BLOCK_BYTES, context.getMemory().getLimitBytes() / 8);
        pendingRows = new BatchBuilder(types);
        for (int partition = 0; partition < partitionCount; partition++) {
            files.add(new SpillFile(context));
        }
    }

    /** Adds row {@code rows[i]} to partition {@code partitions[i]}, for each i below {@code count}. The rows are ascending. */
    public void append(Batch batch, int[] rows, int[] partitions, int count) {
        if (count == batch.rowCount()) {
            pendingRows.append(batch);
        } else {
            pendingRows.appendRows(batch, rows, 0, count);
        }
        pendingPartitions.addElements(pendingPartitions.size(), partitions, 0, count);
        if (isFull(MAXIMUM_BLOCK_ROW_COUNT)) {
            finishBlock();
        }
    }

    /** Passes the rows of one partition to the consumer, each batch valid only during its call. Call it once for a partition. */
    public void drainPartition(int partition, Consumer<Batch> consumer) {
        finishBlock();
        readBlocks(partition, consumer);
        try (SpillFile file = files.get(partition);
                BatchSource source = file.openReader()) {
            for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
                consumer.accept(batch);
            }
        }
    }

    @Override
    public void close() {
        blocks.clear();
        memory.close();
        files.forEach(SpillFile::close);
    }

    private boolean isFull(int rowLimit) {
        return pendingRows.getRowCount() >= rowLimit
                || (pendingRows.getRetainedBytes() >= blockBytes
                        && Batches.getByteSize(pendingRows.getBatch()) >= blockBytes);
    }

    private void finishBlock() {
        int count = pendingRows.getRowCount();
        if (count == 0) {
            return;
        }
        int[] ends = new int[files.size()];
        BatchBuilder ordered = new BatchBuilder(types);
        try (ArrayLease lease = new ArrayLease()) {
            int[] rows = lease.takeInts(count);
            for (int row = 0; row < count; row++) {
                rows[row] = row;
            }
            int[] order = lease.takeInts(count);
            PartitionBuffer.groupRows(rows, pendingPartitions.elements(), count, ends, order);
            ordered.appendRows(pendingRows.getBatch(), order, 0, count);
        }
        pendingRows.clear();
        pendingPartitions.clear();
        retainedBytes += ordered.getRetainedBytes();
        blocks.add(new Block(ordered.build(), ends));
        if (!memory.tryResize(retainedBytes + pendingRows.getRetainedBytes())) {
            for (int partition = 0; partition < files.size(); partition++) {
                readBlocks(partition, files.get(partition)::append);
            }
            blocks.clear();
            retainedBytes = 0;
            memory.close();
        }
    }

    private void readBlocks(int partition, Consumer<Batch> consumer) {
        for (int index = 0; index < blocks.size(); index++) {
            Block block = blocks.get(index);
            int start = partition == 0 ? 0 : block.ends()[partition - 1];
            if (block.ends()[partition] > start) {
                pendingRows.appendRange(block.rows(), start, block.ends()[partition] - start);
            }
            if (pendingRows.getRowCount() > 0 && (index == blocks.size() - 1 || isFull(Batch.TARGET_ROW_COUNT))) {
                consumer.accept(pendingRows.getBatch());
                pendingRows.clear();
            }
        }
    }
}
