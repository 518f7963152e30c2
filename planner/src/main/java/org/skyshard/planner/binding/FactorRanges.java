package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.DeferredValue;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.ValueRange;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;

/** Bounds the values of a factor during binding, to decide whether it converts an angle. */
final class FactorRanges {
    private final List<BoundQuery> queries = new ArrayList<>();
    private final Map<Column, ValueRange> ranges = new HashMap<>();

    /** Records a table or subquery, whose columns a factor may read. */
    void addQuery(BoundQuery query) {
        queries.add(query);
    }

    /** Bounds a column or scalar subquery, or a call that selects or averages them. */
    ValueRange deriveRange(ExpressionBinder expressions, SqlNode node) {
        Scope scope = expressions.getScope();
        if (node.isA(SqlKind.QUERY)) {
            Field field = scope.scalarSubqueries.get(node);
            return field != null
                            && scope.deferredValues.get(field.column()) instanceof DeferredValue.ScalarSubquery subquery
                            && subquery.outputs().get(field.column()) instanceof Column output
                    ? deriveColumnRange(subquery.relation(), output)
                    : ValueRange.UNBOUNDED;
        }
        if (node instanceof SqlIdentifier identifier) {
            ValueRange aliased = expressions.mapAlias(identifier, target -> deriveRange(expressions, target));
            return aliased != null ? aliased : findFieldRange(expressions.findField(identifier));
        }
        return node instanceof SqlCall call
                ? scope.bindInOperands(
                        call,
                        () -> ValueOperands.findOperands(scope, call).stream()
                                .map(operand -> deriveRange(expressions, operand))
                                .reduce((first, second) -> new ValueRange(
                                        Math.min(first.minimum(), second.minimum()),
                                        Math.max(first.maximum(), second.maximum())))
                                .orElse(ValueRange.UNBOUNDED))
                : ValueRange.UNBOUNDED;
    }

    private ValueRange findFieldRange(@Nullable Field field) {
        return field == null
                ? ValueRange.UNBOUNDED
                : ranges.computeIfAbsent(
                        field.column(),
                        column -> queries.stream()
                                .map(BoundQuery::relation)
                                .filter(relation -> relation.getColumns().contains(column))
                                .findFirst()
                                .map(relation -> deriveColumnRange(relation, column))
                                .orElse(ValueRange.UNBOUNDED));
    }

    /** The MIN or MAX of a whole table is one of the bounds of its column. */
    private static ValueRange deriveColumnRange(Relation relation, Column column) {
        if (relation instanceof Relation.Project(var input, var assignments)
                && assignments.get(column) instanceof Column source) {
            return deriveColumnRange(input, source);
        }
        ValueRange range = ValueRange.derive(relation, column);
        if (!(relation instanceof Relation.Aggregate(var input, var keys, var calls)) || !keys.isEmpty()) {
            return range;
        }
        Aggregation call = calls.get(column);
        if (call != null
                && (call.function() == AggregateFunction.MIN || call.function() == AggregateFunction.MAX)
                && call.filter().equals(Constant.TRUE)
                && isWholeColumn(input, call.arguments().getFirst())) {
            double bound = call.function() == AggregateFunction.MIN ? range.minimum() : range.maximum();
            return new ValueRange(bound, bound);
        }
        return range;
    }

    private static boolean isWholeColumn(Relation relation, @Nullable Scalar value) {
        return value instanceof Column
                && (relation instanceof Relation.Project(var input, var assignments)
                        ? isWholeColumn(input, assignments.get(value))
                        : relation instanceof Relation.Scan || relation instanceof Relation.Series);
    }
}
