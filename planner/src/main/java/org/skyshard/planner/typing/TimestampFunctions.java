package org.skyshard.planner.typing;

import java.util.List;
import java.util.Locale;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

/** The named functions on timestamps. */
public final class TimestampFunctions {

    private static final Constant ZERO = Constant.of(0L);
    private static final long EPOCH_MJD = 40_587;
    private static final Constant MJD_ZERO = new Constant(ValueType.TIMESTAMP, -EPOCH_MJD * CalendarUnit.DAY.micros);

    private TimestampFunctions() {}

    /** Binds {@code DATE_PART(field, value)} and {@code EXTRACT(field FROM value)}. */
    public static Scalar extractField(String name, List<Scalar> arguments) {
        String field = Literals.requireText("the field of " + name, arguments.getFirst())
                .toUpperCase(Locale.ROOT);
        if (field.equals("EPOCH")) {
            Scalar value = arguments.getLast();
            Scalar micros = Types.isNumeric(value.type())
                    ? Intervals.fromDays(value).micros()
                    : toMicros(toTimestamp(name, value));
            return Scalars.apply(Function.DIVIDE, Scalars.cast(micros, ValueType.DOUBLE), Constant.of((double)
                    CalendarUnit.SECOND.micros));
        }
        Scalar timestamp = toTimestamp(name, arguments.getLast());
        return switch (field) {
            case "DOY" -> getField("DAY_OF_YEAR", timestamp);
            case "ISODOW" -> getField("DAY_OF_WEEK", timestamp);
            case "DOW" -> compute(Function.MOD, getField("DAY_OF_WEEK", timestamp), 7);
            default -> extractUnit(CalendarUnit.parse(field), timestamp);
        };
    }

    /** Binds {@code DATE_TRUNC(unit, timestamp)}. */
    public static Scalar truncateToUnit(String name, List<Scalar> arguments) {
        return truncateTimestamp(parseUnit(name, arguments), toTimestamp(name, arguments.getLast()));
    }

    /** Binds {@code DATE_DIFF(unit, start, end)}: the number of boundaries of the unit between the two. */
    public static Scalar countBoundaries(String name, List<Scalar> arguments) {
        CalendarUnit unit = parseUnit(name, arguments);
        List<Scalar> ordinals = arguments.subList(1, 3).reversed().stream()
                .map(value -> toTimestamp(name, value))
                .map(timestamp -> unit.months > 0
                        ? compute(Function.DIVIDE, getField("PROLEPTIC_MONTH", timestamp), unit.months)
                        : toMicros(truncateTimestamp(unit, timestamp)))
                .toList();
        return compute(
                Function.DIVIDE, new Call(Function.SUBTRACT, ValueType.BIGINT, ordinals), Math.max(1, unit.micros));
    }

    public static Scalar convertFromMjd(String name, List<Scalar> arguments) {
        return Intervals.fromDays(Coercions.toDouble(name, arguments.getFirst()))
                .addTo(MJD_ZERO);
    }

    public static Scalar convertToMjd(String name, List<Scalar> arguments) {
        return Intervals.bindArithmetic(Function.SUBTRACT, toTimestamp(name, arguments.getFirst()), MJD_ZERO);
    }

    /** Weeks start on Monday. */
    static Scalar truncateTimestamp(CalendarUnit unit, Scalar timestamp) {
        Scalar months = ZERO;
        Scalar micros = getField("MICRO_OF_DAY", timestamp);
        if (unit.months == 0 && unit != CalendarUnit.WEEK) {
            micros = compute(Function.MOD, micros, unit.micros);
        } else {
            Scalar days = compute(
                    Function.SUBTRACT, getField(unit.months > 0 ? "DAY_OF_MONTH" : "DAY_OF_WEEK", timestamp), 1);
            micros = Scalars.apply(Function.ADD, micros, compute(Function.MULTIPLY, days, CalendarUnit.DAY.micros));
            months = compute(Function.MOD, getField("PROLEPTIC_MONTH", timestamp), Math.max(1, unit.months));
        }
        // The days go first, so that no shorter month changes the day of the month.
        Scalar firstDay = new Intervals.Interval(ZERO, micros).negate().addTo(timestamp);
        return unit.months > 1 ? new Intervals.Interval(months, ZERO).negate().addTo(firstDay) : firstDay;
    }

    /** Rounds to a multiple of {@code unitMicros}, which divides a day. Ties round to the later time. */
    static Scalar roundTimestamp(long unitMicros, Scalar timestamp) {
        Scalar remainder = compute(
                Function.MOD, compute(Function.ADD, getField("MICRO_OF_DAY", timestamp), unitMicros / 2), unitMicros);
        return new Intervals.Interval(ZERO, Scalars.apply(Function.SUBTRACT, Constant.of(unitMicros / 2), remainder))
                .addTo(timestamp);
    }

    static Scalar toMicros(Scalar timestamp) {
        return Call.of(Function.TIMESTAMP_MICROSECONDS, ValueType.BIGINT, timestamp);
    }

    /** Accepts a string literal too. */
    public static Scalar toTimestamp(String name, Scalar value) {
        return Coercions.findStringLiteral(value) != null
                ? Coercions.convertImplicitly(value, ValueType.TIMESTAMP)
                : Coercions.requireType(name, value, ValueType.TIMESTAMP);
    }

    private static Scalar extractUnit(CalendarUnit unit, Scalar timestamp) {
        return switch (unit) {
            case YEAR -> getField("YEAR", timestamp);
            case QUARTER -> compute(Function.DIVIDE, compute(Function.ADD, getField("MONTH_OF_YEAR", timestamp), 2), 3);
            case MONTH -> getField("MONTH_OF_YEAR", timestamp);
            case WEEK -> getField("WEEK_OF_WEEK_BASED_YEAR", timestamp);
            case DAY -> getField("DAY_OF_MONTH", timestamp);
            case HOUR -> getField("HOUR_OF_DAY", timestamp);
            case MINUTE -> getField("MINUTE_OF_HOUR", timestamp);
            case SECOND, MILLISECOND, MICROSECOND ->
                compute(
                        Function.DIVIDE,
                        compute(Function.MOD, getField("MICRO_OF_DAY", timestamp), CalendarUnit.MINUTE.micros),
                        unit.micros);
        };
    }

    private static CalendarUnit parseUnit(String name, List<Scalar> arguments) {
        return CalendarUnit.parse(Literals.requireText("the unit of " + name, arguments.getFirst()));
    }

    private static Scalar getField(String chronoField, Scalar timestamp) {
        return Call.of(Function.TIMESTAMP_FIELD, ValueType.BIGINT, Constant.of(chronoField), timestamp);
    }

    private static Scalar compute(Function function, Scalar value, long operand) {
        return Scalars.apply(function, value, Constant.of(operand));
    }
}
