package org.skyshard.executor.aggregate;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.accumulator.Accumulator;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.accumulator.CellAggregator;
import org.skyshard.executor.aggregate.accumulator.CellBatch;
import org.skyshard.executor.aggregate.accumulator.CountAccumulator;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.accumulator.ResultBatch;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;

/** A hash table of groups with their accumulators, in memory. */
final class GroupStates {
    private static final int TARGET_BATCH_BYTES = 1 << 20;

    private final AggregateLayout layout;
    private final CachedGroupTable table;
    private final Accumulator[] accumulators;
    private final CountAccumulator sharedCounts = new CountAccumulator();
    private final GroupAssigner assigner;
    private @Nullable CellAggregator cellAggregator;
    private int capacity = 1;
    private long rowCount;

    GroupStates(AggregateLayout layout) {
        this.layout = layout;
        table = new CachedGroupTable(layout.getKeyTypes());
        assigner = new GroupAssigner(layout, table, this::reserveGroups);
        accumulators = new Accumulator[layout.getStates().size()];
        Arrays.setAll(accumulators, index -> layout.getStates().get(index).createAccumulator(capacity));
        sharedCounts.resize(capacity);
    }

    /** Without keys there is always one group. */
    int getGroupCount() {
        return layout.getKeyCount() == 0 ? 1 : table.getGroupCount();
    }

    /** See {@link CachedGroupTable#expectHashedKeys}. */
    void expectHashedKeys(GroupStates previous) {
        table.expectHashedKeys(previous.table);
        reserveGroups(previous.getGroupCount() + previous.getGroupCount() / 16);
    }

    /** Returns the number of rows added or merged. */
    long getRowCount() {
        return rowCount;
    }

    long getRetainedBytes() {
        long bytes = table.getRetainedBytes()
                + sharedCounts.getRetainedBytes()
                + assigner.getRetainedBytes()
                + (cellAggregator == null ? 0 : cellAggregator.getRetainedBytes());
        for (Accumulator accumulator : accumulators) {
            bytes += accumulator.getRetainedBytes();
        }
        return bytes;
    }

    void addRows(RowBatch batch) {
        rowCount += batch.getSelection().getCount();
        try (ArrayLease lease = new ArrayLease()) {
            switch (assigner.assignGroups(batch, lease)) {
                case GroupAssigner.ByGroup(InputRows rows, Grouping grouping) -> addByGroup(batch, rows, grouping);
                case GroupAssigner.ByCell(CellBatch cells) -> addByCell(batch, cells, lease);
            }
        }
    }

    private void addByGroup(RowBatch batch, InputRows rows, Grouping grouping) {
        reserveGroups();
        if (accumulators.length > 0) {
            grouping.shareCounts(sharedCounts);
        }
        for (int state = 0; state < accumulators.length; state++) {
            layout.getStates().get(state).addRows(accumulators[state], batch, rows, grouping);
        }
    }

    private void addByCell(RowBatch batch, CellBatch cells, ArrayLease lease) {
        reserveGroups();
        if (cellAggregator == null) {
            cellAggregator = new CellAggregator(layout, accumulators, sharedCounts);
        }
        cellAggregator.addRows(batch, cells, lease);
    }

    private void drainCells() {
        if (cellAggregator != null) {
            cellAggregator.drainCells();
        }
    }

    /** Merges rows that {@link #writeStates} produced. */
    void mergeStates(RowBatch batch) {
        int count = batch.getSelection().getCount();
        rowCount += count;
        List<Integer> keyColumns =
                IntStream.range(0, layout.getKeyCount()).boxed().toList();
        try (ArrayLease lease = new ArrayLease()) {
            int[] groupIds = assigner.insertRows(batch, keyColumns, lease);
            reserveGroups();
            int[] indexes = batch.getSelection().getRows();
            for (int state = 0; state < accumulators.length; state++) {
                int column = layout.getStateColumn(layout.getStates().get(state));
                StateReader reader = new StateReader((BytesColumn) batch.getColumn(column));
                for (int i = 0; i < count; i++) {
                    reader.seekRow(indexes[i]);
                    accumulators[state].mergeState(groupIds[i], reader);
                }
            }
        }
    }

    /** Passes the keys and serialized states to the consumer, in batches of bounded size. */
    void writeStates(Consumer<Batch> consumer) {
        drainCells();
        for (int first = 0; first < getGroupCount(); ) {
            StateWriter[] writers = new StateWriter[accumulators.length];
            Arrays.setAll(writers, _ -> new StateWriter());
            int limit = Math.min(getGroupCount(), first + getBatchGroupCount());
            int end = first;
            for (long bytes = 0; end < limit && bytes < TARGET_BATCH_BYTES; end++) {
                bytes = 0;
                for (int state = 0; state < accumulators.length; state++) {
                    accumulators[state].writeState(end, writers[state]);
                    writers[state].finishState();
                    bytes += writers[state].getByteCount();
                }
            }
            consumer.accept(buildStateBatch(first, end - first, writers));
            first = end;
        }
    }

    /** Passes the keys and results downstream, until it is satisfied. */
    void emitResults(Operator downstream, ExecutionContext context) {
        drainCells();
        int batchGroupCount = getBatchGroupCount();
        for (int first = 0; first < getGroupCount() && !downstream.isSatisfied(); first += batchGroupCount) {
            context.checkCancelled();
            int[] groups = Indexes.createSequence(first, Math.min(batchGroupCount, getGroupCount() - first));
            downstream.consume(new ResultBatch(groups.length, layout.getOutputColumnCount()) {
                @Override
                public ColumnVector computeColumn(int index, Selection rows) {
                    int count = rows.getCount();
                    int[] selected = Indexes.gatherElements(groups, rows.getRows(), count);
                    return index < layout.getKeyCount()
                            ? table.getKeyColumn(index, selected, count)
                            : accumulators[layout.getStateIndex(index)].computeResults(
                                    layout.getCall(index), selected, count, context::checkCancelled);
                }
            });
        }
    }

    /** Returns the maximum number of groups in an output batch, which copies their keys. */
    private int getBatchGroupCount() {
        return Math.clamp(
                8L * TARGET_BATCH_BYTES * getGroupCount() / (table.getRetainedBytes() + 1), 1, Batch.TARGET_ROW_COUNT);
    }

    private void reserveGroups() {
        reserveGroups(table.getGroupCount());
    }

    private void reserveGroups(int groupCount) {
        if (groupCount > capacity) {
            capacity = Math.max(groupCount, capacity + capacity / 4);
            for (Accumulator accumulator : accumulators) {
                accumulator.resize(capacity);
            }
            sharedCounts.resize(capacity);
        }
    }

    private Batch buildStateBatch(int firstGroup, int count, StateWriter[] writers) {
        int[] groups = Indexes.createSequence(firstGroup, count);
        int[] nullCodes = new int[count];
        Arrays.fill(nullCodes, BytesColumn.NULL_CODE);
        ColumnVector[] columns = new ColumnVector[layout.getOutputColumnCount()];
        Arrays.fill(columns, new BytesColumn(nullCodes, new BytesDictionary(new byte[0], new int[1], 0)));
        for (int key = 0; key < layout.getKeyCount(); key++) {
            columns[key] = table.getKeyColumn(key, groups, count);
        }
        for (int state = 0; state < writers.length; state++) {
            columns[layout.getStateColumn(layout.getStates().get(state))] = writers[state].buildColumn();
        }
        return new Batch(count, Arrays.asList(columns));
    }
}
