package org.skyshard.worker.prefilter;

import java.util.Collections;
import java.util.List;
import org.skyshard.plan.Expression;

/**
 * Renumbers an operator's columns after its first input, of {@code leftWidth} columns, was reduced to the ascending
 * {@code keptColumns} and the row ID. The columns of a second input follow those.
 */
record ColumnMapping(List<Integer> keptColumns, int leftWidth) {
    int mapColumn(int column) {
        return column < leftWidth
                ? Collections.binarySearch(keptColumns, column)
                : keptColumns.size() + 1 + column - leftWidth;
    }

    Expression mapExpression(Expression expression) {
        Expression.Builder copy = expression.toBuilder();
        if (expression.hasColumn()) {
            copy.setColumn(mapColumn(expression.getColumn()));
        }
        for (int index = 0; index < expression.getCall().getArgumentsCount(); index++) {
            copy.getCallBuilder()
                    .setArguments(index, mapExpression(expression.getCall().getArguments(index)));
        }
        return copy.build();
    }
}
