package org.skyshard.executor.aggregate;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.hash.KeyHashes;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.PartitionStore;
import org.skyshard.executor.spill.RowCopier;

/**
 * Aggregates rows and states in tables that fit the processor's cache. Once its table outgrows the cache without reducing
 * the input, it only divides the input by key hash, and at the end aggregates one partition after another. Reusable.
 */
final class RadixAggregation implements AutoCloseable {
    private static final int PARTITION_COUNT = 128;
    private static final long CACHE_BYTES = 2 << 20;

    /** Copying serialized states costs more than the cache misses of a table below this size. */
    private static final long STATE_TABLE_BYTES = 32 << 20;

    /** A partition is divided again only if its table is this many times larger, since the parts would be small. */
    private static final int LEVEL_SIZE_FACTOR = 8;

    private static final int MINIMUM_GROUP_COUNT = 4 * PARTITION_COUNT;

    /** A table with fewer bytes for each row is smaller than the partitions would be. */
    private static final int MINIMUM_BYTES_PER_ROW = 8;

    private final OperandLayout operands;
    private final ExecutionContext context;
    private final int level;
    private final HashAggregation table;
    private @Nullable Partitions partitions;

    private record Partitions(PartitionStore rows, PartitionStore states) {}

    /** {@code level} is the depth of the recursion, from 1. */
    RadixAggregation(OperandLayout operands, ExecutionContext context, int level) {
        this.operands = operands;
        this.context = context;
        this.level = level;
        table = new HashAggregation(operands.getAggregateLayout(), context, 1);
    }

    /** Adds rows in the {@link OperandLayout}. */
    void addRows(RowBatch batch) {
        if (partitions == null) {
            table.addRows(batch);
            partitionIfLarge(CACHE_BYTES);
        } else {
            partitionRows(batch, operands.getTypes().size(), partitions.rows());
        }
    }

    void mergeStates(RowBatch batch) {
        if (partitions == null) {
            table.mergeStates(batch);
            partitionIfLarge(operands.getAggregateLayout().getStates().isEmpty() ? CACHE_BYTES : STATE_TABLE_BYTES);
        } else {
            partitionRows(batch, operands.getAggregateLayout().getOutputColumnCount(), partitions.states());
        }
    }

    /** Emits the results and starts again. */
    void emitResults(Operator downstream) {
        if (partitions == null) {
            GroupStates states = table.getUnspilledStates();
            table.emitResults(downstream);
            if (level > 1 && states != null) {
                // The next partition has about as many groups.
                Objects.requireNonNull(table.getUnspilledStates()).expectHashedKeys(states);
            }
            return;
        }
        try (RadixAggregation next = new RadixAggregation(operands, context, level + 1)) {
            for (int partition = 0; partition < PARTITION_COUNT && !downstream.isSatisfied(); partition++) {
                context.checkCancelled();
                partitions.rows().drainPartition(partition, batch -> next.addRows(new PlainRowBatch(batch)));
                partitions.states().drainPartition(partition, batch -> next.mergeStates(new PlainRowBatch(batch)));
                next.emitResults(downstream);
            }
        }
        close();
    }

    @Override
    public void close() {
        table.close();
        if (partitions != null) {
            partitions.rows().close();
            partitions.states().close();
            partitions = null;
        }
    }

    private void partitionRows(RowBatch batch, int columnCount, PartitionStore store) {
        Batch columns = RowCopier.viewColumns(batch, columnCount);
        int[] rows = batch.getSelection().getRows();
        int count = batch.getSelection().getCount();
        try (ArrayLease lease = new ArrayLease()) {
            long[] hashes = lease.takeLongs(count);
            KeyHashes.hashRows(
                    columns.columns().subList(0, operands.getAggregateLayout().getKeyCount()), rows, count, hashes);
            int[] rowPartitions = lease.takeInts(count);
            for (int i = 0; i < count; i++) {
                // Spilling uses the positive levels.
                rowPartitions[i] = KeyHashes.getPartition(hashes[i], -level, PARTITION_COUNT);
            }
            store.append(columns, rows, rowPartitions, count);
        }
    }

    private void partitionIfLarge(long tableBytes) {
        GroupStates states = table.getUnspilledStates();
        if (states == null || states.getGroupCount() < MINIMUM_GROUP_COUNT) {
            return;
        }
        long limitBytes = Math.min(
                level == 1 ? tableBytes : LEVEL_SIZE_FACTOR * tableBytes,
                context.getMemory().getLimitBytes() / 4);
        if (states.getRetainedBytes() > Math.max(limitBytes, MINIMUM_BYTES_PER_ROW * states.getRowCount())) {
            partitions = new Partitions(
                    new PartitionStore(operands.getTypes(), context, PARTITION_COUNT),
                    new PartitionStore(operands.getAggregateLayout().getPartialTypes(), context, PARTITION_COUNT));
            table.drainStates(batch -> mergeStates(new PlainRowBatch(batch)));
        }
    }
}
