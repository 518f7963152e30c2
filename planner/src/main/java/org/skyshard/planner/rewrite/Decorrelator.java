package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableKind;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.ColumnOrigin;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.KeyedRelation;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.WindowTies;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Plans a join whose right input references columns of its left input. */
public final class Decorrelator {

    /** The number of repeated operators in a domain's source up to which it is copied once more. */
    private static final int MAXIMUM_REPEATED_OPERATORS = 24;

    /** Beyond this number of repeated operators, a source that cannot be reduced is evaluated once and stored. */
    private static final int MAXIMUM_EVALUATED_OPERATORS = 100;

    /** A join with global aggregates, and the value of each aggregate's column as an expression over it. */
    public record AggregateJoin(Relation relation, Map<Column, Scalar> values) {}

    private Decorrelator() {}

    /** Returns the INNER, LEFT, SEMI or ANTI join. It may output additional columns. */
    public static Relation joinLateral(JoinType type, Relation left, Relation right, Scalar condition) {
        return joinLateral(type, left, right, condition, List.of());
    }

    /**
     * Joins the one row of a global aggregate to each left row.
     *
     * @param guards conditions, never NULL, that select the left rows whose values are used; the other rows cause no error in the aggregate's input
     */
    public static AggregateJoin joinAggregates(Relation left, Relation.Aggregate global, List<Scalar> guards) {
        Map<Column, Scalar> values = Relations.createIdentity(global.getColumns());
        if (Collections.disjoint(Relations.getFreeColumns(global), left.getColumns())) {
            return new AggregateJoin(Relations.join(JoinType.INNER, left, global, Constant.TRUE), values);
        }
        // With a constant key, an empty input gives no row, as after decorrelation; the outer join restores the row.
        Column key = new Column(ValueType.BOOLEAN);
        Map<Column, Aggregation> calls = new LinkedHashMap<>();
        global.calls().forEach((column, call) -> {
            Column result = new Column(column.type());
            calls.put(result, call);
            values.put(column, call.isCount() ? Scalars.apply(Function.COALESCE, result, Constant.of(0L)) : result);
        });
        Relation grouped = new Relation.Aggregate(
                Relations.extend(global.input(), Map.of(key, Constant.TRUE)), List.of(key), calls);
        return new AggregateJoin(joinLateral(JoinType.LEFT, left, grouped, Constant.TRUE, guards), values);
    }

    private static Relation joinLateral(
            JoinType type, Relation left, Relation subquery, Scalar condition, List<Scalar> guards) {
        Set<Column> outerColumns = Relations.getFreeColumns(subquery);
        outerColumns.retainAll(left.getColumns());
        if (outerColumns.isEmpty()) {
            return Relations.join(type, left, subquery, condition);
        }
        Relation right = Determinism.inlineCorrelated(subquery, outerColumns);
        CorrelatedRandom random = new CorrelatedRandom(Set.copyOf(outerColumns));
        if (!random.containsCall(right)) {
            return joinCorrelated(type, left, right, condition, guards, outerColumns);
        }
        KeyedRelation keyed = KeyedRelation.addRandomKeys(left);
        outerColumns.addAll(keyed.keys());
        return joinCorrelated(
                type, keyed.relation(), random.appendKeys(right, keyed.keys()), condition, guards, outerColumns);
    }

    private static Relation joinCorrelated(
            JoinType type,
            Relation left,
            Relation right,
            Scalar condition,
            List<Scalar> guards,
            Set<Column> outerColumns) {
        // Without its correlated conditions, a subquery is also evaluated for rows that no outer row selects.
        boolean canFail = Failures.canFail(right);
        PredicatePullUp.Result pulled = canFail ? null : new PredicatePullUp(outerColumns).pull(right);
        if (pulled != null) {
            return Relations.join(
                    type, left, pulled.relation(), Scalars.conjoin(Scalars.conjoin(pulled.conjuncts()), condition));
        }
        if (type == JoinType.LEFT
                && condition.equals(Constant.TRUE)
                && right instanceof Relation.Unnest unnest
                && unnest.input().equals(Relations.SINGLE_ROW)) {
            return unnestOuter(left, unnest);
        }
        boolean isInner = type == JoinType.INNER;
        Relation extended = isInner || (type == JoinType.LEFT && condition.equals(Constant.TRUE))
                ? appendSingleRow(left, right, isInner)
                : null;
        if (extended != null) {
            return Relations.filter(extended, condition);
        }
        Set<Column> sourceColumns = Scalars.getColumns(Scalars.conjoin(guards));
        sourceColumns.retainAll(left.getColumns());
        sourceColumns.addAll(outerColumns);
        Relation source = findDomainSource(left, sourceColumns, !canFail);
        Relation probe = left;
        if (!Determinism.isRepeatable(source)) {
            probe = WindowTies.breakTies(left);
            source = probe;
        }
        Relation.Reference stored = null;
        if (!Determinism.isRepeatable(source) || countRepeatedOperators(source) > MAXIMUM_EVALUATED_OPERATORS) {
            stored = Relation.Reference.create(new Relation.SharedKey(), left);
            probe = stored;
            source = stored;
        } else {
            addParentIds(source, left.getColumns(), outerColumns);
        }
        Map<Column, Column> parameters = Relations.createCopies(outerColumns);
        Relation domain = Relations.rename(
                Relations.removeDuplicates(applyGuards(source, guards, left.getColumns()), List.copyOf(outerColumns)),
                parameters);
        Relation joined = Relations.join(
                type,
                probe,
                new DomainPushdown(domain, parameters).push(right),
                Scalars.conjoin(Relations.matchCopies(parameters), condition));
        Relation result = stored == null ? joined : new Relation.Let(left, joined, stored.key());
        Relations.checkSize(result);
        return result;
    }

    /** Plans a LEFT JOIN with UNNEST without a join: an additional array of one element keeps the rows that have no elements. */
    private static Relation unnestOuter(Relation left, Relation.Unnest unnest) {
        Map<Column, Scalar> arrays = new LinkedHashMap<>(unnest.arrays());
        arrays.put(
                new Column(ValueType.BOOLEAN),
                Call.of(Function.ARRAY_CONSTRUCT, ValueType.BOOLEAN_ARRAY, Constant.TRUE));
        Column position = new Column(ValueType.BIGINT);
        Scalar hasElements = Scalars.combine(
                Function.OR,
                unnest.getScalars().stream()
                        .<Scalar>map(array -> Scalars.createPredicate(
                                Function.GREATER,
                                Call.of(Function.CARDINALITY, ValueType.BIGINT, array),
                                Constant.of(0L)))
                        .toList());
        return Relations.extend(
                new Relation.Unnest(left, arrays, position),
                Map.of(
                        unnest.position(),
                        Scalars.createCase(hasElements, position, Constant.createNull(ValueType.BIGINT))));
    }

    /** Filters by the guards in order. One that needs a skipped column of {@code leftColumns} is omitted, as are later ones that can fail. */
    private static Relation applyGuards(Relation source, List<Scalar> guards, List<Column> leftColumns) {
        Set<Column> skippedColumns = new HashSet<>(leftColumns);
        source.getColumns().forEach(skippedColumns::remove);
        List<Scalar> branches = new ArrayList<>();
        boolean isComplete = true;
        for (Scalar guard : guards) {
            if (Scalars.referencesAny(guard, skippedColumns) || (!isComplete && Failures.canFail(source, guard))) {
                isComplete = false;
            } else {
                branches.addAll(List.of(Scalars.negate(guard), Constant.FALSE));
            }
        }
        branches.add(Constant.TRUE);
        return branches.size() == 1
                ? source
                : Relations.filter(source, new Call(Function.CASE, ValueType.BOOLEAN, branches));
    }

    /**
     * Returns the inner join with a subquery that has no FROM clause or is a global aggregate, which needs no domain; null for
     * any other subquery, and for one with a filter or UNNEST unless {@code allowsFilter}.
     */
    private static @Nullable Relation appendSingleRow(Relation left, Relation right, boolean allowsFilter) {
        return switch (right) {
            case Relation.Values values
            when values.rows().size() == 1 -> {
                Map<Column, Scalar> constants = new LinkedHashMap<>();
                values.columns()
                        .forEach(column ->
                                constants.put(column, values.rows().getFirst().get(constants.size())));
                yield Relations.extend(left, constants);
            }
            case Relation.Aggregate global
            when global.keys().isEmpty() && references(global, left.getColumns()) -> {
                AggregateJoin joined = joinAggregates(left, global, List.of());
                yield Relations.extend(joined.relation(), joined.values());
            }
            case Relation.Project(var input, var assignments) -> {
                Relation extended = appendSingleRow(left, input, allowsFilter);
                // The columns below a projection stay hidden: they may be those of a WITH query that another input also
                // reads.
                Map<Column, Scalar> outputs = Relations.createIdentity(left.getColumns());
                outputs.putAll(assignments);
                yield extended == null ? null : Relations.project(extended, outputs);
            }
            case Relation.Unnest unnest
            when allowsFilter -> {
                Relation extended = appendSingleRow(left, unnest.input(), true);
                yield extended == null ? null : Relations.mapInputs(unnest, _ -> extended);
            }
            case Relation.Filter(var input, var condition)
            when allowsFilter -> {
                Relation extended = appendSingleRow(left, input, true);
                yield extended == null ? null : Relations.filter(extended, condition);
            }
            default -> null;
        };
    }

    static boolean references(Relation relation, Collection<Column> columns) {
        return Relations.contains(relation, node -> referencesDirectly(node, columns));
    }

    static boolean referencesDirectly(Relation relation, Collection<Column> columns) {
        return relation.getScalars().stream().anyMatch(scalar -> Scalars.referencesAny(scalar, columns));
    }

    /** Applies the sort's limit and offset to each partition. */
    static Relation limitPartitions(Relation input, List<Column> partition, Relation.Sort sort) {
        Column rowNumber = new Column(ValueType.BIGINT);
        return Relations.filter(
                Relations.numberRows(input, partition, sort.order(), rowNumber),
                Scalars.conjoin(
                        Scalars.createPredicate(Function.GREATER, rowNumber, Constant.of(sort.offset())),
                        Scalars.createPredicate(Function.LESS_OR_EQUAL, rowNumber, Constant.of(sort.getEndRow()))));
    }

    /**
     * Skips the joins of earlier subqueries, which would otherwise double the plan for each further one. With
     * {@code allowsSuperset}, it also skips operators that remove rows, once they have begun to double it, unless a value
     * could then fail for a removed row.
     */
    private static Relation findDomainSource(Relation left, Set<Column> columns, boolean allowsSuperset) {
        if (!allowsSuperset || countRepeatedOperators(left) <= MAXIMUM_REPEATED_OPERATORS) {
            return skipOperators(left, columns, Integer.MAX_VALUE);
        }
        Relation source = skipOperators(left, columns, MAXIMUM_REPEATED_OPERATORS);
        // A source that is not repeatable would be replaced by the whole left input.
        source = Determinism.isRepeatable(source) ? source : skipOperators(source, columns, 0);
        boolean hasFallibleValue = Relations.contains(
                ColumnPruning.prune(source, columns),
                node -> node instanceof Relation.Project(var input, var assignments)
                        && assignments.values().stream().anyMatch(value -> Failures.canFail(input, value)));
        return hasFallibleValue ? findDomainSource(left, columns, false) : source;
    }

    /** Skips the operators that keep all rows, and those that may remove some if they have more than {@code threshold} repeated operators. */
    private static Relation skipOperators(Relation left, Set<Column> columns, int threshold) {
        boolean isSkipped = switch (left) {
            case Relation.Project project ->
                columns.stream().allMatch(column -> project.assignments().get(column) == column);
            case Relation.Filter _, Relation.Shared _ -> countRepeatedOperators(left) > threshold;
            case Relation.Let let ->
                let.source().getColumns().containsAll(columns) && countRepeatedOperators(let) > threshold;
            case Relation.Join join ->
                join.left().getColumns().containsAll(columns)
                        && (join.type() == JoinType.LEFT
                                || (join.type() != JoinType.FULL
                                        && countRepeatedOperators(join) - countRepeatedOperators(join.right())
                                                > threshold));
            default -> false;
        };
        return isSkipped ? skipOperators(left.getInputs().getFirst(), columns, threshold) : left;
    }

    /** Returns the number of evaluations of operators beyond the first of each. */
    private static int countRepeatedOperators(Relation relation) {
        return countRepeatedOperators(relation, Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    private static int countRepeatedOperators(Relation relation, Set<Object> visited) {
        int count = visited.add(relation) ? 0 : 1;
        for (Relation input : relation.getInputs()) {
            count += countRepeatedOperators(input, visited);
        }
        return count;
    }

    /** Adds the IDs of the partitioned rows that the columns belong to, which keeps the domain chunk-local. */
    private static void addParentIds(Relation left, List<Column> probeColumns, Set<Column> outerColumns) {
        Set<Relation> scans = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Column column : outerColumns) {
            ColumnOrigin origin = ColumnOrigin.find(left, column);
            if (origin != null && origin.getTable().kind() == TableKind.PARTITIONED) {
                scans.add(origin.scan());
            }
        }
        for (Column column : left.getColumns()) {
            ColumnOrigin origin = ColumnOrigin.find(left, column);
            if (origin != null
                    && origin.isParentId()
                    && scans.contains(origin.scan())
                    && probeColumns.contains(column)) {
                outerColumns.add(column);
            }
        }
    }
}
