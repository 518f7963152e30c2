package org.skyshard.executor.expression.graph;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.Selection;

/**
 * The value of an expression of the parent table, which cannot fail, at each child row. At an orphan, a BOOLEAN is
 * FALSE and any other value is NULL.
 */
public final class ParentNode extends Node {
    public final ParentMapping mapping;
    private @Nullable ConstantNode orphanValue;

    public ParentNode(ExpressionGraph graph, ParentMapping mapping, Node source) {
        super(graph, mapping, source.type, new Node[] {source}, Operation.SIMD_NANOS / 4, false);
        this.mapping = mapping;
    }

    @Override
    public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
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
