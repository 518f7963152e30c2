package org.skyshard.executor.fragment;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;

/** Keeps the values of its input's first row, and stops the input at the second. */
final class SingleRowReader implements Operator {
    private final int columnCount;
    private final List<@Nullable Object> values = new ArrayList<>();
    private long rowCount;

    SingleRowReader(int columnCount) {
        this.columnCount = columnCount;
    }

    /** Returns null unless the input had exactly one row. */
    @Nullable
    List<@Nullable Object> getValues() {
        return rowCount == 1 ? values : null;
    }

    @Override
    public void consume(RowBatch batch) {
        rowCount += batch.getSelection().getCount();
        for (int column = values.size(); rowCount == 1 && column < columnCount; column++) {
            values.add(batch.getColumn(column).getObject(batch.getSelection().getRows()[0]));
        }
    }

    @Override
    public void finishUnit() {}

    @Override
    public void flush() {}

    @Override
    public boolean isSatisfied() {
        return rowCount > 1;
    }
}
