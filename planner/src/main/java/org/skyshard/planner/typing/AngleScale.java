package org.skyshard.planner.typing;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
 * @param hasRate whether an angle is per year or per another quantity, whose amount may be part of any factor
 */
public record AngleScale(
        Symbol unit,
        double exponent,
        double degreeExponent,
        List<Scalar> factors,
        boolean hasParallax,
        boolean hasRate) {
    /** An angle unit, and its size in degrees. */
    public record Symbol(String symbol, double degrees) {
        static final Symbol DEGREE = new Symbol("deg", 1);

        public boolean isRadian() {
            return isNear(degrees, AngleUnit.RADIAN.getDegrees(), FACTOR_TOLERANCE);
        }
    }

    public static final AngleScale NONE = new AngleScale(Symbol.DEGREE, 0, 0, List.of());

    private static final int MAXIMUM_FACTOR_COUNT = 16;
    /** As in {@code mas / 1000 / 60 / 60}. */
    private static final int MAXIMUM_CONVERSION_FACTOR_COUNT = 3;
    /** The greatest multiple or fraction of an angle that one constant may combine with the conversion, as {@code arcsec / 1800} does. */
    private static final double MAXIMUM_MULTIPLE = 20;

    private static final double FACTOR_TOLERANCE = 0.01;
    private static final double ROUNDED_FACTOR_TOLERANCE = 0.1;
    /** Matches a symbol of a unit, with its separator and exponent. */
    private static final Pattern UNIT_TERM =
            Pattern.compile("\\G\\s*([./*]?)\\s*([a-zA-Z]+)(?:(?:\\*\\*|\\^)?\\(?([-+]?\\d)\\)?)?");

    private static final Pattern PREFIXED_UNIT = Pattern.compile("uas|[mun](rad|deg|arcsec)");
    private static final Pattern DESCRIPTION =
            Pattern.compile("Computed from values in (\\S+), multiplied by (\\d+\\.\\d+(?:E-?\\d+)?)");

    private AngleScale(Symbol unit, double exponent, double degreeExponent, List<Scalar> factors) {
        this(unit, exponent, degreeExponent, factors, false, false);
    }

    public AngleScale markParallax() {
        return new AngleScale(unit, exponent, degreeExponent, factors, true, hasRate);
    }

    /** Returns the scale of a value whose unit is {@code text}. */
    public static AngleScale fromUnit(String text) {
        if (!AngleUnit.isSpecified(text)) {
            return NONE;
        }
        if (AngleUnit.parse(text) != AngleUnit.UNKNOWN) {
            return fromSymbol(text);
        }
        if (Character.isDigit(text.charAt(0))) {
            return fromScaledUnit(text.replace(" ", ""));
        }
        AngleScale product = NONE;
        int end = 0;
        for (Matcher term = UNIT_TERM.matcher(text); term.find(); end = term.end()) {
            double power = (term.group(3) == null ? 1 : Integer.parseInt(term.group(3)))
                    * (term.group(1).equals("/") ? -1 : 1);
            AngleScale symbol = fromSymbol(term.group(2));
            product = product.multiply(
                    symbol.hasAngle()
                            ? symbol.raiseToPower(Constant.of(power))
                            : new AngleScale(Symbol.DEGREE, 0, 0, List.of(), false, true));
        }
        return end == text.length() && product.hasAngle() ? product : NONE;
    }

    /** {@code text} has a leading factor, as in {@code 0.1arcmin}. */
    private static AngleScale fromScaledUnit(String text) {
        try {
            double degrees = Unit.getConversionFactor(text, "deg");
            return degrees == 1 ? fromSymbol("deg") : new AngleScale(new Symbol(text, degrees), 1, 0, List.of());
        } catch (InvalidCallException _) {
            // It is the unit of another quantity.
            return NONE;
        }
    }

    private static AngleScale fromSymbol(String symbol) {
        AngleUnit unit = AngleUnit.parse(symbol);
        if (unit == AngleUnit.DEGREE) {
            return new AngleScale(Symbol.DEGREE, 0, 1, List.of());
        }
        // The unit h is more often that of a duration.
        if (unit == AngleUnit.HOUR
                ? symbol.matches("(?i)h|hrs?|hours?")
                : unit == AngleUnit.UNKNOWN && !PREFIXED_UNIT.matcher(symbol).matches()) {
            return NONE;
        }
        return new AngleScale(new Symbol(symbol, Unit.getConversionFactor(symbol, "deg")), 1, 0, List.of());
    }

    /** Returns the scale that {@link #formatDescription} or {@link ArrayDescriptions} wrote; NONE for any other {@code description}. */
    public static AngleScale fromDescription(String description) {
        Matcher matcher = DESCRIPTION.matcher(description);
        return matcher.matches()
                ? fromUnit(matcher.group(1)).multiply(fromConstant(Constant.of(Double.parseDouble(matcher.group(2)))))
                : ArrayDescriptions.parseElements(description).stream()
                        .map(element -> element.origin().scale())
                        .reduce(NONE, AngleScale::mergeWith);
    }

    /**
     * Returns the description of a result column that is an unconverted angle or its square, and otherwise an empty string. A unit
     * would be a guess: {@code size / 0.2} may be in arcseconds or in pixels.
     */
    public String formatDescription() {
        return formatProduct("Computed from values in %s, multiplied by %s");
    }

    /** As {@link #formatDescription}, with a {@code template} for the unit and the factor. */
    String formatProduct(String template) {
        return (exponent == 1 || exponent == 2) && degreeExponent == 0 && lacksConversion()
                ? template.formatted(unit.symbol() + (exponent == 2 ? "**2" : ""), evaluateProduct(factors))
                : "";
    }

    /** Returns true if {@code number} is the ratio of two angle units. */
    public static boolean isConversionFactor(double number) {
        return Arrays.stream(AngleUnit.values())
                .anyMatch(source -> Arrays.stream(AngleUnit.values())
                        .anyMatch(target -> source != target
                                && isNear(number, source.getDegrees() / target.getDegrees(), FACTOR_TOLERANCE)));
    }

    public static AngleScale fromConstant(Scalar value) {
        return new AngleScale(Symbol.DEGREE, 0, 0, List.of(Scalars.cast(value, ValueType.DOUBLE)));
    }

    /** A product of angles in several units other than degrees is expressed in the first. */
    public AngleScale multiply(AngleScale other) {
        List<Scalar> product = new ArrayList<>(factors);
        product.addAll(other.factors);
        if (hasOtherUnit() && other.hasOtherUnit() && unit.degrees() != other.unit.degrees()) {
            product.add(Constant.of(Math.pow(unit.degrees() / other.unit.degrees(), other.exponent)));
        }
        return new AngleScale(
                hasOtherUnit() ? unit : other.unit,
                exponent + other.exponent,
                degreeExponent + other.degreeExponent,
                product.size() > MAXIMUM_FACTOR_COUNT ? List.of(Constant.of(evaluateProduct(product))) : product,
                hasParallax || other.hasParallax,
                hasRate || other.hasRate);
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
                hasParallax,
                hasRate);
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

    private boolean lacksConversion() {
        if (!hasOtherUnit()) {
            return false;
        }
        double[] numbers = factors.stream()
                .mapToDouble(factor -> Math.pow(evaluateFactor(factor), 1 / exponent))
                .toArray();
        double product = Arrays.stream(numbers).reduce(1, (left, right) -> left * right);
        if (!Double.isFinite(Math.log(product))
                || (hasParallax && convertsLength(numbers, product))
                || containsProduct(numbers, 0, MAXIMUM_CONVERSION_FACTOR_COUNT, unit.degrees())
                || (unit.isRadian() && containsProduct(numbers, 0, 1, 180))
                || isNear(product, unit.degrees(), ROUNDED_FACTOR_TOLERANCE)) {
            return false;
        }
        if (Math.log(product) / Math.log(unit.degrees()) < 0.5 + FACTOR_TOLERANCE) {
            return true;
        }
        // A round number such as 0.001 is a plain multiple, whereas 1 / 1800.0 contains the conversion.
        return !hasRate
                && (isRound(product, 1e-6)
                        || Math.abs(Math.log(product / unit.degrees()))
                                > Math.log(MAXIMUM_MULTIPLE) + FACTOR_TOLERANCE);
    }

    /** A parallax in mas times a length in kpc is an angle in radians. */
    private boolean convertsLength(double[] numbers, double product) {
        double radian = AngleUnit.RADIAN.getDegrees();
        return degreeExponent != 0
                || product < 1
                || containsProduct(numbers, 0, 1, radian)
                || containsProduct(numbers, 0, 1, 180)
                || isRound(product / radian, 0.002);
    }

    /** Returns true if the product of at most {@code maximumCount} of the numbers from {@code start} on is near {@code expected}. */
    private static boolean containsProduct(double[] numbers, int start, int maximumCount, double expected) {
        for (int index = start; maximumCount > 0 && index < numbers.length; index++) {
            if (isNear(numbers[index], expected, FACTOR_TOLERANCE)
                    || containsProduct(numbers, index + 1, maximumCount - 1, expected / numbers[index])) {
                return true;
            }
        }
        return false;
    }

    /** Returns true if {@code number} has one significant digit. */
    private static boolean isRound(double number, double tolerance) {
        return isNear(number, new BigDecimal(number, new MathContext(1)).doubleValue(), tolerance);
    }

    private static boolean isNear(double number, double expected, double tolerance) {
        return Math.abs(number / expected - 1) < tolerance;
    }

    private static double evaluateProduct(List<Scalar> constants) {
        return constants.stream().mapToDouble(AngleScale::evaluateFactor).reduce(1, (left, right) -> left * right);
    }

    /** Zero counts as 1, because it is usually the default of an unknown factor, as in {@code COALESCE(weight, 0)}. */
    private static double evaluateFactor(Scalar factor) {
        double magnitude = Math.abs(evaluateConstant(factor));
        return magnitude > 0 && Double.isFinite(magnitude) ? magnitude : 1;
    }

    private static double evaluateConstant(Scalar value) {
        return Constant.getNumber(Simplifier.simplify(value));
    }
}
