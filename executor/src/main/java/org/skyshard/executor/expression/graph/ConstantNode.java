package org.skyshard.executor.expression.graph;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.operator.Selection;

/** A value that is the same in every row. Most kernels take it as a scalar, so its vector is built on demand. */
public final class ConstantNode extends Node {
    /** As {@link ColumnVector#getObject} returns it. */
    public final @Nullable Object value;

    private @Nullable ColumnVector vector;
    private int capacity;

    public ConstantNode(ExpressionGraph graph, DataType type, @Nullable Object value) {
        super(graph, Optional.ofNullable(value), type, new Node[0], 0, false);
        this.value = value;
    }

    /** Returns at least {@code rowCount} copies of the value. */
    public ColumnVector getVector(int rowCount) {
        if (vector == null) {
            ColumnBuilder builder = ColumnBuilder.create(type);
            builder.appendObject(value);
            vector = builder.build();
            capacity = 1;
        }
        if (capacity < rowCount) {
            capacity = BufferPool.getCapacity(rowCount);
            vector = Vectors.gather(vector, new int[capacity], capacity);
        }
        return vector;
    }

    @Override
    public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
        markComplete();
        return getVector(graph.getRowCount());
    }
}
