package org.skyshard.executor.expression;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.Selection;

/** Each child row's index in the parent's batch, or -1 for an orphan. No view refers to it, so it keeps its array. */
final class ParentRowsNode extends Node {
    private final ParentMapping mapping;

    ParentRowsNode(ExpressionGraph graph, ParentMapping mapping) {
        super(graph, mapping, DataType.INTEGER, new Node[0], Operation.SIMD_NANOS, false);
        this.mapping = mapping;
    }

    @Override
    ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
        markComplete();
        return new IntColumn(mapping.expandParentRows(buffer), null);
    }
}
