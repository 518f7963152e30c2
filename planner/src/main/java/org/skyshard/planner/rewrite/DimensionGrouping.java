package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableKind;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.WindowFunction;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

/**
 * Groups by one small integer instead of the keys that a joined replicated table, the dimension, determines. The keys are
 * computed and numbered once for each row of the dimension, and attached to the groups afterwards:
 *
 * <pre>
 * fact JOIN dimension GROUP BY f, k1, k2
 *   =>  numbered = dimension with n = DENSE_RANK() OVER (ORDER BY k1, k2)
 *       (fact JOIN numbered GROUP BY f, n) JOIN (numbered GROUP BY n, k1, k2) USING (n)
 * </pre>
 *
 * The numbers correspond one to one to the keys' values, so the dimension's join key need not be unique.
 */
final class DimensionGrouping {
    /** Every worker sorts the dimension, which costs as much as this many joined rows save. */
    private static final double MINIMUM_ROWS_PER_DIMENSION_ROW = 60;

    /** The same for long light curves, which the executor groups by dictionary code (journal/dimension-joins.md). */
    private static final double MINIMUM_ENCODED_ROWS_PER_DIMENSION_ROW = 1_000;

    /** The mean row count for each parent from which a child table's join keys are assumed to have dictionaries. */
    private static final double ENCODED_ROWS_PER_PARENT = 500;

    private final Estimator estimator;
    private final PlannerOptions options;
    private final int workerCount;

    /**
     * A dimension below an aggregate.
     *
     * @param definitions the aggregate's input columns, as expressions over the dimension's columns where possible
     * @param conditions the conjuncts between the dimension and the aggregate, in the same terms
     * @param replaceDimension returns the aggregate's input over a dimension that has the number as an additional column
     */
    private record Match(
            Relation dimension,
            Map<Column, Scalar> definitions,
            List<Scalar> conditions,
            UnaryOperator<Relation> replaceDimension) {
        boolean isComputable(Scalar value) {
            return !Scalars.getColumns(value).isEmpty()
                    && Scalars.referencesOnly(value, dimension.getColumns())
                    && value.type() != Types.NULL
                    && !Failures.canFail(dimension, value)
                    && !Scalars.contains(
                            value, term -> term instanceof Call call && call.function() == Function.FAIL_IF);
        }
    }

    DimensionGrouping(Estimator estimator, PlannerOptions options, int workerCount) {
        this.estimator = estimator;
        this.options = options;
        this.workerCount = workerCount;
    }

    /** Rewrites every aggregate of the tree. Returns the same object if there is nothing to rewrite. */
    Relation rewrite(Relation original) {
        Relation relation = Relations.mapChangedInputs(original, this::rewrite);
        if (!(relation instanceof Relation.Aggregate aggregate)
                || aggregate.keys().stream().anyMatch(key -> ChunkLocality.isLocalParentId(aggregate.input(), key))) {
            return relation;
        }
        Column number = new Column(ValueType.INTEGER);
        List<Match> matches = new ArrayList<>();
        findDimensions(
                new Match(
                        aggregate.input(),
                        Relations.createIdentity(aggregate.input().getColumns()),
                        List.of(),
                        UnaryOperator.identity()),
                number,
                matches);
        return matches.stream()
                .map(match -> groupByNumber(aggregate, match, number))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(aggregate);
    }

    /** Descends from {@code path.dimension()} through the operators that add no NULLs to its rows. */
    private static void findDimensions(Match path, Column number, List<Match> matches) {
        UnaryOperator<Relation> parent = path.replaceDimension();
        switch (path.dimension()) {
            case Relation.Project(var input, var assignments) -> {
                Map<Column, Scalar> extended = new LinkedHashMap<>(assignments);
                extended.put(number, number);
                findDimensions(
                        new Match(
                                input,
                                Relations.mapValues(
                                        path.definitions(), value -> Scalars.substitute(value, assignments)),
                                path.conditions().stream()
                                        .map(value -> Scalars.substitute(value, assignments))
                                        .toList(),
                                replaced -> parent.apply(new Relation.Project(replaced, extended))),
                        number,
                        matches);
            }
            case Relation.Filter(var input, var condition) ->
                findDimensions(
                        new Match(
                                input,
                                path.definitions(),
                                Relations.concatenate(path.conditions(), List.of(condition)),
                                replaced -> parent.apply(new Relation.Filter(replaced, condition))),
                        number,
                        matches);
            case Relation.Join join
            when join.type() != JoinType.FULL -> {
                for (int side = 0; side < (join.type() == JoinType.INNER ? 2 : 1); side++) {
                    Match input = descendIntoJoin(path, join, side);
                    if (ChunkLocality.scansChunks(input.dimension())) {
                        findDimensions(input, number, matches);
                    } else if (join.type() == JoinType.INNER && ChunkLocality.scansChunks(join)) {
                        addMatch(input, JoinCondition.analyze(join), side, matches);
                    }
                }
            }
            default -> {}
        }
    }

    private static Match descendIntoJoin(Match path, Relation.Join join, int side) {
        // The other input's columns may recur inside this one, if both read the same WITH query.
        Map<Column, Column> copies =
                Relations.createCopies(join.getInputs().get(1 - side).getColumns());
        return new Match(
                join.getInputs().get(side),
                Relations.mapValues(path.definitions(), value -> Scalars.substitute(value, copies)),
                Relations.concatenate(path.conditions(), List.of(join.condition())).stream()
                        .map(value -> Scalars.substitute(value, copies))
                        .toList(),
                replaced -> path.replaceDimension()
                        .apply(new Relation.Join(
                                join.type(),
                                side == 0 ? replaced : join.left(),
                                side == 0 ? join.right() : replaced,
                                join.condition())));
    }

    /** Expresses the other input's integer join keys by the dimension's. */
    private static void addMatch(Match match, JoinCondition condition, int side, List<Match> matches) {
        if (condition.keys().isEmpty() || condition.distance() != null) {
            return;
        }
        Map<Scalar, Scalar> equalValues = new HashMap<>();
        List<Scalar> conjuncts = Scalars.getConjuncts(match.conditions().getLast());
        for (JoinCondition.Key key : condition.keys()) {
            Scalar own = side == 0 ? key.left() : key.right();
            if (Types.isInteger(own.type())) {
                ((Call) conjuncts.get(condition.conjuncts().indexOf(key.conjunct())))
                        .arguments()
                        .forEach(operand -> equalValues.put(operand, own));
            }
        }
        matches.add(new Match(
                match.dimension(),
                Relations.mapValues(match.definitions(), value -> Scalars.substitute(value, equalValues)),
                match.conditions(),
                match.replaceDimension()));
    }

    private @Nullable Relation groupByNumber(Relation.Aggregate aggregate, Match match, Column number) {
        Map<Column, Scalar> dimensionKeys = new LinkedHashMap<>();
        List<Column> keys = new ArrayList<>(List.of(number));
        List<Scalar> otherUses = new ArrayList<>(match.conditions());
        for (Column key : aggregate.keys()) {
            Scalar value = Scalars.substitute(key, match.definitions());
            if (match.isComputable(value)) {
                dimensionKeys.put(key, value);
            } else {
                keys.add(key);
                otherUses.add(value);
            }
        }
        Map<Column, Aggregation> dimensionCalls = findDimensionCalls(aggregate, match, dimensionKeys, otherUses);
        if (!savesWork(dimensionKeys.values(), !dimensionCalls.isEmpty())
                || !isSuitable(match.dimension(), aggregate)) {
            return null;
        }
        Map<Column, Column> copies = Relations.createCopies(dimensionKeys.keySet());
        Map<Column, Scalar> assignments = new LinkedHashMap<>();
        Map<Column, Column> originals = new LinkedHashMap<>();
        copies.forEach((key, copy) -> {
            assignments.put(copy, dimensionKeys.get(key));
            originals.put(copy, key);
        });
        Column rank = new Column(ValueType.BIGINT);
        Relation numbered = Relations.extend(
                new Relation.Window(
                        Relations.extend(match.dimension(), assignments),
                        List.of(),
                        copies.values().stream().map(Ordering::createAscending).toList(),
                        Map.of(rank, WindowFunction.createRanking(WindowCall.Kind.DENSE_RANK))),
                Map.of(number, Scalars.cast(rank, number.type())));

        Map<Column, Aggregation> calls = new LinkedHashMap<>(aggregate.calls());
        calls.keySet().removeAll(dimensionCalls.keySet());
        Relation groups = new Relation.Aggregate(match.replaceDimension().apply(numbered), keys, calls);
        Column attachedNumber = new Column(number.type());
        originals.put(number, attachedNumber);
        // As a stage of its own, this runs during the scan instead of after it.
        Relation attached = new Relation.Shared(
                Relations.rename(
                        new Relation.Aggregate(numbered, List.copyOf(originals.keySet()), dimensionCalls), originals),
                new Relation.SharedKey());
        return Relations.select(
                Relations.join(
                        JoinType.LEFT,
                        groups,
                        attached,
                        Scalars.createPredicate(Function.EQUAL, number, attachedNumber)),
                aggregate.getColumns());
    }

    /**
     * Returns the calls that need only the dimension's rows of a number: those that ignore duplicates, if all such rows
     * join the same rows and groups. Under {@code f.x < d.y} they do not, unless {@code d.y} is a key.
     */
    private static Map<Column, Aggregation> findDimensionCalls(
            Relation.Aggregate aggregate, Match match, Map<Column, Scalar> dimensionKeys, List<Scalar> otherUses) {
        Map<Scalar, Scalar> placeholders = new HashMap<>();
        dimensionKeys.values().forEach(value -> placeholders.put(value, new Column(value.type())));
        Map<Column, Aggregation> calls = Relations.mapValues(
                aggregate.calls(), call -> call.mapScalars(value -> Scalars.substitute(value, match.definitions())));
        boolean rowsDiffer = otherUses.stream()
                .anyMatch(value -> Scalars.referencesAny(
                        Scalars.substitute(value, placeholders),
                        match.dimension().getColumns()));
        calls.values()
                .removeIf(call -> rowsDiffer
                        || !(call.isExtremum() || call.distinct())
                        || !call.filter().equals(Constant.TRUE)
                        || call.function() == AggregateFunction.SUM
                        || !call.arguments().stream().allMatch(match::isComputable));
        return calls;
    }

    private static boolean savesWork(Collection<Scalar> dimensionKeys, boolean movesCalls) {
        return dimensionKeys.size() > 1
                || dimensionKeys.stream()
                        .anyMatch(key -> movesCalls || key instanceof Call || Types.isFloatingPoint(key.type()));
    }

    private static boolean scansLongLightCurves(Relation relation) {
        return relation instanceof Relation.Scan scan
                && scan.table().kind() == TableKind.CHILD
                && !scan.table().statistics().isEmpty()
                && scan.table().estimateRowsPerKey(List.of(scan.table().idColumn())) >= ENCODED_ROWS_PER_PARENT;
    }

    private boolean isSuitable(Relation dimension, Relation.Aggregate aggregate) {
        Relation source = dimension;
        while (source instanceof Relation.Filter || source instanceof Relation.Project) {
            source = source.getInputs().getFirst();
        }
        double minimumRowRatio = Relations.contains(aggregate.input(), DimensionGrouping::scansLongLightCurves)
                ? MINIMUM_ENCODED_ROWS_PER_DIMENSION_ROW
                : MINIMUM_ROWS_PER_DIMENSION_ROW;
        return source instanceof Relation.Scan scan
                && scan.table().kind() == TableKind.REPLICATED
                && estimator.estimateRows(aggregate.input())
                        >= minimumRowRatio * options.getScale() * workerCount * estimator.estimateRows(dimension);
    }
}
