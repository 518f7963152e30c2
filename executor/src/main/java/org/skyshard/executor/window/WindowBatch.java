package org.skyshard.executor.window;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.PlanNode;

/** The input rows of a window in their own order, followed by the calls' columns, which are computed on demand. */
final class WindowBatch implements RowBatch {
    private final RowBatch input;
    private final int inputColumnCount;
    private final IntFunction<ColumnVector> evaluator;
    private final ColumnVector[] results;

    /** The evaluator returns the column of a call, given its index. */
    WindowBatch(RowBatch input, PlanNode node, IntFunction<ColumnVector> evaluator) {
        this.input = input;
        this.evaluator = evaluator;
        results = new ColumnVector[node.getWindow().getCallsCount()];
        inputColumnCount = node.getOutputTypesCount() - results.length;
    }

    @Override
    public int getRowCount() {
        return input.getRowCount();
    }

    @Override
    public Selection getSelection() {
        return input.getSelection();
    }

    @Override
    public ColumnVector getColumn(int index) {
        if (index < inputColumnCount) {
            return input.getColumn(index);
        }
        int call = index - inputColumnCount;
        if (results[call] == null) {
            results[call] = evaluator.apply(call);
        }
        return results[call];
    }

    @Override
    public ColumnVector getColumn(int index, Selection rows) {
        return index < inputColumnCount ? input.getColumn(index, rows) : getColumn(index);
    }

    @Override
    public @Nullable Runs getRuns(int index) {
        return index < inputColumnCount ? input.getRuns(index) : null;
    }
}
