package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.aggregate.clustered.ClusterAligner;
import org.skyshard.executor.aggregate.clustered.Clusters;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Window;

/** A window over input in any order, which it sorts externally by the partition columns and the order keys. */
final class SortingWindowOperator extends ForwardingOperator {
    /** Exceeds what the aligner buffers of small partitions. */
    private static final int MINIMUM_ROW_LIMIT = 3 * Batch.TARGET_ROW_COUNT;

    /** Lowers {@link #MINIMUM_ROW_LIMIT} for wide rows, which would otherwise take a large part of a small heap. */
    private static final long WIDE_BUFFER_BYTES = 48 << 20;

    private static final long MINIMUM_DICTIONARY_LIMIT_BYTES = 8 << 20;
    private static final int MAXIMUM_ROW_LIMIT = 1 << 17;
    private static final int BLOCKS_PER_ROW_LIMIT = 12;

    private final PlanNode node;
    private final WindowEvaluator evaluator;
    private final RowComparator partitionComparator;
    /** The size from which a partition is evaluated from a spill file. */
    private final int maximumRowCount;

    /** Likewise for the bytes of its texts and arrays. */
    private final long maximumDictionaryBytes;

    /** The growth of the aligner's texts and arrays, and then the cached blocks of a large partition. */
    private final MemoryReservation dictionaryMemory;

    private final ExternalSorter sorter;
    private final ClusterAligner aligner;
    private final ExecutionContext context;

    SortingWindowOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        super(downstream);
        this.context = context;
        Window window = node.getWindow();
        List<DataType> types = PlanTypes.getOutputTypes(node.getInputs(0));
        List<SortKey> keys = new ArrayList<>();
        for (int column : window.getPartitionColumnsList()) {
            keys.add(SortKey.newBuilder().setColumn(column).build());
        }
        partitionComparator = new RowComparator(keys);
        keys.addAll(window.getOrderKeysList());
        sorter = new ExternalSorter(types, keys, context);
        this.node = node;
        dictionaryMemory = new MemoryReservation(context.getMemory());
        maximumDictionaryBytes =
                Math.clamp(context.getMemory().getLimitBytes() / 4, MINIMUM_DICTIONARY_LIMIT_BYTES, WIDE_BUFFER_BYTES);
        evaluator = new WindowEvaluator(node, context);
        aligner =
                new ClusterAligner(types, window.getPartitionColumnsList(), context.getMemory(), this::emitPartitions);
        long bytesPerRow = evaluator.getWorkingBytesPerRow() + 2L * Long.BYTES * types.size();
        int minimumRowCount = Math.clamp(WIDE_BUFFER_BYTES / bytesPerRow, BLOCKS_PER_ROW_LIMIT, MINIMUM_ROW_LIMIT);
        maximumRowCount =
                Math.clamp(context.getMemory().getLimitBytes() / 4 / bytesPerRow, minimumRowCount, MAXIMUM_ROW_LIMIT);
    }

    @Override
    public void consume(RowBatch batch) {
        sorter.add(batch);
    }

    @Override
    public void finishUnit() {
        BatchSource sorted = sorter.finish();
        Batch batch = sorted.readBatch();
        while (batch != null && !downstream.isSatisfied()) {
            context.checkCancelled();
            aligner.addBatch(new PlainRowBatch(batch));
            long dictionaryBytes = aligner.getBufferedDictionaryBytes();
            boolean isRefused = dictionaryBytes > MINIMUM_DICTIONARY_LIMIT_BYTES
                    && !dictionaryMemory.tryResize(Math.min(maximumDictionaryBytes, dictionaryBytes) * 2);
            if (isRefused
                    || dictionaryBytes > maximumDictionaryBytes
                    || aligner.getBufferedRowCount() > maximumRowCount) {
                batch = emitLargePartition(sorted, isRefused ? MINIMUM_DICTIONARY_LIMIT_BYTES : maximumDictionaryBytes);
            } else {
                batch = sorted.readBatch();
            }
        }
        aligner.finishInput();
        sorter.reset();
        dictionaryMemory.close();
        downstream.finishUnit();
    }

    @Override
    public void close() {
        sorter.close();
        aligner.close();
        dictionaryMemory.close();
    }

    private void emitPartitions(RowBatch batch, Clusters partitions) {
        int[] rows = batch.getSelection().getRows();
        downstream.consume(evaluator.appendCalls(
                new OrderedRows(batch, node.getWindow().getOrderKeysList(), rows, partitions.segments(), null)));
    }

    /** Completes the partition that the aligner has begun, and returns the rows after it, or null at the end. */
    private @Nullable Batch emitLargePartition(BatchSource sorted, long dictionaryLimitBytes) {
        int blockRowCount = maximumRowCount / BLOCKS_PER_ROW_LIMIT;
        try (LargePartition partition = new LargePartition(
                node, context, evaluator, blockRowCount, dictionaryLimitBytes / BLOCKS_PER_ROW_LIMIT)) {
            Batch firstRow = moveBufferedRows(partition);
            Batch remainder = null;
            while (remainder == null) {
                Batch batch = sorted.readBatch();
                if (batch == null) {
                    break;
                }
                int end = partitionComparator.findUpperBound(batch, 0, firstRow, 0);
                partition.appendRows(batch, 0, end);
                remainder = end == batch.rowCount() ? null : Batches.slice(batch, end, batch.rowCount() - end);
            }
            partition.emitRows(downstream);
            return remainder;
        }
    }

    /** Returns a copy of the first row, so that the caller does not retain the others. */
    private Batch moveBufferedRows(LargePartition partition) {
        Batch rows = aligner.removeLastCluster();
        partition.appendRows(rows, 0, rows.rowCount());
        return Batches.copy(Batches.slice(rows, 0, 1));
    }
}
