package org.skyshard.planner.typing;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;

/**
 * Describes a value as a product of angles, constants and numbers without an angle unit.
 *
 * @param unit the unit of the angles that are not in degrees, or DEGREE if there are none
 * @param exponent the total exponent of those angles
 * @param degreeExponent the total exponent of the angles in degrees
 * @param factors the constants. They are evaluated late, because a cached plan is valid only for the literals that were evaluated.
 * @param hasParallax whether an angle is a parallax, any fraction of which is the angle of a length
 */
public record AngleScale(
        AngleUnit unit, double exponent, double degreeExponent, List<Scalar> factors, boolean hasParallax) {
    public static final AngleScale NONE = new AngleScale(AngleUnit.DEGREE, 0, 0, List.of());

    private static final int MAXIMUM_FACTOR_COUNT = 16;
    private static final double FACTOR_TOLERANCE = 0.01;
    /** Matches the square of a unit. */
    private static final Pattern AREA_UNIT = Pattern.compile("([a-zA-Z]+)(\\*\\*|\\^)?\\+?2");
    /** Matches the denominator of a proper motion's unit, which a query multiplies by years. */
    private static final Pattern PER_YEAR = Pattern.compile(" ?/ ?(yr|year|a)$|[. ](yr|a)(\\*\\*|\\^)?\\(?-1\\)?$");

    private AngleScale(AngleUnit unit, double exponent, double degreeExponent, List<Scalar> factors) {
        this(unit, exponent, degreeExponent, factors, false);
    }

    public AngleScale markParallax() {
        return new AngleScale(unit, exponent, degreeExponent, factors, true);
    }

    /** Returns the scale of a value whose unit is {@code text}. */
    public static AngleScale fromUnit(String text) {
        if (!AngleUnit.isSpecified(text)) {
            return NONE;
        }
        Matcher area = AREA_UNIT.matcher(text);
        int exponent = area.matches() ? 2 : 1;
        AngleUnit unit = AngleUnit.parse(
                exponent == 2 ? area.group(1) : PER_YEAR.matcher(text).replaceFirst(""));
        return switch (unit) {
            // The unit h is more often that of a duration.
            case UNKNOWN, HOUR -> NONE;
            case DEGREE -> new AngleScale(unit, 0, exponent, List.of());
            default -> new AngleScale(unit, exponent, 0, List.of());
        };
    }

    public static AngleScale fromConstant(Scalar value) {
        return new AngleScale(AngleUnit.DEGREE, 0, 0, List.of(Scalars.cast(value, ValueType.DOUBLE)));
    }

    /** A product of angles in several units other than degrees has no known scale. */
    public AngleScale multiply(AngleScale other) {
        if (hasOtherUnit() && other.hasOtherUnit() && unit != other.unit) {
            return NONE;
        }
        List<Scalar> product =
                Stream.concat(factors.stream(), other.factors.stream()).toList();
        return new AngleScale(
                hasOtherUnit() ? unit : other.unit,
                exponent + other.exponent,
                degreeExponent + other.degreeExponent,
                product.size() > MAXIMUM_FACTOR_COUNT ? List.of(Constant.of(evaluateProduct(product))) : product,
                hasParallax || other.hasParallax);
    }

    public AngleScale divide(AngleScale divisor) {
        return multiply(divisor.raiseToPower(Constant.of(-1.0)));
    }

    /** {@code power} reads no column. */
    public AngleScale raiseToPower(Scalar power) {
        double number = hasAngle() ? evaluateConstant(power) : 1;
        return new AngleScale(
                unit,
                exponent * number,
                degreeExponent * number,
                factors.stream()
                        .<Scalar>map(
                                factor -> Scalars.apply(Function.POWER, factor, Scalars.cast(power, ValueType.DOUBLE)))
                        .toList(),
                hasParallax);
    }

    /** Returns the scale of a sum or a selection: that of the operand which is less likely to be in degrees. */
    public AngleScale mergeWith(AngleScale other) {
        return other.getPriority() > getPriority() ? other : this;
    }

    public boolean hasAngle() {
        return exponent != 0 || degreeExponent != 0;
    }

    /** Returns true if the value depends on an angle that is not in degrees. */
    public boolean hasOtherUnit() {
        return exponent != 0;
    }

    /** Returns true if the value is an angle that the factors do not convert to degrees. */
    public boolean isUnconvertedAngle() {
        return Math.abs(exponent - 1) < FACTOR_TOLERANCE && degreeExponent == 0 && lacksConversion();
    }

    /** Returns true if the value is the ratio of an angle in degrees and one that the factors do not convert to degrees. */
    public boolean isUnconvertedRatio() {
        return exponent + degreeExponent == 0 && lacksConversion();
    }

    private int getPriority() {
        if (hasOtherUnit()) {
            return lacksConversion() ? 4 : 3;
        }
        return degreeExponent != 0 ? 2 : factors.isEmpty() ? 0 : 1;
    }

    /** Returns true if no factor or pair of factors is the conversion, and their product is logarithmically nearer to 1 than to the conversion. */
    private boolean lacksConversion() {
        if (!hasOtherUnit() || (hasParallax && (degreeExponent != 0 || Math.abs(evaluateProduct(factors)) < 1))) {
            return false;
        }
        double[] numbers = factors.stream()
                .mapToDouble(factor -> Math.pow(Math.abs(evaluateConstant(factor)), 1 / exponent))
                .toArray();
        for (int index = 0; index < numbers.length; index++) {
            double number = numbers[index];
            // A pair converts both sides of a comparison to a third unit.
            if (isNear(number, unit.getDegrees())
                    || (unit == AngleUnit.RADIAN && isNear(number, 180))
                    || Arrays.stream(numbers, 0, index).anyMatch(other -> isNear(number * other, unit.getDegrees()))) {
                return false;
            }
        }
        double convertedFraction =
                Math.log(Math.abs(evaluateProduct(factors))) / exponent / Math.log(unit.getDegrees());
        return Double.isFinite(convertedFraction) && convertedFraction < 0.5 + FACTOR_TOLERANCE;
    }

    private static boolean isNear(double number, double expected) {
        return Math.abs(number / expected - 1) < FACTOR_TOLERANCE;
    }

    private static double evaluateProduct(List<Scalar> constants) {
        return constants.stream().mapToDouble(AngleScale::evaluateConstant).reduce(1, (left, right) -> left * right);
    }

    private static double evaluateConstant(Scalar value) {
        return Constant.getNumber(Simplifier.simplify(value));
    }
}
