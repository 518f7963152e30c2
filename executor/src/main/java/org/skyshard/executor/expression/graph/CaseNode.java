package org.skyshard.executor.expression.graph;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.Function;

/** CASE, whose arguments are (condition, result, ..., default). Each is evaluated only at the rows that reach it. */
public final class CaseNode extends Node {

    private VectorAssembler assembler;

    public CaseNode(ExpressionGraph graph, Node[] arguments) {
        super(graph, Function.CASE, arguments[1].type, arguments, 2 * Operation.SIMD_NANOS, false);
        assembler = createAssembler();
    }

    private VectorAssembler createAssembler() {
        return new VectorAssembler(type, buffer, arguments.length / 2 + 1);
    }

    @Override
    void discardResult() {
        super.discardResult();
        assembler = createAssembler();
    }

    @Override
    public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
        int rowCount = graph.getRowCount();
        assembler.begin(rowCount, previous == null);
        RowSelection remainingRows = graph.pool.acquireSelection();
        RowSelection branchRows = graph.pool.acquireSelection();
        Selection remaining = rows;
        int defaultIndex = arguments.length - 1;
        for (int index = 0; index < defaultIndex && remaining.getCount() > 0; index += 2) {
            long[] trueRows = arguments[index].evaluateBitmap(remaining);
            branchRows.setIntersection(remaining, trueRows, rowCount);
            if (branchRows.getCount() > 0) {
                remaining = remainingRows.setDifference(remaining, trueRows, rowCount);
                assembler.copyRows(arguments[index + 1].evaluate(branchRows), branchRows);
            }
        }
        if (remaining.getCount() > 0) {
            assembler.copyRows(arguments[defaultIndex].evaluate(remaining), remaining);
        }
        graph.pool.releaseSelection(branchRows);
        graph.pool.releaseSelection(remainingRows);
        return assembler.finish();
    }
}
