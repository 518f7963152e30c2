package org.skyshard.executor.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.hash.KeyHashes;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.PartitionedSpill;
import org.skyshard.executor.spill.SpillFile;

/**
 * Aggregates any number of groups to their results in bounded memory. When memory runs out it appends the states to
 * spill files by key hash; at the end it merges each file in an aggregation of the next level, or as a {@link LargeGroup} if partitioning cannot divide it. Reusable.
 */
final class HashAggregation implements AutoCloseable {
    private static final int PARTITION_COUNT = 32;
    /** Smaller arrays are no larger than an ordinary batch. */
    private static final long MINIMUM_QUEUED_ARRAY_BYTES = 1 << 20;

    private final AggregateLayout layout;
    private final ExecutionContext context;
    private final BatchSplitter splitter;
    private final int level;
    private final MemoryReservation memory;
    /** For each spill file, its first keys: enough to tell whether it has more than one. */
    private final List<GroupTable> spilledKeys = new ArrayList<>();

    /** For each spill file, the bytes of its ARRAY_AGG states, which are about those of their results. */
    private final long[] spilledArrayBytes = new long[PARTITION_COUNT];

    private GroupStates states;
    private @Nullable PartitionedSpill spill;

    /** {@code level} is the depth of the recursion, from 1. */
    HashAggregation(AggregateLayout layout, ExecutionContext context, int level) {
        this.layout = layout;
        this.context = context;
        this.level = level;
        splitter = new BatchSplitter(layout);
        memory = new MemoryReservation(context.getMemory());
        states = new GroupStates(layout);
    }

    void addRows(RowBatch batch) {
        splitter.splitBatch(batch, part -> {
            states.addRows(part);
            reserveMemory();
        });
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
                try (SpillFile file = files.getFile(partition)) {
                    GroupTable keys = spilledKeys.get(partition);
                    if (keys.getGroupCount() == 1) {
                        emitLargeGroup(keys, file, spilledArrayBytes[partition], downstream);
                    } else if (keys.getGroupCount() > 1) {
                        mergePartition(file, downstream);
                    }
                }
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

    /** Returns the table if it has all input so far, and otherwise null. */
    @Nullable
    GroupStates getUnspilledStates() {
        return spill == null ? states : null;
    }

    /** Empties the table, and passes its keys and serialized states to the consumer. */
    void drainStates(Consumer<Batch> consumer) {
        states.writeStates(consumer);
        states = new GroupStates(layout);
        memory.close();
    }

    private void reserveMemory() {
        if (!memory.tryResize(states.getRetainedBytes())) {
            spillStates();
        }
    }

    private PartitionedSpill spillStates() {
        if (spill == null) {
            spill = new PartitionedSpill(layout.getPartialTypes(), context, PARTITION_COUNT);
            spilledKeys.clear();
            Arrays.fill(spilledArrayBytes, 0);
            Stream.generate(() -> new GroupTable(layout.getKeyTypes()))
                    .limit(PARTITION_COUNT)
                    .forEach(spilledKeys::add);
        }
        PartitionedSpill files = spill;
        drainStates(batch -> {
            int count = batch.rowCount();
            int[] rows = Indexes.createSequence(0, count);
            long[] hashes = new long[count];
            List<ColumnVector> keys = batch.columns().subList(0, layout.getKeyCount());
            KeyHashes.hashRows(keys, rows, count, hashes);
            int[] partitions = new int[count];
            Arrays.setAll(partitions, row -> KeyHashes.getPartition(hashes[row], level, PARTITION_COUNT));
            for (int row = 0; row < count; row++) {
                GroupTable partitionKeys = spilledKeys.get(partitions[row]);
                if (partitionKeys.getGroupCount() < 2) {
                    partitionKeys.insertRows(keys, new int[] {row}, 1, new int[1]);
                }
            }
            countArrayBytes(batch, partitions);
            files.append(batch, rows, partitions, count);
        });
        return files;
    }

    private void countArrayBytes(Batch stateBatch, int[] partitions) {
        for (StateDefinition definition : layout.getStates()) {
            if (definition.isArray()) {
                BytesColumn column = (BytesColumn) stateBatch.getColumn(layout.getStateColumn(definition));
                for (int row = 0; row < partitions.length; row++) {
                    spilledArrayBytes[partitions[row]] += column.dictionary().getLength(column.codes()[row]);
                }
            }
        }
    }

    private void emitLargeGroup(GroupTable key, SpillFile file, long arrayBytes, Operator downstream) {
        Runnable emit = () -> downstream.consume(new LargeGroup(layout, key, file, context));
        if (arrayBytes < MINIMUM_QUEUED_ARRAY_BYTES) {
            emit.run();
        } else {
            // The next operator may copy the arrays.
            context.runWithLargeGroup(2 * arrayBytes, emit);
        }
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
