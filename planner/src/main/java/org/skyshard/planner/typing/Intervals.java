package org.skyshard.planner.typing;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;

/**
 * Timestamp arithmetic. There is no interval type: a duration is a DOUBLE number of days, like a difference of Julian
 * dates. Months have no fixed length, so an interval that has them is valid only as a term added to a timestamp.
 */
public final class Intervals {
    public static final String FUNCTION_NAME = "INTERVAL";
    private static final Pattern TERM = Pattern.compile("\\G\\s*([-+]?\\d{1,15}(?:\\.\\d{1,15})?)\\s*([A-Za-z]+)\\s*");
    private static final Constant MICROS_PER_DAY = Constant.of((double) CalendarUnit.DAY.micros);
    private static final Constant ZERO = Constant.of(0L);
    private static final double MAXIMUM_MICROS = 1e18;

    /** BIGINT expressions. */
    public record Interval(Scalar months, Scalar micros) {
        public Scalar toDays() {
            if (!Simplifier.simplify(months).equals(ZERO)) {
                throw new InvalidCallException(
                        "an interval of months or years is valid only as a term that is added to or subtracted from a TIMESTAMP");
            }
            return Scalars.apply(Function.DIVIDE, Scalars.cast(micros, ValueType.DOUBLE), MICROS_PER_DAY);
        }

        public Interval negate() {
            return new Interval(Scalars.apply(Function.NEGATE, months), Scalars.apply(Function.NEGATE, micros));
        }

        public Scalar addTo(Scalar timestamp) {
            return Scalars.apply(Function.TIMESTAMP_ADD, timestamp, months, micros);
        }
    }

    private Intervals() {}

    /** Binds the arguments that the parser gives {@code INTERVAL '1 day 2 hours'} (one) or {@code INTERVAL 1 DAY} (two). */
    public static Interval bindLiteral(List<Scalar> arguments) {
        Coercions.checkArgumentCount(FUNCTION_NAME, arguments.size(), 1, 2);
        if (arguments.size() == 1) {
            return parseText(Literals.requireText("an interval without a unit", arguments.getFirst()));
        }
        CalendarUnit unit = CalendarUnit.parse(Literals.requireText("the unit of an interval", arguments.getLast()));
        if (arguments.getFirst() instanceof Constant(var _, String number)) {
            return parseText(number + " " + unit);
        }
        return unit.months > 0
                ? new Interval(
                        Scalars.apply(
                                Function.MULTIPLY,
                                Coercions.toBigint("an interval of months or years", arguments.getFirst()),
                                Constant.of(unit.months)),
                        ZERO)
                : new Interval(ZERO, toMicros(arguments.getFirst(), unit));
    }

    /** Returns the interval of a number of days, without rounding if the number came from {@link Interval#toDays}. */
    public static Interval fromDays(Scalar days) {
        Scalar dividend = findMicros(days);
        Scalar micros = dividend == null ? days : Scalars.removeWideningCasts(dividend);
        return new Interval(
                ZERO,
                dividend != null && micros.type() == ValueType.BIGINT ? micros : toMicros(days, CalendarUnit.DAY));
    }

    /** Returns true for an interval or a difference of timestamps, unless it has been scaled and so may be in another unit. */
    public static boolean isDuration(Scalar days) {
        Scalar micros = findMicros(days);
        return micros != null && Scalars.removeWideningCasts(micros).type() == ValueType.BIGINT;
    }

    /** Returns a DOUBLE number of days as BIGINT microseconds. The whole days are converted apart, so that their product rounds nothing. */
    public static Scalar roundToMicros(Scalar days) {
        Scalar wholeDays = Scalars.apply(Function.FLOOR, days);
        Scalar micros = Scalars.apply(
                Function.ADD,
                Scalars.apply(
                        Function.MULTIPLY,
                        Scalars.cast(wholeDays, ValueType.BIGINT),
                        Constant.of(CalendarUnit.DAY.micros)),
                toMicros(Scalars.apply(Function.SUBTRACT, days, wholeDays), CalendarUnit.DAY));
        // From 2038 on, neighboring microseconds have the same DOUBLE. A whole millisecond among them is the likely
        // source.
        Scalar wholeMillis = Scalars.apply(Function.ROUND, micros, Constant.of(-3L));
        return Scalars.createCase(
                Scalars.createPredicate(Function.EQUAL, new Interval(ZERO, wholeMillis).toDays(), days),
                wholeMillis,
                micros);
    }

    /**
     * Returns {@code arithmetic} with the division by the length of a day last, if it adds or scales durations. Equal durations
     * then round alike: {@code 5 * (1 / 24.0)} is less than {@code 5 / 24.0}.
     */
    public static Scalar reorderDurations(Scalar arithmetic) {
        if (!(arithmetic instanceof Call call) || call.arguments().size() != 2) {
            return arithmetic;
        }
        Scalar first = findMicros(call.getArgument(0));
        Scalar second = findMicros(call.getArgument(1));
        boolean isDuration = switch (call.function()) {
            case ADD, SUBTRACT, MOD -> first != null && second != null;
            case MULTIPLY -> (first == null) != (second == null);
            case DIVIDE -> first != null;
            default -> false;
        };
        if (!isDuration) {
            return arithmetic;
        }
        Scalar result = Scalars.apply(
                call.function(),
                first == null ? call.getArgument(0) : first,
                second == null ? call.getArgument(1) : second);
        return call.function() == Function.DIVIDE && second != null
                ? result
                : Scalars.apply(Function.DIVIDE, result, MICROS_PER_DAY);
    }

    /** Returns the DOUBLE microseconds of a duration that came from {@link Interval#toDays}; null for any other number. */
    private static @Nullable Scalar findMicros(Scalar days) {
        Call quotient = Scalars.matchCall(days, Function.DIVIDE);
        return quotient != null && quotient.getArgument(1).equals(MICROS_PER_DAY) ? quotient.getArgument(0) : null;
    }

    /** Binds + or - with at least one TIMESTAMP operand. */
    public static Scalar bindArithmetic(Function function, Scalar left, Scalar right) {
        if (function == Function.ADD) {
            return left.type() == ValueType.TIMESTAMP
                    ? fromDays(right).addTo(left)
                    : fromDays(left).addTo(right);
        }
        if (left.type() == ValueType.TIMESTAMP && Types.isNumeric(right.type())) {
            return fromDays(right).negate().addTo(left);
        }
        List<Scalar> micros = Coercions.unify("operator -", List.of(left, right)).stream()
                .map(TimestampFunctions::toMicros)
                .toList();
        return new Interval(ZERO, new Call(Function.SUBTRACT, ValueType.BIGINT, micros)).toDays();
    }

    /** A duration beyond the range of BIGINT is replaced, so that adding it gives NULL instead of an error. */
    private static Scalar toMicros(Scalar count, CalendarUnit unit) {
        Scalar micros = Scalars.apply(
                Function.MULTIPLY, Coercions.toDouble("a duration", count), Constant.of((double) unit.micros));
        Scalar isTooLarge = Scalars.createPredicate(
                Function.GREATER, Scalars.apply(Function.ABS, micros), Constant.of(MAXIMUM_MICROS));
        return Scalars.cast(Scalars.createCase(isTooLarge, Constant.of(MAXIMUM_MICROS), micros), ValueType.BIGINT);
    }

    private static Interval parseText(String text) {
        BigDecimal months = BigDecimal.ZERO;
        BigDecimal micros = BigDecimal.ZERO;
        Matcher matcher = TERM.matcher(text);
        int end = 0;
        while (matcher.find()) {
            CalendarUnit unit = CalendarUnit.parse(matcher.group(2));
            BigDecimal count = new BigDecimal(matcher.group(1));
            months = months.add(count.multiply(BigDecimal.valueOf(unit.months)));
            micros = micros.add(count.multiply(BigDecimal.valueOf(unit.micros)));
            end = matcher.end();
        }
        if (end == 0 || end < text.length()) {
            throw new InvalidCallException(
                    "'" + text + "' is not an interval; expected numbers with units, such as '1 day 2 hours'");
        }
        try {
            return new Interval(
                    Constant.of(months.longValueExact()),
                    Constant.of(micros.setScale(0, RoundingMode.HALF_EVEN).longValueExact()));
        } catch (ArithmeticException _) {
            throw new InvalidCallException("the interval '" + text + "' is too long, or has a fraction of a month");
        }
    }
}
