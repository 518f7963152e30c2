package org.skyshard.executor.aggregate.clustered;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.accumulator.Accumulator;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.accumulator.RealPercentiles;
import org.skyshard.executor.aggregate.accumulator.ResultBatch;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.range.FrameSums;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;

/** The groups of a batch of whole clusters. It is valid as long as the input batch and the lease are. */
final class ClusteredResultBatch extends ResultBatch {
    /** Up to this share of the rows, listing those of the requested groups costs less than aggregating all. */
    private static final double MAXIMUM_SUBSET_FRACTION = 0.15;

    /** Up to this mean size, a scalar pass over the rows costs less than an exact sum for each group. */
    private static final int MAXIMUM_SHORT_GROUP_SIZE = 32;

    private final AggregateLayout layout;
    private final int clusteredColumn;
    private final RunDeduplicator[] deduplicators;
    private final Runnable cancellationCheck;
    private final RowBatch input;
    private final ClusterGroups groups;
    private final ArrayLease lease;
    private final Accumulator[] accumulators;

    /** {@code deduplicators} has an element for each DISTINCT state. */
    ClusteredResultBatch(
            AggregateLayout layout,
            int clusteredColumn,
            RunDeduplicator[] deduplicators,
            Runnable cancellationCheck,
            RowBatch input,
            ClusterGroups groups,
            ArrayLease lease) {
        super(groups.count(), layout.getOutputColumnCount(), lease);
        this.layout = layout;
        this.clusteredColumn = clusteredColumn;
        this.deduplicators = deduplicators;
        this.cancellationCheck = cancellationCheck;
        this.input = input;
        this.groups = groups;
        this.lease = lease;
        accumulators = new Accumulator[layout.getStates().size()];
    }

    @Override
    public @Nullable Runs getRuns(int index) {
        return layout.isKeyOf(index, clusteredColumn) ? groups.clusterGroups() : null;
    }

    @Override
    public ColumnVector computeColumn(int index, Selection rows) {
        if (index < layout.getKeyCount()) {
            return gatherKeys(layout.getKeyColumns().get(index), rows);
        }
        if (layout.getCall(index).getConstantInGroup()) {
            return gatherKeys(layout.getCall(index).getArgumentColumns(0), rows);
        }
        int state = layout.getStateIndex(index);
        StateDefinition definition = layout.getStates().get(state);
        if (accumulators[state] == null) {
            // A subset is aggregated again for each call, which costs more than summing all rows once, or than sharing
            // a periodogram.
            boolean sharedState = (definition.isAdditive() || definition.getSampleFunction() != null)
                    && definition.getCalls().size() > 1;
            int positionCount =
                    sharedState || rows.getCount() == groups.count() ? Integer.MAX_VALUE : groups.countPositions(rows);
            if (positionCount <= MAXIMUM_SUBSET_FRACTION * groups.rows().getCount()) {
                return aggregateSubset(definition, layout.getCall(index), rows, positionCount);
            }
            if (RealPercentiles.supportsCall(layout.getCall(index), input, groups.count())) {
                return selectPercentiles(definition, layout.getCall(index), rows);
            }
            ColumnVector sums = sumShortGroups(definition, layout.getCall(index), rows);
            if (sums != null) {
                return sums;
            }
            List<ColumnVector> arguments = definition.getArguments(input);
            long[] valid = definition.applyFilter(input, groups.rows(), lease);
            if (definition.isDistinct()) {
                deduplicators[state].excludeDuplicates(arguments, groups.rows(), groups.grouping(), valid, lease);
            }
            accumulators[state] = definition.createAccumulatorIgnoringDistinct(groups.count());
            accumulators[state].addOnlyRows(arguments, groups.rows(), groups.grouping(), valid, lease);
        }
        return accumulators[state].computeResults(
                layout.getCall(index), rows.getRows(), rows.getCount(), cancellationCheck);
    }

    /** Returns true if reading this batch has aggregated all groups, for every call. */
    boolean isFullyAggregated() {
        return IntStream.range(0, layout.getOutputColumnCount())
                .allMatch(column ->
                        layout.isConstantInGroup(column) || accumulators[layout.getStateIndex(column)] != null);
    }

    /** Returns null unless the call is the only one of its state, and {@link FrameSums} is faster than an accumulator. */
    private @Nullable ColumnVector sumShortGroups(StateDefinition definition, AggregateCall call, Selection subset) {
        if (groups.rows().getCount() > (long) MAXIMUM_SHORT_GROUP_SIZE * groups.count()
                || definition.getCalls().size() > 1
                || !FrameSums.supportsCall(call, input)) {
            return null;
        }
        int count = subset.getCount();
        boolean isComplete = count == groups.count();
        return FrameSums.computeSums(
                input.getColumn(call.getArgumentColumns(0)),
                call.getFunction() == AggregateFunction.AVG,
                groups.rows(),
                definition.applyFilter(input, groups.rows(), lease),
                isComplete
                        ? groups.starts()
                        : Indexes.gatherElements(groups.starts(), subset.getRows(), count, lease.takeInts(count)),
                isComplete
                        ? groups.ends()
                        : Indexes.gatherElements(groups.ends(), subset.getRows(), count, lease.takeInts(count)),
                count,
                lease);
    }

    private ColumnVector selectPercentiles(StateDefinition definition, AggregateCall call, Selection subset) {
        try (ArrayLease temporary = new ArrayLease()) {
            long[] valid = definition.applyFilter(input, groups.rows(), temporary);
            RealPercentiles percentiles = new RealPercentiles(call, input, groups.rows(), valid, temporary);
            int[] indexes = subset.getRows();
            for (int i = 0; i < subset.getCount(); i++) {
                percentiles.appendGroup(groups.starts()[indexes[i]], groups.ends()[indexes[i]]);
            }
            return percentiles.buildResults();
        }
    }

    /** Reads only the rows of some groups, so that even the argument's expression is not evaluated for the others. */
    private ColumnVector aggregateSubset(
            StateDefinition definition, AggregateCall call, Selection subset, int positionCount) {
        int[] rows = lease.takeInts(positionCount);
        Segments segments = groups.listRows(subset, input.getSelection().getBitmap(), rows);
        RowBatch batch = new SubsetRowBatch(input, selectInputRows(rows, segments.getPositionCount()));
        return definition.aggregateSegments(
                call,
                batch,
                InputRows.createFromList(rows, segments.getPositionCount()),
                segments,
                cancellationCheck,
                lease);
    }

    private ColumnVector gatherKeys(int column, Selection rows) {
        int count = rows.getCount();
        int[] positions = Indexes.gatherElements(groups.starts(), rows.getRows(), count, lease.takeInts(count));
        int[] sampleRows = groups.rows().isDense()
                ? positions
                : Indexes.gatherElements(groups.rows().getRows(), positions, count, positions);
        // A shared column is usually complete already, and selecting many rows costs more than evaluating the others.
        boolean readsAllRows =
                input.isFullyDefined(column) || count > MAXIMUM_SUBSET_FRACTION / 2 * input.getRowCount();
        ColumnVector keys = lease.gatherColumn(
                readsAllRows ? input.getColumn(column) : input.getColumn(column, selectInputRows(sampleRows, count)),
                sampleRows,
                count);
        Vectors.normalizeZeros(keys, count);
        return keys;
    }

    private Selection selectInputRows(int[] rows, int count) {
        long[] bitmap = lease.takeZeroLongs(Bitmaps.getWordCount(input.getRowCount()));
        for (int i = 0; i < count; i++) {
            Bitmaps.set(bitmap, rows[i]);
        }
        return new RowSelection(lease).setBitmap(bitmap, input.getRowCount());
    }
}
