package org.skyshard.executor.expand;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.expression.ExpressionEvaluator;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.Expand;
import org.skyshard.plan.Expression;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Project;

/** Emits each input batch once for each projection (grouping sets). */
public final class ExpandOperator extends ForwardingOperator {
    private final List<List<Expression>> projections;
    private final Map<Expression, ExpressionEvaluator> evaluators = new HashMap<>();

    private ExpandOperator(Expand expand, Operator downstream) {
        super(downstream);
        projections = expand.getProjectionsList().stream()
                .map(Project::getExpressionsList)
                .toList();
    }

    public static Operator create(PlanNode node, ExecutionContext context, Operator downstream) {
        return new ExpandOperator(node.getExpand(), downstream);
    }

    @Override
    public void consume(RowBatch batch) {
        Map<Expression, ColumnVector> columns = new HashMap<>();
        for (List<Expression> projection : projections) {
            downstream.consume(new RowBatch() {
                @Override
                public int getRowCount() {
                    return batch.getRowCount();
                }

                @Override
                public Selection getSelection() {
                    return batch.getSelection();
                }

                @Override
                public ColumnVector getColumn(int index) {
                    Expression expression = projection.get(index);
                    if (expression.hasColumn()) {
                        return batch.getColumn(expression.getColumn());
                    }
                    return columns.computeIfAbsent(
                            expression,
                            _ -> evaluators
                                    .computeIfAbsent(expression, ExpressionEvaluator::new)
                                    .evaluate(batch));
                }
            });
        }
    }
}
