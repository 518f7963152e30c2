package org.skyshard.executor.expression;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.LookupKernels;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;

/** A whole column of a replicated table, as the function from an INTEGER row to its value. Row -1 gives NULL. */
public record LookupColumn(ColumnVector values, int tableRowCount) implements Kernel {
    /** Returns the node of this column's values at the given rows. */
    public Node createNode(Node rows, DataType type) {
        return rows.graph.applyOperation(this, new Operation(this, type, Operation.SCALAR_NANOS), rows);
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        return LookupKernels.lookUpRows(values, ((IntColumn) arguments[0]).values(), rowCount, output);
    }
}
