package org.skyshard.planner.scalar;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;

/** The arithmetic of a DOUBLE that stands for a NUMERIC or DECIMAL(p, s), and the checks that it keeps all digits. */
public final class ExactDoubles {
    public static final String DIGIT_LIMIT_MESSAGE =
            "a NUMERIC or DECIMAL(p, s) with a fraction is exact to 15 digits, counting all of its scale; use a smaller scale, or cast to DOUBLE";

    /** A DOUBLE distinguishes all decimals with this many digits. */
    private static final int DIGIT_LIMIT = 15;

    /** A DOUBLE holds no larger power of ten exactly. */
    private static final int MAXIMUM_EXPONENT = 22;

    private static final String MESSAGE =
            "CAST to NUMERIC or DECIMAL(p, s) would round an integer of 2^53 or more; use DECIMAL to keep its digits, or DOUBLE";

    private ExactDoubles() {}

    /**
     * Returns {@code number}, which is the integer or text {@code value} as a DOUBLE. It fails for every integer from 2^53, since rounding and
     * arithmetic change even one that a DOUBLE holds exactly, and for such a text if the DOUBLE has other digits.
     */
    public static Scalar addCheck(Scalar value, Scalar number) {
        Scalar isLarge = isAtLeast(number, 0x1p53);
        if (value.type() != ValueType.VARCHAR) {
            return Scalars.createFailure(isLarge, MESSAGE, number);
        }
        // The DOUBLE of the text 6.02e23 is another integer, but has the same text.
        Scalar isRounded = Scalars.createPredicate(
                Function.NOT_EQUAL,
                Scalars.cast(Scalars.cast(number, ValueType.VARCHAR), ValueType.DECIMAL),
                Scalars.cast(value, ValueType.DECIMAL));
        return Scalars.createFailure(Scalars.createCase(isLarge, isRounded, Constant.FALSE), MESSAGE, number);
    }

    /** Returns the decimal with {@code scale} that is nearest to {@code value}. It fails if one of {@code checkedValues} has too many digits. */
    public static Scalar roundResult(Scalar value, int scale, List<Scalar> checkedValues) {
        Scalar rounded = scale == 0 || scale > MAXIMUM_EXPONENT ? value : round(Function.ROUND, value, scale);
        if (checkedValues.isEmpty()) {
            return rounded;
        }
        double limit = scale == 0 ? 0x1p53 : StrictMath.pow(10, DIGIT_LIMIT - scale);
        List<Scalar> conditions =
                checkedValues.stream().map(checked -> isAtLeast(checked, limit)).toList();
        return Scalars.createFailure(
                Scalars.combine(Function.OR, conditions), scale == 0 ? MESSAGE : DIGIT_LIMIT_MESSAGE, rounded);
    }

    /** Returns the quotient or remainder {@code division} of two decimals with {@code scale}, computed from their digits as integers. */
    public static Scalar correctDivision(Call division, int scale) {
        if (scale == 0 || scale > DIGIT_LIMIT) {
            return division;
        }
        Call scaled = division.mapArguments(operand -> toInteger(operand, scale));
        return division.function() == Function.DIVIDE ? scaled : divideByPower(scaled, scale);
    }

    /** Returns {@code rounding}, a ROUND or TRUNCATE of a decimal with {@code scale}, computed from its digits as an integer. */
    public static Scalar correctRounding(Call rounding, int scale) {
        double newScale = Constant.getNumber(Simplifier.simplify(rounding.getArgument(1)));
        if (!(newScale >= 0) || scale > MAXIMUM_EXPONENT) {
            return rounding;
        }
        if (newScale >= scale) {
            return rounding.getArgument(0);
        }
        Scalar shifted = divideByPower(toInteger(rounding.getArgument(0), scale), scale - (int) newScale);
        return Scalars.createFailure(
                isAtLeast(rounding.getArgument(0), StrictMath.pow(10, DIGIT_LIMIT - newScale)),
                DIGIT_LIMIT_MESSAGE,
                divideByPower(round(rounding.function(), shifted, 0), (int) newScale));
    }

    /** Rounds the {@code number} of a text. The DOUBLE of a tie can be just below it, but not that of any other text of 15 digits. */
    public static Scalar roundText(Scalar number, int scale) {
        Call check = Scalars.matchCall(number, Function.FAIL_IF);
        Scalar isLarge =
                isAtLeast(check == null ? number : check.getArgument(2), StrictMath.pow(10, DIGIT_LIMIT - 1 - scale));
        Scalar factor = Scalars.createCase(isLarge, Constant.of(1.0), Constant.of(1 + 0x1p-51));
        return round(Function.ROUND, Scalars.apply(Function.MULTIPLY, number, factor), scale);
    }

    private static Scalar toInteger(Scalar value, int scale) {
        return round(
                Function.ROUND, Scalars.apply(Function.MULTIPLY, value, Constant.of(StrictMath.pow(10, scale))), 0);
    }

    private static Scalar divideByPower(Scalar value, int exponent) {
        return Scalars.apply(Function.DIVIDE, value, Constant.of(StrictMath.pow(10, exponent)));
    }

    private static Scalar round(Function function, Scalar value, int scale) {
        return Scalars.apply(function, value, Constant.of((long) scale));
    }

    private static Scalar isAtLeast(Scalar value, double magnitude) {
        return Scalars.createPredicate(
                Function.GREATER_OR_EQUAL, Scalars.apply(Function.ABS, value), Constant.of(magnitude));
    }

    /** Returns the operand of a division without the checks of its DECIMAL(p, s) factors, since the quotient is rounded as much. */
    static Scalar removeFactorChecks(Scalar operand) {
        if (!(operand instanceof Call call)) {
            return operand;
        }
        return switch (call.function()) {
            case MULTIPLY, NEGATE, ABS, COALESCE, CASE -> call.mapArguments(ExactDoubles::removeFactorChecks);
            // This is the condition of NULLIF(x, 0).
            case EQUAL -> {
                Call unchecked = call.mapArguments(ExactDoubles::removeFactorChecks);
                yield unchecked != call && Constant.getNumber(call.getArgument(1)) == 0 ? unchecked : call;
            }
            case ROUND -> {
                Call check = matchCheck(call.getArgument(0));
                Scalar value =
                        check != null && !isSum(check.getArgument(2)) ? check.getArgument(2) : call.getArgument(0);
                Scalar unchecked = removeFactorChecks(value);
                yield unchecked == call.getArgument(0)
                        ? call
                        : new Call(Function.ROUND, call.type(), List.of(unchecked, call.getArgument(1)));
            }
            case FAIL_IF ->
                matchCheck(call) != null && isProduct(call.getArgument(2))
                        ? removeFactorChecks(call.getArgument(2))
                        : call;
            default -> call;
        };
    }

    private static @Nullable Call matchCheck(Scalar value) {
        Call check = Scalars.matchCall(value, Function.FAIL_IF);
        return check != null
                        && List.of(Constant.of(MESSAGE), Constant.of(DIGIT_LIMIT_MESSAGE))
                                .contains(check.getArgument(1))
                ? check
                : null;
    }

    private static boolean isProduct(Scalar value) {
        return Scalars.matchCall(removeRounding(value), Function.MULTIPLY) != null;
    }

    /** The digits that a term has lost can be all of a sum. */
    private static boolean isSum(Scalar value) {
        return removeRounding(value) instanceof Call call
                && (call.function() == Function.ADD || call.function() == Function.SUBTRACT);
    }

    private static Scalar removeRounding(Scalar value) {
        Call rounding = Scalars.matchCall(value, Function.ROUND);
        return rounding == null ? value : rounding.getArgument(0);
    }
}
