package org.skyshard.planner.logical;

import com.google.common.collect.Lists;
import java.util.IdentityHashMap;
import java.util.List;
import org.skyshard.common.geometry.ShapeReader;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.sky.Moc;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ParameterTrace;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

/**
 * Estimates sizes from column statistics. Estimates choose between correct plans and err on the high side, because an
 * unnecessary exchange costs less than a missing one. Not thread-safe.
 */
public final class Estimator {
    private static final double DEFAULT_SELECTIVITY = 0.5;
    private static final double MINIMUM_RANGE_SELECTIVITY = 0.02;
    private static final double POLYGON_SELECTIVITY = 0.01;
    /** The density of the densest sky regions relative to the mean. */
    private static final double SKY_SKEW = 20;
    /** The assumed number of distinct values of a rounded expression whose range is unknown or wider. */
    private static final double BIN_COUNT = 5_000;

    private final IdentityHashMap<Relation, Double> rowCounts = new IdentityHashMap<>();

    public double estimateRows(Relation relation) {
        Double cached = rowCounts.get(relation);
        if (cached == null) {
            cached = Math.clamp(computeRows(relation), 1, 1e30);
            rowCounts.put(relation, cached);
        }
        return cached;
    }

    public double estimateBytes(Relation relation) {
        return estimateRows(relation) * estimateRowBytes(relation.getColumns());
    }

    public static double estimateRowBytes(List<Column> columns) {
        int bytes = 1;
        for (Column column : columns) {
            bytes += Types.estimateBytes(column.type());
        }
        return bytes;
    }

    public double estimateGroups(Relation input, List<? extends Scalar> keys) {
        double groupCount = 1;
        for (Scalar key : keys) {
            groupCount *= estimateDistinct(input, key);
        }
        return Math.min(groupCount, estimateRows(input));
    }

    /** Estimates the number of distinct values, ignoring filters. */
    public double estimateDistinct(Relation relation, Scalar value) {
        if (value.type() == ValueType.BOOLEAN) {
            return 3;
        }
        return switch (Scalars.removeWideningCasts(value)) {
            case Constant _ -> 1;
            case Column column -> estimateColumnDistinct(relation, column);
            case Call call -> estimateCallDistinct(relation, call);
        };
    }

    /** Estimates the fraction of the relation's rows, or of a join's pairs, for which the condition is TRUE. */
    @SuppressWarnings("ReferenceEquality")
    public double estimateSelectivity(Relation relation, Scalar condition) {
        // A cached plan is correct for any selectivity, but efficient only near the one that it was chosen for.
        // Other threads evaluate copies of the condition, and must not share this estimator.
        return ParameterTrace.evaluateGuarded(
                condition,
                term -> (term == condition ? this : new Estimator()).computeSelectivity(relation, term),
                (planned, actual) -> actual <= 4 * planned && actual >= planned / 16);
    }

    private double computeSelectivity(Relation relation, Scalar condition) {
        if (!(condition instanceof Call call)) {
            return condition.equals(Constant.TRUE) ? 1 : DEFAULT_SELECTIVITY;
        }
        DistanceCondition distance = DistanceCondition.match(relation, call);
        if (distance != null) {
            return Math.min(
                    1, SKY_SKEW * Math.pow(Math.sin(Math.toRadians(distance.getMaximumRadius(relation)) / 2), 2));
        }
        if (isComparisonWithDefault(relation, call)
                || SentinelIds.selectsSentinel(relation, call)
                || isSelfComparison(call)) {
            return DEFAULT_SELECTIVITY;
        }
        return switch (call.function()) {
            case AND -> estimateConjunction(relation, call.arguments());
            case OR ->
                Math.min(
                        1,
                        call.arguments().stream()
                                .mapToDouble(term -> estimateSelectivity(relation, term))
                                .sum());
            case EQUAL, IS_NOT_DISTINCT_FROM ->
                1
                        / Math.max(
                                estimateDistinct(relation, call.getArgument(0)),
                                estimateDistinct(relation, call.getArgument(1)));
            case IN -> Math.min(1, (call.arguments().size() - 1) / estimateDistinct(relation, call.getArgument(0)));
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> estimateRangeSelectivity(relation, call);
            case IS_NULL -> estimateNullFraction(relation, call.getArgument(0));
            case NOT, NOT_EQUAL, IS_NOT_NULL -> 1;
            case POLYGON_CONTAINS -> POLYGON_SELECTIVITY;
            case REGION_CONTAINS ->
                call.getArgument(2) instanceof Constant(var _, String text)
                                && ShapeReader.loadShape(text).parts().getFirst() instanceof Moc moc
                        ? Math.min(1, SKY_SKEW * moc.getArea() / Moc.SKY_SQUARE_DEGREES)
                        : DEFAULT_SELECTIVITY;
            case IN_SAMPLE -> Constant.getNumber(call.getArgument(2));
            default -> DEFAULT_SELECTIVITY;
        };
    }

    private static boolean isSelfComparison(Call call) {
        return call.arguments().size() == 2 && call.getArgument(0).equals(call.getArgument(1));
    }

    /** Zero is usually the most frequent value of a flag or count column, however many others it has. */
    private boolean isComparisonWithDefault(Relation relation, Call call) {
        return call.function() == Function.EQUAL
                && Constant.getNumber(call.getArgument(1)) == 0
                && estimateDistinct(relation, call.getArgument(0)) < BIN_COUNT;
    }

    private double computeRows(Relation relation) {
        return switch (relation) {
            case Relation.Scan scan -> (double) scan.table().rowCount();
            case Relation.Values values -> values.rows().size();
            case Relation.Series series -> series.rowCount();
            case Relation.Filter(var input, var condition) ->
                estimateRows(input) * estimateSelectivity(input, condition);
            case Relation.Aggregate(Relation.Expand(var input, var projections), var keys, var _) ->
                projections.stream()
                        .mapToDouble(projection ->
                                estimateGroups(input, Lists.transform(keys, key -> projection.getOrDefault(key, key))))
                        .sum();
            case Relation.Aggregate aggregate -> estimateGroups(aggregate.input(), aggregate.keys());
            case Relation.Unnest unnest -> estimateRows(unnest.input()) * Types.ASSUMED_ELEMENT_COUNT;
            case Relation.Sort sort -> Math.min(estimateRows(sort.input()), (double) sort.limit());
            case Relation.Expand(var input, var projections) -> estimateRows(input) * projections.size();
            case Relation.Union union ->
                union.inputs().stream().mapToDouble(this::estimateRows).sum();
            case Relation.Shared(var input, var key) -> estimateRows(input) * key.rowFraction;
            case Relation.Reference reference -> estimateRows(reference.input()) * reference.key().rowFraction;
            case Relation.Join join -> {
                double leftRows = estimateRows(join.left());
                double rightRows = estimateRows(join.right());
                // Catalogs are matched because they have the same sources, which chance alignments do not count.
                double pairs = Math.max(
                        leftRows * rightRows * estimateSelectivity(join, join.condition()),
                        JoinCondition.analyze(join).distance() == null ? 0 : Math.min(leftRows, rightRows));
                yield switch (join.type()) {
                    case SEMI -> Math.min(pairs, leftRows);
                    case ANTI -> leftRows;
                    case LEFT -> Math.max(pairs, leftRows);
                    case FULL -> Math.max(pairs, leftRows + rightRows);
                    default -> pairs;
                };
            }
            case Relation.Unary unary -> estimateRows(unary.input());
        };
    }

    /** Conjuncts are often correlated, so each further one counts with half the exponent of the more selective one. */
    private double estimateConjunction(Relation relation, List<Scalar> conjuncts) {
        double[] selectivities = conjuncts.stream()
                .mapToDouble(term -> estimateSelectivity(relation, term))
                .sorted()
                .toArray();
        double selectivity = 1;
        for (int index = 0; index < selectivities.length; index++) {
            selectivity *= Math.pow(selectivities[index], Math.scalb(1.0, -index));
        }
        return selectivity;
    }

    private static double estimateRangeSelectivity(Relation relation, Call comparison) {
        ValueRange range = ValueRange.derive(relation, comparison.getArgument(0));
        double fractionBelow = (Constant.getNumber(comparison.getArgument(1)) - range.minimum()) / range.getWidth();
        if (Double.isNaN(fractionBelow) || Double.isInfinite(range.getWidth())) {
            return DEFAULT_SELECTIVITY;
        }
        boolean below = comparison.function() == Function.LESS || comparison.function() == Function.LESS_OR_EQUAL;
        // Skewed columns such as fluxes hold most rows in a small part of their range.
        return Math.sqrt(Math.clamp(below ? fractionBelow : 1 - fractionBelow, MINIMUM_RANGE_SELECTIVITY, 1));
    }

    private static double estimateNullFraction(Relation relation, Scalar value) {
        ColumnOrigin origin = ColumnOrigin.find(relation, value);
        ColumnStatistics statistics = origin == null ? null : origin.getStatistics();
        return origin == null || statistics == null || Relations.contains(relation, Relation.Join.class::isInstance)
                ? DEFAULT_SELECTIVITY
                : statistics.nullCount()
                        / Math.max(1.0, (double) origin.getTable().rowCount());
    }

    private double estimateColumnDistinct(Relation relation, Column column) {
        return switch (relation) {
            case Relation.Scan scan -> {
                ColumnOrigin origin = ColumnOrigin.find(scan, column);
                ColumnStatistics statistics = origin == null ? null : origin.getStatistics();
                if (statistics == null) {
                    yield estimateRows(scan);
                }
                double span = Types.isInteger(column.type())
                        ? statistics.maximum() - statistics.minimum() + 1
                        : Double.POSITIVE_INFINITY;
                yield Math.max(1, Math.min((double) statistics.distinctCount(), span > 0 ? span : Double.MAX_VALUE));
            }
            case Relation.Project(var input, var assignments) ->
                estimateDistinct(input, assignments.getOrDefault(column, column));
            case Relation.Expand(var input, var projections) ->
                projections.stream()
                        .map(projection -> projection.getOrDefault(column, column))
                        .distinct()
                        .mapToDouble(value -> estimateDistinct(input, value))
                        .sum();
            case Relation.Join join ->
                estimateDistinct(join.left().getColumns().contains(column) ? join.left() : join.right(), column);
            case Relation.Union union ->
                union.inputs().stream()
                        .mapToDouble(input -> estimateDistinct(input, column))
                        .sum();
            case Relation.Values _, Relation.Series _ -> estimateRows(relation);
            case Relation.Aggregate aggregate
            when aggregate.calls().containsKey(column) ->
                aggregate.calls().get(column).isCount()
                        ? Math.min(BIN_COUNT, estimateRows(relation))
                        : estimateRows(relation);
            case Relation.Window window
            when window.calls().containsKey(column) ->
                switch (window.calls().get(column).template().getKind()) {
                    case DENSE_RANK ->
                        estimateGroups(
                                window.input(),
                                window.order().stream().map(Ordering::column).toList());
                    case NTILE -> (double) window.calls().get(column).template().getConstant();
                    default -> estimateRows(relation);
                };
            case Relation.Unnest unnest when unnest.arrays().containsKey(column) -> estimateRows(relation);
            case Relation.Unnest unnest when unnest.position() == column -> Types.ASSUMED_ELEMENT_COUNT;
            case Relation.Unary unary -> estimateDistinct(unary.input(), column);
        };
    }

    private double estimateCallDistinct(Relation relation, Call call) {
        double combinations = call.function() == Function.CASE ? 0 : 1;
        for (Scalar argument : call.arguments()) {
            double distinctCount = estimateDistinct(relation, argument);
            combinations =
                    call.function() == Function.CASE ? combinations + distinctCount : combinations * distinctCount;
        }
        double bound = switch (call.function()) {
            case HEALPIX_INDEX -> 12 * Math.pow(4, Constant.getNumber(call.getArgument(0)));
            case MOD, BIT_AND ->
                Types.isInteger(call.type()) ? Math.abs(Constant.getNumber(call.getArgument(1))) + 1 : Double.NaN;
            case FLOOR, CEILING, SIGN -> estimateBinCount(relation, call, 1);
            case CAST, DIVIDE -> Types.isInteger(call.type()) ? estimateBinCount(relation, call, 1) : Double.NaN;
            case ROUND, TRUNCATE ->
                estimateBinCount(relation, call.getArgument(0), Math.pow(10, Constant.getNumber(call.getArgument(1))));
            default -> Double.NaN;
        };
        return Math.clamp(bound < combinations ? bound : combinations, 1, 1e30);
    }

    private static double estimateBinCount(Relation relation, Scalar value, double binsPerUnit) {
        double width = ValueRange.derive(relation, value).getWidth();
        return Double.isFinite(width) ? width * binsPerUnit + 1 : Math.max(BIN_COUNT, 100 * binsPerUnit);
    }
}
