package org.skyshard.executor.fused;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentNode;

/** The types that loops compute with: those whose values a double represents exactly, with NaN for NULL. */
final class Numbers {
    private Numbers() {}

    static boolean isSupported(Node node) {
        return node.type == DataType.REAL || node.type == DataType.DOUBLE || isInteger(node);
    }

    static boolean isInteger(Node node) {
        return node.type == DataType.SMALLINT || node.type == DataType.INTEGER;
    }

    /** Returns true for an integer that a loop reads from an array. It sees no row at which that is NULL. */
    static boolean isIntegerColumn(Node node) {
        return isInteger(node) && !(node instanceof ParentNode || node instanceof ConstantNode);
    }

    static double getValue(ColumnVector column, int row) {
        return switch (column) {
            case FloatColumn(float[] values) -> values[row];
            case DoubleColumn(double[] values) -> values[row];
            case IntColumn(int[] values, long[] nulls) -> Bitmaps.isSet(nulls, row) ? Double.NaN : values[row];
            default ->
                throw new IllegalArgumentException(column.getClass().getSimpleName() + " is not a column of numbers");
        };
    }
}
