package org.skyshard.executor.expression;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.Selection;

/**
 * The value of an expression of the parent table, which cannot fail, at each child row. At an orphan, a BOOLEAN is
 * FALSE and any other value is NULL.
 */
final class ParentNode extends Node {
    final ParentMapping mapping;
    private @Nullable ConstantNode orphanValue;

    ParentNode(ExpressionGraph graph, ParentMapping mapping, Node source) {
        super(graph, mapping, source.type, new Node[] {source}, Operation.SIMD_NANOS / 4, false);
        this.mapping = mapping;
    }

    @Override
    ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
        markComplete();
        int rowCount = graph.getRowCount();
        if (!mapping.hasParents()) {
            if (orphanValue == null) {
                orphanValue = new ConstantNode(graph, type, type == DataType.BOOLEAN ? false : null);
            }
            return orphanValue.getVector(rowCount);
        }
        return mapping.expandValues(arguments[0].evaluate(mapping.parentGraph.getAvailableRows()), buffer);
    }
}
