package org.skyshard.worker.prefilter;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.skyshard.plan.Call;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.ValueType;

/** Builds and inspects a plan's expressions. */
final class Expressions {
    private Expressions() {}

    static Expression createReference(PlanNode input, int column) {
        return Expression.newBuilder()
                .setType(input.getOutputTypes(column))
                .setColumn(column)
                .build();
    }

    static List<Expression> listConjuncts(Expression condition) {
        return condition.getCall().getFunction() == Function.AND
                ? condition.getCall().getArgumentsList().stream()
                        .flatMap(argument -> listConjuncts(argument).stream())
                        .toList()
                : List.of(condition);
    }

    static Expression joinConjuncts(List<Expression> conjuncts) {
        return conjuncts.size() == 1
                ? conjuncts.getFirst()
                : Expression.newBuilder()
                        .setType(ValueType.BOOLEAN)
                        .setCall(Call.newBuilder().setFunction(Function.AND).addAllArguments(conjuncts))
                        .build();
    }

    /** Returns a new set of the input columns that the expression reads. */
    static SortedSet<Integer> collectColumns(Expression expression) {
        SortedSet<Integer> columns = new TreeSet<>();
        addColumns(expression, columns);
        return columns;
    }

    private static void addColumns(Expression expression, SortedSet<Integer> columns) {
        if (expression.hasColumn()) {
            columns.add(expression.getColumn());
        }
        for (Expression argument : expression.getCall().getArgumentsList()) {
            addColumns(argument, columns);
        }
    }
}
