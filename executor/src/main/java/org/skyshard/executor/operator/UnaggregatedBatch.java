package org.skyshard.executor.operator;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;

/** The listed columns of input rows that a partial aggregate passes on instead of states. */
public record UnaggregatedBatch(RowBatch source, List<Integer> columns, List<DataType> types) implements RowBatch {
    @Override
    public int getRowCount() {
        return source.getRowCount();
    }

    @Override
    public Selection getSelection() {
        return source.getSelection();
    }

    @Override
    public ColumnVector getColumn(int index) {
        return source.getColumn(columns.get(index));
    }
}
