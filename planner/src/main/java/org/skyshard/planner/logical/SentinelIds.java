package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ParameterTrace;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;

/** Proves that values differ from a child table's {@link TableSchema#sentinelIds}, whose rows are not in one chunk. */
public final class SentinelIds {
    private SentinelIds() {}

    /** Returns true if {@code value} is no sentinel ID of {@code table} in any row of the relation. */
    public static boolean excludesAll(Relation relation, Scalar value, TableSchema table) {
        return table.sentinelIds().isEmpty()
                || findPossibleIds(relation, value, table).isEmpty();
    }

    /** Returns true if a join key on the parent IDs of two tables may pair rows that have a sentinel ID of either. */
    public static boolean canMatch(
            Relation.Join join, JoinCondition.Key key, TableSchema leftTable, TableSchema rightTable) {
        return canMatch(join, key, leftTable) || canMatch(join, key, rightTable);
    }

    private static boolean canMatch(Relation.Join join, JoinCondition.Key key, TableSchema table) {
        return !excludesAll(join.left(), key.left(), table) && !excludesAll(join.right(), key.right(), table);
    }

    /** Returns the condition that {@code parentId}, a column that comes from {@code table}, is one of its sentinel IDs. */
    public static Scalar createTest(Column parentId, TableSchema table) {
        List<Scalar> arguments = new ArrayList<>(List.of(parentId));
        table.sentinelIds().forEach(id -> arguments.add(createConstant(id, parentId.type())));
        return new Call(arguments.size() == 2 ? Function.EQUAL : Function.IN, ValueType.BOOLEAN, arguments);
    }

    /** Returns true for an equality or IN list that selects the many rows of a sentinel ID. */
    static boolean selectsSentinel(Relation relation, Call condition) {
        ColumnOrigin origin = condition.function() == Function.EQUAL || condition.function() == Function.IN
                ? ColumnOrigin.find(relation, condition.getArgument(0))
                : null;
        return origin != null
                && origin.isParentId()
                && !origin.getTable().sentinelIds().isEmpty()
                && condition.arguments().stream()
                        .anyMatch(argument -> argument instanceof Constant constant
                                && origin.getTable().sentinelIds().contains(String.valueOf(constant.value())));
    }

    /** Returns the negation of {@link #createTest}. */
    public static Scalar createExclusion(Column parentId, TableSchema table) {
        return Simplifier.simplify(Scalars.negate(createTest(parentId, table)));
    }

    private static Scalar createConstant(String id, ValueType type) {
        return type == ValueType.VARCHAR
                ? Constant.of(id)
                : Simplifier.simplify(Scalars.cast(Constant.of(Long.parseLong(id)), type));
    }

    /** Returns a superset of the sentinel IDs of {@code table} that the value has in the relation. */
    private static List<String> findPossibleIds(Relation relation, Scalar value, TableSchema table) {
        if (!(Scalars.removeWideningCasts(value) instanceof Column column) || Types.isFloatingPoint(value.type())) {
            return table.sentinelIds();
        }
        return switch (relation) {
            case Relation.Scan scan -> findStoredIds(ColumnOrigin.find(scan, column), table);
            case Relation.Filter(var input, var condition) ->
                removeRejectedIds(findPossibleIds(input, column, table), condition, column, table);
            case Relation.Project(var input, var assignments)
            when assignments.containsKey(column) ->
                findPossibleIds(input, assignments.getOrDefault(column, column), table);
            case Relation.Join join -> findJoinedIds(join, column, table);
            case Relation.Aggregate(var input, var keys, var _)
            when keys.contains(column) -> findPossibleIds(input, column, table);
            case Relation.Window window -> findPossibleIds(window.input(), column, table);
            case Relation.Let let -> findPossibleIds(let.input(), column, table);
            default -> table.sentinelIds();
        };
    }

    /** No row of the parent table has a sentinel ID, and no column has one outside its range. */
    private static List<String> findStoredIds(@Nullable ColumnOrigin origin, TableSchema table) {
        ColumnStatistics statistics = origin == null ? null : origin.getStatistics();
        if (origin == null || statistics == null) {
            return table.sentinelIds();
        }
        if (origin.isParentId() && origin.getTable().name().equals(table.parent())) {
            return List.of();
        }
        return table.columns().get(table.idColumn()).type() == DataType.VARCHAR
                ? table.sentinelIds()
                : table.sentinelIds().stream()
                        .filter(id -> Double.parseDouble(id) >= statistics.minimum()
                                && Double.parseDouble(id) <= statistics.maximum())
                        .toList();
    }

    /** Only stored columns of the other input are examined, so that the time is linear in a chain of joins. */
    private static List<String> findJoinedIds(Relation.Join join, Column column, TableSchema table) {
        boolean isLeft = join.left().getColumns().contains(column);
        List<String> ids = new ArrayList<>(findPossibleIds(isLeft ? join.left() : join.right(), column, table));
        boolean needsMatch = join.type() == JoinType.INNER || join.type() == (isLeft ? JoinType.SEMI : JoinType.LEFT);
        if (needsMatch && !ids.isEmpty()) {
            for (JoinCondition.Key key : JoinCondition.analyze(join).keys()) {
                if (Scalars.removeWideningCasts(isLeft ? key.left() : key.right())
                                .equals(column)
                        && !Types.isFloatingPoint(key.left().type())) {
                    ids.retainAll(Set.copyOf(
                            findStoredIds(ColumnOrigin.find(join, isLeft ? key.right() : key.left()), table)));
                }
            }
        }
        return ids;
    }

    private static List<String> removeRejectedIds(
            List<String> ids, Scalar condition, Column column, TableSchema table) {
        List<String> remainingIds = ids;
        for (Scalar conjunct : Scalars.getConjuncts(condition)) {
            if (!remainingIds.isEmpty() && Scalars.getColumns(conjunct).equals(Set.of(column))) {
                List<String> candidates = remainingIds;
                remainingIds = ParameterTrace.evaluateGuarded(
                        conjunct,
                        term -> term.equals(createExclusion(column, table))
                                ? List.of()
                                : candidates.stream()
                                        .filter(id -> !isRejected(id, term, column))
                                        .toList(),
                        List::equals);
            }
        }
        return remainingIds;
    }

    private static boolean isRejected(String id, Scalar condition, Column column) {
        return Simplifier.simplify(Scalars.substitute(condition, Map.of(column, createConstant(id, column.type()))))
                        instanceof Constant result
                && !result.equals(Constant.TRUE);
    }
}
