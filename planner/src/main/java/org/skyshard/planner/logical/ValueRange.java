package org.skyshard.planner.logical;

import com.google.common.base.Enums;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.TableKind;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionDefinition;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Comparisons;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

/** Bounds on the non-NULL values of a numeric expression; infinite where nothing is known. */
public record ValueRange(double minimum, double maximum) {
    public static final ValueRange UNBOUNDED = new ValueRange(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

    private static final double MAXIMUM_COUNT = 1e15;
    /** Exceeds the magnitude of the natural logarithm of every finite DOUBLE. */
    private static final double MAXIMUM_LOGARITHM = 750;

    /** Derives the bounds from column statistics. They hold up to rounding errors of a few ulps. */
    public static ValueRange derive(Relation relation, Scalar value) {
        return derive(relation, value, false);
    }

    /**
     * As {@link #derive(Relation, Scalar)}, and also from the constant bounds in the relation's filters. The result does not hold
     * for an expression that moves below those, and it ties a cached plan to their constants.
     */
    static ValueRange deriveFiltered(Relation relation, Scalar value) {
        return derive(relation, value, true);
    }

    private static ValueRange derive(Relation relation, Scalar value, boolean usesFilters) {
        if (!Types.isNumeric(value.type())) {
            return UNBOUNDED;
        }
        return switch (Scalars.removeWideningCasts(value)) {
            case Constant constant -> enclose(Constant.getNumber(constant));
            case Column column -> deriveColumn(relation, column, usesFilters);
            case Call call -> deriveCall(relation, call, usesFilters);
        };
    }

    public double getWidth() {
        return maximum - minimum;
    }

    public boolean isWithin(double magnitude) {
        return minimum >= -magnitude && maximum <= magnitude;
    }

    private static ValueRange deriveColumn(Relation relation, Column column, boolean usesFilters) {
        return switch (relation) {
            case Relation.Scan scan -> {
                ColumnOrigin origin = ColumnOrigin.find(scan, column);
                if (origin == null || origin.getTable().kind() == TableKind.RESULT) {
                    yield UNBOUNDED;
                }
                ColumnStatistics statistics = origin.getStatistics();
                yield statistics == null
                        ? enclose(origin.findExtremes())
                        : enclose(statistics.minimum(), statistics.maximum());
            }
            case Relation.Series series ->
                column.equals(series.value())
                        ? enclose(
                                series.start().doubleValue(),
                                series.computeLastValue().doubleValue())
                        : UNBOUNDED;
            case Relation.Values(var columns, var rows) -> {
                int index = columns.indexOf(column);
                yield index < 0
                        ? UNBOUNDED
                        : encloseConstants(
                                rows.stream().map(row -> row.get(index)).toList());
            }
            case Relation.Project(var input, var assignments) -> {
                Scalar assigned = assignments.get(column);
                yield assigned == null ? UNBOUNDED : derive(input, assigned, usesFilters);
            }
            case Relation.Join join ->
                deriveColumn(
                        join.left().getColumns().contains(column) ? join.left() : join.right(), column, usesFilters);
            case Relation.Union _, Relation.Expand _ -> UNBOUNDED;
            case Relation.Aggregate(var input, var _, var calls)
            when calls.containsKey(column) -> {
                Aggregation call = calls.get(column);
                yield switch (call.function()) {
                    case MIN, MAX, AVG, PERCENTILE_CONT, PERCENTILE_DISC ->
                        derive(input, call.arguments().getFirst(), usesFilters);
                    default -> call.isCount() ? enclose(0, MAXIMUM_COUNT) : UNBOUNDED;
                };
            }
            case Relation.Filter(var input, var condition)
            when usesFilters -> deriveColumn(input, column, true).applyBounds(column, condition);
            case Relation.Unary unary -> deriveColumn(unary.input(), column, usesFilters);
        };
    }

    private ValueRange applyBounds(Column column, Scalar condition) {
        double lower = minimum;
        double upper = maximum;
        for (Scalar conjunct : Scalars.getConjuncts(condition)) {
            if (conjunct instanceof Call call
                    && Comparisons.isComparison(call.function())
                    && Scalars.removeWideningCasts(call.getArgument(0)) == column) {
                double bound = Constant.getNumber(call.getArgument(1));
                switch (call.function()) {
                    case GREATER, GREATER_OR_EQUAL -> lower = bound > lower ? bound : lower;
                    case LESS, LESS_OR_EQUAL -> upper = bound < upper ? bound : upper;
                    default -> {}
                }
            }
        }
        return lower <= upper ? new ValueRange(lower, upper) : this;
    }

    private static ValueRange deriveCall(Relation relation, Call call, boolean usesFilters) {
        List<ValueRange> ranges = call.arguments().stream()
                .map(argument -> derive(relation, argument, usesFilters))
                .toList();
        ValueRange first = ranges.getFirst();
        ValueRange last = ranges.getLast();
        return switch (call.function()) {
            case ADD -> enclose(first.minimum + last.minimum, first.maximum + last.maximum);
            case SUBTRACT -> enclose(first.minimum - last.maximum, first.maximum - last.minimum);
            case NEGATE -> enclose(-first.minimum, -first.maximum);
            case MULTIPLY -> first.multiply(last);
            case DIVIDE -> {
                if (last.minimum <= 0 && last.maximum >= 0) {
                    yield first.minimum >= 0 && last.minimum == 0 ? enclose(0, Double.POSITIVE_INFINITY) : UNBOUNDED;
                }
                ValueRange quotient = first.multiply(enclose(1 / last.minimum, 1 / last.maximum));
                yield Types.isInteger(call.type()) ? quotient.roundOutward() : quotient;
            }
            case ABS -> enclose(0, Math.max(-first.minimum, first.maximum));
            case LN, LOG10 ->
                first.maximum < Double.MAX_VALUE ? enclose(-MAXIMUM_LOGARITHM, MAXIMUM_LOGARITHM) : UNBOUNDED;
            case MOD -> enclose(last.minimum, last.maximum, -last.minimum, -last.maximum);
            case FAIL_IF -> last;
            case BOUNDING_RADIUS -> {
                double maximum = BoundingRadii.findMaximum(relation, call.getArgument(0));
                yield enclose(-maximum, maximum);
            }
            case SQRT -> enclose(0, Math.sqrt(first.maximum));
            case POWER ->
                last.equals(enclose(2))
                        ? enclose(0, first.minimum * first.minimum, first.maximum * first.maximum)
                        : UNBOUNDED;
            case FLOOR, CEILING -> first.roundOutward();
            case CAST -> Types.isInteger(call.type()) ? first.roundOutward() : UNBOUNDED;
            case TIMESTAMP_FIELD -> deriveTimestampField(String.valueOf(((Constant) call.getArgument(0)).value()));
            case RADIANS -> first.multiply(enclose(Math.PI / 180));
            case DEGREES -> first.multiply(enclose(180 / Math.PI));
            case ROUND, TRUNCATE -> last.minimum >= 0 ? first.roundOutward() : UNBOUNDED;
            case LEAST, GREATEST, COALESCE -> combineAlternatives(call, ranges);
            case CASE ->
                combineAlternatives(
                        call,
                        IntStream.range(0, ranges.size())
                                .filter(index -> index % 2 == 1 || index == ranges.size() - 1)
                                .mapToObj(ranges::get)
                                .toList());
            default -> {
                FunctionDefinition definition = FunctionRegistry.getDefinition(call.function());
                yield new ValueRange(definition.minimum(), definition.maximum());
            }
        };
    }

    /** The ISO week is no {@link ChronoField}, and stays unbounded. */
    private static ValueRange deriveTimestampField(String name) {
        return Enums.getIfPresent(ChronoField.class, name)
                .toJavaUtil()
                .map(field -> enclose((double) field.range().getMinimum(), (double)
                        field.range().getMaximum()))
                .orElse(UNBOUNDED);
    }

    private static ValueRange combineAlternatives(Call call, List<ValueRange> ranges) {
        double minimum = ranges.stream().mapToDouble(ValueRange::minimum).min().orElseThrow();
        double maximum = ranges.stream().mapToDouble(ValueRange::maximum).max().orElseThrow();
        for (Scalar argument : call.arguments()) {
            // LEAST and GREATEST skip NULLs, so only an argument that is never NULL bounds them.
            if (call.function() == Function.LEAST && Constant.getNumber(argument) < maximum) {
                maximum = Constant.getNumber(argument);
            }
            if (call.function() == Function.GREATEST && Constant.getNumber(argument) > minimum) {
                minimum = Constant.getNumber(argument);
            }
        }
        return new ValueRange(minimum, maximum);
    }

    private ValueRange multiply(ValueRange other) {
        return enclose(
                minimum * other.minimum, minimum * other.maximum, maximum * other.minimum, maximum * other.maximum);
    }

    private ValueRange roundOutward() {
        return new ValueRange(Math.floor(minimum), Math.ceil(maximum));
    }

    private static ValueRange encloseConstants(List<Constant> values) {
        return enclose(values.stream()
                .filter(value -> !value.isNull())
                .mapToDouble(Constant::getNumber)
                .toArray());
    }

    private static ValueRange enclose(double... values) {
        double minimum = Arrays.stream(values).min().orElse(Double.NaN);
        return Double.isNaN(minimum)
                ? UNBOUNDED
                : new ValueRange(minimum, Arrays.stream(values).max().orElseThrow());
    }
}
