package org.skyshard.executor.expression.graph;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.RunExpander;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.SelectedRuns;
import org.skyshard.executor.operator.Selection;

/** Maps the rows of a child table's current batch to rows of its parent's current batch, for all queries. */
public final class ParentMapping {
    public final ExpressionGraph parentGraph;

    private int[] runOffsets = new int[1];
    private int[] runParents = new int[0];

    private int runCount;

    public ParentMapping(ExpressionGraph parentGraph) {
        this.parentGraph = parentGraph;
    }

    public ExpressionGraph getParentGraph() {
        return parentGraph;
    }

    /** Describes the batch that holds the children of rows {@code [firstParent, endParent)} of the parent's batch. */
    public void setChildren(int[] childOffsets, int firstParent, int endParent) {
        reserveRuns(endParent - firstParent);
        int firstRow = childOffsets[firstParent];
        int count = 0;
        for (int parent = firstParent; parent < endParent; parent++) {
            if (childOffsets[parent + 1] > childOffsets[parent]) {
                runParents[count++] = parent;
                runOffsets[count] = childOffsets[parent + 1] - firstRow;
            }
        }
        runCount = count;
    }

    /** Describes a batch that holds {@code childCount} of the children of one row of the parent's batch. */
    public void setSomeChildren(int parent, int childCount) {
        reserveRuns(1);
        runParents[0] = parent;
        runOffsets[1] = childCount;
        runCount = 1;
    }

    /** Returns the runs that have one of {@code rows}, in arrays of {@code lease}; none for orphans. */
    public SelectedRuns findSelectedRuns(Selection rows, ArrayLease lease) {
        return SelectedRuns.findRuns(new Runs(runOffsets, runCount), rows.getBitmap(), lease);
    }

    /** Appends selected runs of {@code source} to this mapping's batch, which must be empty if it has no parents. */
    public void appendRuns(ParentMapping source, SelectedRuns runs) {
        reserveRuns(runCount + runs.count());
        int rowCount = runOffsets[runCount];
        for (int run = 0; run < runs.count(); run++) {
            runParents[runCount + run] = source.runParents[runs.sourceIndexes()[run]];
            runOffsets[runCount + run + 1] = rowCount + runs.offsets()[run + 1];
        }
        runCount += runs.count();
    }

    public int getRunCount() {
        return runCount;
    }

    /** Describes an empty batch, or one of rows that have no parent. */
    public void clearRuns() {
        runCount = 0;
    }

    /** Returns null for orphans. */
    public @Nullable Runs getRuns() {
        return hasParents() ? new Runs(runOffsets, runCount) : null;
    }

    boolean hasParents() {
        return runCount > 0;
    }

    /** Returns each child row's value in a vector of the parent's batch. Requires {@link #hasParents}. */
    ColumnVector expandValues(ColumnVector source, VectorBuffer output) {
        return new RunExpander(runParents, runOffsets, runCount).expandValues(source, output);
    }

    private void reserveRuns(int count) {
        if (runParents.length < count) {
            runParents = Arrays.copyOf(runParents, 2 * count);
            runOffsets = Arrays.copyOf(runOffsets, 2 * count + 1);
        }
    }
}
