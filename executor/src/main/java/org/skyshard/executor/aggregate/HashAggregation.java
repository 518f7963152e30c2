package org.skyshard.executor.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.hash.KeyHashes;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.PartitionedSpill;
import org.skyshard.executor.spill.SpillFile;

/**
 * Aggregates any number of groups to their results in bounded memory. When memory runs out it appends the states to
 * spill files by key hash; at the end it merges each file in an aggregation of the next level. Reusable.
 */
final class HashAggregation implements AutoCloseable {
    private static final int PARTITION_COUNT = 32;

    private final AggregateLayout layout;
    private final ExecutionContext context;
    private final int level;
    private final MemoryReservation memory;
    private GroupStates states;
    private @Nullable PartitionedSpill spill;

    /** {@code level} is the depth of the recursion, from 1. */
    HashAggregation(AggregateLayout layout, ExecutionContext context, int level) {
        this.layout = layout;
        this.context = context;
        this.level = level;
        memory = new MemoryReservation(context.getMemory());
        states = new GroupStates(layout);
    }

    void addRows(RowBatch batch) {
        states.addRows(batch);
        reserveMemory();
    }

    void mergeStates(RowBatch batch) {
        states.mergeStates(batch);
        reserveMemory();
    }

    /** Emits the results and starts again. */
    void emitResults(Operator downstream) {
        if (spill == null) {
            states.emitResults(downstream, context);
        } else {
            PartitionedSpill files = spillStates();
            for (int partition = 0; partition < PARTITION_COUNT && !downstream.isSatisfied(); partition++) {
                mergePartition(files.getFile(partition), downstream);
            }
        }
        close();
        states = new GroupStates(layout);
    }

    @Override
    public void close() {
        memory.close();
        if (spill != null) {
            spill.close();
            spill = null;
        }
    }

    private void reserveMemory() {
        long bytes = states.getRetainedBytes();
        if (memory.tryResize(bytes)) {
            return;
        }
        if (states.getGroupCount() > 1) {
            spillStates();
            return;
        }
        // Partitioning cannot divide a single group.
        long limitBytes = context.getMemory().getLimitBytes();
        if (bytes > limitBytes) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the DISTINCT or percentile values of one group exceed the query memory limit of " + limitBytes
                            + " bytes");
        }
        memory.forceResize(bytes);
    }

    private PartitionedSpill spillStates() {
        if (spill == null) {
            spill = new PartitionedSpill(layout.getPartialTypes(), context, PARTITION_COUNT);
        }
        PartitionedSpill files = spill;
        states.writeStates(batch -> {
            int count = batch.rowCount();
            int[] rows = Indexes.createSequence(0, count);
            long[] hashes = new long[count];
            KeyHashes.hashRows(batch.columns().subList(0, layout.getKeyCount()), rows, count, hashes);
            int[] partitions = new int[count];
            Arrays.setAll(partitions, row -> KeyHashes.getPartition(hashes[row], level, PARTITION_COUNT));
            files.append(batch, rows, partitions, count);
        });
        states = new GroupStates(layout);
        memory.close();
        return files;
    }

    private void mergePartition(SpillFile file, Operator downstream) {
        try (HashAggregation next = new HashAggregation(layout, context, level + 1)) {
            try (file;
                    BatchSource source = file.openReader()) {
                for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
                    next.mergeStates(new PlainRowBatch(batch));
                }
            }
            next.emitResults(downstream);
        }
    }
}
