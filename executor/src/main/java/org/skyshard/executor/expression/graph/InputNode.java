package org.skyshard.executor.expression.graph;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.Selection;

/** A column of the graph's input batch. */
public final class InputNode extends Node {
    /** Makes a request for under 7% of the rows decode only those. It hardly affects the order of conjuncts. */
    private static final double DECODE_NANOS = 0.04;

    /** After reading one batch twice, this many reads are of whole batches. */
    private static final int DENSE_READ_COUNT = 64;

    public final int columnIndex;
    private int denseReadCount;

    InputNode(ExpressionGraph graph, int columnIndex, DataType type) {
        super(graph, columnIndex, type, new Node[0], DECODE_NANOS, false);
        this.columnIndex = columnIndex;
    }

    @Override
    public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
        denseReadCount = previous != null ? DENSE_READ_COUNT : Math.max(0, denseReadCount - 1);
        if (denseReadCount == 0 && rows.getCount() < graph.getAvailableRows().getCount()) {
            return graph.getInput().getColumn(columnIndex, rows);
        }
        markComplete();
        return graph.getInput().getColumn(columnIndex);
    }

    /** The input owns the arrays, and would have to read the column again. */
    @Override
    public void release() {}
}
