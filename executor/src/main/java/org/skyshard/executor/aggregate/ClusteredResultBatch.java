package org.skyshard.executor.aggregate;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;

/** The groups of a batch of whole clusters. It reads the input batch, and is valid as long as that is. */
final class ClusteredResultBatch extends ResultBatch {
    private final AggregateLayout layout;
    private final int clusteredColumn;
    private final RowBatch input;
    private final InputRows inputRows;
    private final ClusterGroups groups;
    private final Accumulator[] accumulators;

    ClusteredResultBatch(
            AggregateLayout layout, int clusteredColumn, RowBatch input, InputRows inputRows, ClusterGroups groups) {
        super(groups.groupCount(), layout.getOutputColumnCount());
        this.layout = layout;
        this.clusteredColumn = clusteredColumn;
        this.input = input;
        this.inputRows = inputRows;
        this.groups = groups;
        accumulators = new Accumulator[layout.getStates().size()];
    }

    @Override
    public @Nullable Runs getRuns(int index) {
        boolean clustered =
                index < layout.getKeyCount() && layout.getKeyColumns().get(index) == clusteredColumn;
        return clustered ? groups.groupRuns() : null;
    }

    @Override
    ColumnVector computeColumn(int index, Selection rows) {
        if (index < layout.getKeyCount()) {
            return gatherKeys(layout.getKeyColumns().get(index), rows);
        }
        int state = layout.getStateIndex(index);
        if (accumulators[state] == null) {
            StateDefinition definition = layout.getStates().get(state);
            accumulators[state] = definition.createAccumulator(groups.groupCount());
            definition.addRows(accumulators[state], input, inputRows, groups.grouping());
        }
        return accumulators[state].computeResults(layout.getCall(index), rows.getRows(), rows.getCount());
    }

    private ColumnVector gatherKeys(int column, Selection rows) {
        int count = rows.getCount();
        int[] positions = Indexes.gatherElements(groups.samplePositions(), rows.getRows(), count);
        int[] sampleRows = Indexes.gatherElements(inputRows.getRows(), positions, count);
        ColumnVector keys = Vectors.gather(input.getColumn(column), sampleRows, count);
        // Adding zero turns -0.0 into 0.0.
        for (int i = 0; keys instanceof DoubleColumn(double[] values) && i < count; i++) {
            values[i] += 0.0;
        }
        for (int i = 0; keys instanceof FloatColumn(float[] values) && i < count; i++) {
            values[i] += 0.0f;
        }
        return keys;
    }
}
