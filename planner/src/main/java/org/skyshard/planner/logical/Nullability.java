package org.skyshard.planner.logical;

import java.util.Collection;
import java.util.Set;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Proves that values are not NULL. Arithmetic is never assumed to be: domain errors give NULL. */
public final class Nullability {
    private Nullability() {}

    public static boolean isNeverNull(Relation relation, Scalar value) {
        return switch (Scalars.removeWideningCasts(value)) {
            case Constant constant -> !constant.isNull();
            case Call call ->
                call.function() == Function.COALESCE
                        && call.arguments().stream().anyMatch(argument -> isNeverNull(relation, argument));
            case Column column -> isColumnNeverNull(relation, column);
        };
    }

    /** Returns true if the condition cannot be TRUE when all of the columns are NULL. */
    public static boolean rejectsNulls(Scalar condition, Collection<Column> columns) {
        if (condition instanceof Call call) {
            switch (call.function()) {
                case AND -> {
                    return call.arguments().stream().anyMatch(argument -> rejectsNulls(argument, columns));
                }
                case OR -> {
                    return call.arguments().stream().allMatch(argument -> rejectsNulls(argument, columns));
                }
                case IS_NOT_NULL -> {
                    return propagatesNull(call.getArgument(0), columns);
                }
                default -> {}
            }
        }
        return propagatesNull(condition, columns);
    }

    /** Returns true if the value is NULL whenever all of the columns are. */
    public static boolean propagatesNull(Scalar value, Collection<Column> columns) {
        return switch (value) {
            case Column column -> columns.contains(column);
            case Constant _ -> false;
            case Call call when call.function() == Function.IN -> propagatesNull(call.getArgument(0), columns);
            case Call call ->
                Scalars.isStrict(call.function())
                        && call.arguments().stream().anyMatch(argument -> propagatesNull(argument, columns));
        };
    }

    private static boolean isColumnNeverNull(Relation relation, Column column) {
        return switch (relation) {
            case Relation.Scan scan -> {
                ColumnOrigin origin = ColumnOrigin.find(scan, column);
                ColumnStatistics statistics = origin == null ? null : origin.getStatistics();
                yield statistics != null && statistics.nullCount() == 0;
            }
            case Relation.Series series -> series.getColumns().contains(column);
            case Relation.Values(var columns, var rows) -> {
                int index = columns.indexOf(column);
                yield index >= 0
                        && rows.stream().noneMatch(row -> row.get(index).isNull());
            }
            case Relation.Filter(var input, var condition) ->
                rejectsNulls(condition, Set.of(column)) || isColumnNeverNull(input, column);
            case Relation.Project(var input, var assignments) -> {
                Scalar assigned = assignments.get(column);
                yield assigned != null && isNeverNull(input, assigned);
            }
            case Relation.Join(var type, var left, var right, var condition) -> {
                if ((type == JoinType.INNER || type == JoinType.SEMI) && rejectsNulls(condition, Set.of(column))) {
                    yield true;
                }
                yield left.getColumns().contains(column)
                        ? type != JoinType.FULL && isColumnNeverNull(left, column)
                        : type == JoinType.INNER && isColumnNeverNull(right, column);
            }
            case Relation.Union union -> union.inputs().stream().allMatch(input -> isColumnNeverNull(input, column));
            case Relation.Expand _ -> false;
            case Relation.Unary unary -> isColumnNeverNull(unary.input(), column);
        };
    }
}
