package org.skyshard.executor.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.accumulator.Accumulator;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.accumulator.ResultBatch;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.state.NumericStates;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.Selection;

/** The groups that a {@link ClusteredAggregateOperator} has received in any order. It emits those of a cluster consecutively. */
final class ClusteredGroups {
    private final AggregateLayout layout;
    private final int clusteredColumn;
    private final GroupTable table;

    /** Null for a state that nothing has updated or read. */
    private final Accumulator[] accumulators;

    private int capacity;

    /** @param keyTypes those of the output columns that are constant in a group, in their order. The clustered one is BIGINT. */
    ClusteredGroups(AggregateLayout layout, List<DataType> keyTypes, int clusteredColumn) {
        this.layout = layout;
        this.clusteredColumn = clusteredColumn;
        table = new GroupTable(keyTypes);
        accumulators = new Accumulator[layout.getStates().size()];
    }

    void addGroups(List<ColumnVector> keys, int count, GroupSink.StateUpdater updater) {
        int[] groupIds = new int[count];
        table.insertRows(keys, Indexes.getIdentity(count), count, groupIds);
        if (table.getGroupCount() > capacity) {
            capacity = Math.max(table.getGroupCount(), capacity + capacity / 4);
            for (Accumulator accumulator : accumulators) {
                if (accumulator != null) {
                    accumulator.resize(capacity);
                }
            }
        }
        updater.updateStates(groupIds, state -> (NumericStates) getAccumulator(state));
    }

    void emitResults(Operator downstream, ExecutionContext context) {
        int groupCount = table.getGroupCount();
        int[] order = Indexes.createSequence(0, groupCount);
        long[] clusterIds = ((LongColumn)
                        table.getKeyColumn(layout.getKeyColumns().indexOf(clusteredColumn), order, groupCount))
                .values();
        if (layout.getKeyCount() > 1) {
            IntArrays.mergeSort(order, (left, right) -> Long.compare(clusterIds[left], clusterIds[right]));
        }
        IntArrayList clusterOffsets = IntArrayList.of(0);
        for (int first = 0, end = 1; end <= groupCount && !downstream.isSatisfied(); end++) {
            if (end < groupCount && clusterIds[order[end]] == clusterIds[order[end - 1]]) {
                continue;
            }
            clusterOffsets.add(end - first);
            if (end == groupCount || end - first >= Batch.TARGET_ROW_COUNT) {
                context.checkCancelled();
                downstream.consume(new Results(Arrays.copyOfRange(order, first, end), clusterOffsets.toIntArray()));
                clusterOffsets.size(1);
                first = end;
            }
        }
    }

    private Accumulator getAccumulator(int state) {
        if (accumulators[state] == null) {
            accumulators[state] = layout.getStates().get(state).createAccumulator(capacity);
        }
        return accumulators[state];
    }

    private final class Results extends ResultBatch {
        private final int[] groups;
        private final int[] clusterOffsets;

        Results(int[] groups, int[] clusterOffsets) {
            super(groups.length, layout.getOutputColumnCount());
            this.groups = groups;
            this.clusterOffsets = clusterOffsets;
        }

        @Override
        public ColumnVector computeColumn(int index, Selection rows) {
            int count = rows.getCount();
            int[] selected = Indexes.gatherElements(groups, rows.getRows(), count);
            if (layout.isConstantInGroup(index)) {
                int keyIndex = (int) IntStream.range(0, index)
                        .filter(layout::isConstantInGroup)
                        .count();
                return table.getKeyColumn(keyIndex, selected, count);
            }
            int[] ascending = Arrays.copyOf(selected, count);
            Arrays.sort(ascending);
            ColumnVector results =
                    getAccumulator(layout.getStateIndex(index)).computeResults(layout.getCall(index), ascending, count);
            if (Arrays.equals(ascending, 0, count, selected, 0, count)) {
                return results;
            }
            int[] ranks = new int[count];
            Arrays.setAll(ranks, row -> Arrays.binarySearch(ascending, selected[row]));
            return Vectors.gather(results, ranks, count);
        }

        @Override
        public @Nullable Runs getRuns(int index) {
            return layout.isKeyOf(index, clusteredColumn) ? new Runs(clusterOffsets, clusterOffsets.length - 1) : null;
        }
    }
}
