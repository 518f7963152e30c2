package org.skyshard.executor.expression;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.Selection;

/** A column of the graph's input batch. */
final class InputNode extends Node {
    /** Columns that a filter reads first are decoded for every batch; the others only if rows survive. */
    private static final double DECODE_NANOS = 0.001;

    final int columnIndex;

    InputNode(ExpressionGraph graph, int columnIndex, DataType type) {
        super(graph, columnIndex, type, new Node[0], DECODE_NANOS, false);
        this.columnIndex = columnIndex;
    }

    @Override
    ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
        markComplete();
        return graph.getInput().getColumn(columnIndex);
    }

    /** The input owns the arrays, and would have to read the column again. */
    @Override
    void release() {}
}
