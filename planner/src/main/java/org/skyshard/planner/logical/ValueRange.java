package org.skyshard.planner.logical;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.plan.Function;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

/** Bounds on the non-NULL values of a numeric expression; infinite where nothing is known. */
public record ValueRange(double minimum, double maximum) {
    private static final ValueRange UNBOUNDED = new ValueRange(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

    /** Derives the bounds from column statistics. They hold up to rounding errors of a few ulps. */
    public static ValueRange derive(Relation relation, Scalar value) {
        if (!Types.isNumeric(value.type())) {
            return UNBOUNDED;
        }
        return switch (Scalars.removeWideningCasts(value)) {
            case Constant constant -> enclose(Constant.getNumber(constant));
            case Column column -> deriveColumn(relation, column);
            case Call call -> deriveCall(relation, call);
        };
    }

    public double getWidth() {
        return maximum - minimum;
    }

    private static ValueRange deriveColumn(Relation relation, Column column) {
        return switch (relation) {
            case Relation.Scan scan -> {
                ColumnOrigin origin = ColumnOrigin.find(scan, column);
                if (origin == null) {
                    yield UNBOUNDED;
                }
                ColumnStatistics statistics = origin.getStatistics();
                yield statistics == null
                        ? encloseConstants(origin.readValues())
                        : enclose(statistics.minimum(), statistics.maximum());
            }
            case Relation.Values(var columns, var rows) -> {
                int index = columns.indexOf(column);
                yield index < 0
                        ? UNBOUNDED
                        : encloseConstants(
                                rows.stream().map(row -> row.get(index)).toList());
            }
            case Relation.Project(var input, var assignments) -> {
                Scalar assigned = assignments.get(column);
                yield assigned == null ? UNBOUNDED : derive(input, assigned);
            }
            case Relation.Join join ->
                deriveColumn(join.left().getColumns().contains(column) ? join.left() : join.right(), column);
            case Relation.Union _, Relation.Expand _ -> UNBOUNDED;
            case Relation.Unary unary -> deriveColumn(unary.input(), column);
        };
    }

    private static ValueRange deriveCall(Relation relation, Call call) {
        List<ValueRange> ranges = call.arguments().stream()
                .map(argument -> derive(relation, argument))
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
                    yield UNBOUNDED;
                }
                ValueRange quotient = first.multiply(enclose(1 / last.minimum, 1 / last.maximum));
                yield Types.isInteger(call.type()) ? quotient.roundOutward() : quotient;
            }
            case ABS -> enclose(0, Math.max(-first.minimum, first.maximum));
            case SQRT -> enclose(0, Math.sqrt(first.maximum));
            case POWER ->
                last.equals(enclose(2))
                        ? enclose(0, first.minimum * first.minimum, first.maximum * first.maximum)
                        : UNBOUNDED;
            case FLOOR, CEILING -> first.roundOutward();
            case CAST -> Types.isInteger(call.type()) ? first.roundOutward() : UNBOUNDED;
            case SIN, COS, SIGN -> enclose(-1, 1);
            case LEAST, GREATEST, COALESCE -> combineAlternatives(call, ranges);
            case CASE ->
                combineAlternatives(
                        call,
                        IntStream.range(0, ranges.size())
                                .filter(index -> index % 2 == 1 || index == ranges.size() - 1)
                                .mapToObj(ranges::get)
                                .toList());
            default -> UNBOUNDED;
        };
    }

    private static ValueRange combineAlternatives(Call call, List<ValueRange> ranges) {
        double minimum = ranges.stream().mapToDouble(ValueRange::minimum).min().orElseThrow();
        double maximum = ranges.stream().mapToDouble(ValueRange::maximum).max().orElseThrow();
        for (Scalar argument : call.arguments()) {
            // LEAST skips NULLs, so only an argument that is never NULL bounds it.
            if (call.function() == Function.LEAST && Constant.getNumber(argument) < maximum) {
                maximum = Constant.getNumber(argument);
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
