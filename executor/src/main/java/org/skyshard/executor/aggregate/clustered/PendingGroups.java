package org.skyshard.executor.aggregate.clustered;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.accumulator.Accumulator;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.accumulator.ResultBatch;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;

/**
 * The complete groups of several batches, with their states. A batch of long clusters has so few groups that finalizing them and running the
 * downstream operators costs mostly a fixed time, which one larger batch pays only once.
 */
final class PendingGroups {
    static final int CAPACITY = 512;

    /** Bounds the memory of long string keys. */
    private static final int MAXIMUM_KEY_BYTES = 64 << 10;

    private final AggregateLayout layout;

    /** By output column: present for those that are copied from a group's first row. */
    private final ColumnBuilder[] keys;

    /** By state: present for those that another output column reads. */
    private final Accumulator[] accumulators;

    private final IntArrayList clusterOffsets = IntArrayList.of(0);
    private int groupCount;
    private long keyBytes;

    PendingGroups(AggregateLayout layout, List<DataType> outputTypes) {
        this.layout = layout;
        keys = new ColumnBuilder[outputTypes.size()];
        accumulators = new Accumulator[layout.getStates().size()];
        for (int column = 0; column < keys.length; column++) {
            if (layout.isConstantInGroup(column)) {
                keys[column] = ColumnBuilder.create(outputTypes.get(column));
            } else if (accumulators[layout.getStateIndex(column)] == null) {
                int state = layout.getStateIndex(column);
                accumulators[state] = layout.getStates().get(state).createAccumulator(CAPACITY);
            }
        }
    }

    boolean acceptsGroups(int count) {
        return groupCount + count <= CAPACITY && keyBytes <= MAXIMUM_KEY_BYTES;
    }

    /** {@code results} provides the keys of the groups. */
    void addGroups(RowBatch input, ClusterGroups groups, RowBatch results, ArrayLease lease) {
        keyBytes = 0;
        for (int column = 0; column < keys.length; column++) {
            if (keys[column] != null) {
                keys[column].appendRange(results.getColumn(column), 0, groups.count());
                keyBytes += keys[column].getRetainedBytes();
            }
        }
        Grouping grouping = groups.grouping().shiftRunGroups(groupCount, lease);
        for (int state = 0; state < accumulators.length; state++) {
            if (accumulators[state] != null) {
                layout.getStates().get(state).addRows(accumulators[state], input, groups.rows(), grouping);
            }
        }
        for (int cluster = 1; cluster <= groups.clusterGroups().count(); cluster++) {
            clusterOffsets.add(groupCount + groups.clusterGroups().offsets()[cluster]);
        }
        groupCount += groups.count();
    }

    /** No group may be added afterwards. */
    RowBatch createResults(int clusteredColumn) {
        return new ResultBatch(groupCount, keys.length) {
            @Override
            public ColumnVector computeColumn(int index, Selection rows) {
                return keys[index] != null
                        ? Vectors.gather(keys[index].getVector(), rows.getRows(), rows.getCount())
                        : accumulators[layout.getStateIndex(index)].computeResults(
                                layout.getCall(index), rows.getRows(), rows.getCount());
            }

            @Override
            public @Nullable Runs getRuns(int index) {
                return layout.isKeyOf(index, clusteredColumn)
                        ? new Runs(clusterOffsets.elements(), clusterOffsets.size() - 1)
                        : null;
            }
        };
    }
}
