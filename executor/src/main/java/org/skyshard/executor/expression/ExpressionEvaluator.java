package org.skyshard.executor.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.Expression;

/**
 * Evaluates one expression outside a shared scan, for one thread. It requests only the columns that the expression
 * references, and raises errors only for selected rows. A result is valid until the next call.
 */
public final class ExpressionEvaluator {
    private final ExpressionGraph graph = new ExpressionGraph(new BufferPool());
    private final Expression expression;
    private @Nullable RowView valueView;
    private @Nullable RowView conditionView;
    private @Nullable ArrayBatchSplitter splitter;

    public ExpressionEvaluator(Expression expression) {
        this.expression = expression;
    }

    /** Returns the expression's values, defined at the batch's selected rows. */
    public ColumnVector evaluate(RowBatch batch) {
        if (valueView == null) {
            Node value = new ExpressionCompiler(graph).compileValue(expression);
            valueView = new RowView(graph.getConstant(DataType.BOOLEAN, true), List.of(value));
        }
        graph.beginBatch(batch);
        return valueView.getColumn(0, batch.getSelection());
    }

    /** Returns the selected rows at which a BOOLEAN expression is TRUE. */
    public Selection filter(RowBatch batch) {
        if (conditionView == null) {
            conditionView = new RowView(new ExpressionCompiler(graph).compileCondition(expression), List.of());
            splitter = ArrayBatchSplitter.createSplitter(List.of(expression));
        }
        RowView view = conditionView;
        if (splitter == null) {
            return selectRows(view, batch);
        }
        long[] bitmap = Bitmaps.allocate(batch.getRowCount());
        splitter.visitParts(batch, (part, _) -> {
            Bitmaps.orRange(selectRows(view, part).getBitmap(), 0, bitmap, 0, batch.getRowCount());
            return true;
        });
        return new RowSelection().setBitmap(bitmap, batch.getRowCount());
    }

    private Selection selectRows(RowView view, RowBatch batch) {
        graph.beginBatch(batch);
        view.selectRows();
        return view.getSelection();
    }
}
