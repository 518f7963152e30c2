package org.skyshard.executor.expression;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.LookupKernels;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;

/**
 * A whole column of a replicated table, as the function from an INTEGER row to its value. Row -1 gives an arbitrary value,
 * which the join discards; in an INTEGER column it gives -1 or NULL.
 */
public record LookupColumn(ColumnVector values, int tableRowCount) implements Kernel {
    /** Returns the node of this column's values at the given rows. */
    public Node createNode(Node rows, DataType type) {
        return rows.graph.applyOperation(this, new Operation(this, type, Operation.SCALAR_NANOS), rows);
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        Prefetch.loadVector(values, rowCount);
        int[] rows = ((IntColumn) arguments[0]).values();
        if (tableRowCount == 0) {
            return output.gatherRows(values, rows, rowCount);
        }
        return switch (values) {
            case IntColumn(int[] table, long[] nulls)
            when nulls == null ->
                new IntColumn(LookupKernels.lookUpValues(table, rows, rowCount, output.getInts(rowCount)), null);
            case BytesColumn(int[] table, BytesDictionary dictionary) ->
                new BytesColumn(
                        LookupKernels.lookUpValues(table, rows, rowCount, output.getInts(rowCount)), dictionary);
            case FloatColumn(float[] table) ->
                new FloatColumn(LookupKernels.lookUpValues(table, rows, rowCount, output.getFloats(rowCount)));
            case DoubleColumn(double[] table) ->
                new DoubleColumn(LookupKernels.lookUpValues(table, rows, rowCount, output.getDoubles(rowCount)));
            default -> output.gatherRows(values, rows, rowCount);
        };
    }
}
