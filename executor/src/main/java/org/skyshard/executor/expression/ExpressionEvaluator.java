package org.skyshard.executor.expression;

import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.Expression;

/**
 * Evaluates one expression outside a shared scan, for one thread. It requests only the columns that the expression
 * references, and raises errors only for selected rows. A result is valid until the next call.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class ExpressionEvaluator {
    private final Expression expression;

    public ExpressionEvaluator(Expression expression) {
        this.expression = expression;
    }

    /** Returns the expression's values, defined at the batch's selected rows. */
    public ColumnVector evaluate(RowBatch batch) {
        throw new UnsupportedOperationException(expression.toString());
    }

    /** Returns the selected rows at which a BOOLEAN expression is TRUE. */
    public Selection filter(RowBatch batch) {
        throw new UnsupportedOperationException(expression.toString());
    }
}
