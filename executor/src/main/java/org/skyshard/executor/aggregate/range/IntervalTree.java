package org.skyshard.executor.aggregate.range;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.accumulator.Accumulator;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.plan.AggregateCall;

/** A segment tree that adds a value to the states of an interval of leaves in logarithmic time. */
public final class IntervalTree {
    private static final int ROOT = 1;

    private final AggregateCall call;
    private final StateDefinition definition;
    /** Group {@code leafCount + i} is leaf i, and the values of any lower group g belong to the groups 2g and 2g + 1. */
    private final Accumulator accumulator;

    private final int leafCount;

    /** Ignores DISTINCT and FILTER of {@code distinctCall}, which must be combinable without them. */
    public IntervalTree(AggregateCall distinctCall, int leafCount) {
        this.leafCount = leafCount;
        call = distinctCall.toBuilder()
                .clearDistinct()
                .clearFilterColumn()
                .clearArgumentColumns()
                .addAllArgumentColumns(IntStream.range(0, distinctCall.getArgumentColumnsCount())
                        .boxed()
                        .toList())
                .build();
        definition = StateDefinition.defineStates(List.of(call)).getFirst();
        accumulator = definition.createAccumulator(2 * leafCount);
    }

    /** Adds row i of {@code values}, whose leading columns are the arguments, to the leaves [starts[i], ends[i]). */
    public void addIntervals(Batch values, int[] starts, int[] ends) {
        IntArrayList rows = new IntArrayList();
        IntArrayList groups = new IntArrayList();
        for (int row = 0; row < values.rowCount(); row++) {
            for (int low = leafCount + starts[row], high = leafCount + ends[row];
                    low < high;
                    low = (low + 1) / 2, high /= 2) {
                if (low % 2 == 1) {
                    rows.add(row);
                    groups.add(low);
                }
                if (high % 2 == 1) {
                    rows.add(row);
                    groups.add(high - 1);
                }
            }
        }
        if (!rows.isEmpty()) {
            definition.addRows(
                    accumulator,
                    new PlainRowBatch(values),
                    InputRows.createFromList(rows.elements(), rows.size()),
                    Grouping.createFromIds(groups.elements(), groups.size()));
        }
    }

    /** Adds a leaf of {@code source}, whose leaves are complete, to all leaves. */
    public void addLeafOf(IntervalTree source, int leaf) {
        StateWriter writer = new StateWriter();
        source.accumulator.writeState(source.leafCount + leaf, writer);
        writer.finishState();
        StateReader reader = new StateReader(writer.buildColumn());
        reader.seekRow(0);
        accumulator.mergeState(ROOT, reader);
    }

    /** Adds the states of the inner nodes to their leaves. No value may be added afterwards. */
    public void completeLeaves() {
        int[] children = IntStream.range(ROOT + 1, 2 * leafCount).toArray();
        accumulator.combineGroups(
                children, IntStream.of(children).map(child -> child / 2).toArray(), children.length);
    }

    /** Completes the leaves, and returns the result of each. */
    public ColumnVector computeResults() {
        completeLeaves();
        return accumulator.computeResults(call, Indexes.createSequence(leafCount, leafCount), leafCount);
    }
}
