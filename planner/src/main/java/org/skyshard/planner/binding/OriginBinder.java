package org.skyshard.planner.binding;

import java.util.List;
import java.util.stream.DoubleStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.logical.ValueRange;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.typing.AngleScale;
import org.skyshard.planner.typing.ValueOrigin;

/** Derives the columns, angle units and constant factors that a bound expression is computed from. */
final class OriginBinder {
    private static final AngleScale DEGREES_PER_RADIAN = AngleScale.fromConstant(Constant.of(180 / Math.PI));

    /** Admits 1/3.4 to 3.4 times the conversion of arcseconds. A wider range would admit {@code fwhm / snr} for bright stars. */
    private static final double MAXIMUM_EXPONENT_ERROR = 0.15;

    /** Many other quantities are near a smaller conversion, such as 60. */
    private static final double MINIMUM_INEXACT_CONVERSION = 1000;

    private final ExpressionBinder expressions;

    OriginBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    ValueOrigin deriveOrigin(SqlNode node) {
        if (node.isA(SqlKind.QUERY)) {
            return getOrigin(expressions.getScope().scalarSubqueries.get(node));
        }
        if (node instanceof SqlIdentifier identifier) {
            ValueOrigin aliased = expressions.mapAlias(identifier, this::deriveOrigin);
            return aliased != null ? aliased : getOrigin(expressions.findField(identifier));
        }
        ValueOrigin origin = node instanceof SqlCall call
                ? expressions.getScope().bindInOperands(call, () -> deriveCallOrigin(call))
                : ValueOrigin.NONE;
        Scalar constant = origin.scale().hasAngle() ? null : expressions.findConstant(node);
        if (constant == null || !Types.isNumeric(constant.type())) {
            return origin;
        }
        // One of the factors in (30 / 3600.0) is a conversion. An integer quotient is not the product of its factors.
        boolean keepsFactors = node.getKind() == SqlKind.TIMES
                || (node.getKind() == SqlKind.DIVIDE && !Types.isInteger(constant.type()));
        return keepsFactors ? origin : origin.withScale(AngleScale.fromConstant(constant));
    }

    /** As {@link #deriveOrigin}, and with the elements of an array constructor. */
    ValueOrigin deriveFieldOrigin(SqlNode node) {
        ValueOrigin origin = deriveOrigin(node);
        return ValueOperands.isArrayConstructor(node)
                ? origin.withElements(((SqlCall) node)
                        .getOperandList().stream()
                                .map(element -> new ValueOrigin.Element(
                                        deriveOrigin(element),
                                        new CoordinateBinder(expressions).deriveCoordinate(element),
                                        new UnitBinder(expressions).deriveUnit(element)))
                                .toList())
                : origin;
    }

    private ValueOrigin deriveCallOrigin(SqlCall call) {
        if (call.getKind() == SqlKind.TIMES || call.getKind() == SqlKind.DIVIDE) {
            ValueOrigin left = deriveOrigin(call.operand(0));
            ValueOrigin right = deriveOrigin(call.operand(1));
            int power = call.getKind() == SqlKind.TIMES ? 1 : -1;
            AngleScale leftScale = deriveFactor(call.operand(0), left.scale(), right.scale(), power);
            AngleScale rightScale = deriveFactor(call.operand(1), right.scale(), left.scale(), power);
            return call.getKind() == SqlKind.TIMES
                    ? left.mergeWith(right).withScale(leftScale.multiply(rightScale))
                    : left.withScale(leftScale.divide(rightScale));
        }
        ValueOrigin.Element element = ValueOperands.findFieldElement(expressions, call);
        if (element != null) {
            return element.origin();
        }
        String name = ExpressionBinder.getFunctionName(call);
        AngleScale scale = deriveNonlinearScale(name, call);
        if (scale != null) {
            return ValueOrigin.NONE.withScale(scale);
        }
        List<SqlNode> operands = ValueOperands.findOperands(expressions.getScope(), call);
        operands = operands.isEmpty() ? ValueOperands.findArithmeticOperands(call) : operands;
        ValueOrigin origin = operands.stream().map(this::deriveOrigin).reduce(ValueOrigin.NONE, ValueOrigin::mergeWith);
        if (operands.isEmpty() || name.equals("IN_UNIT")) {
            return origin.withScale(AngleScale.fromUnit(new UnitBinder(expressions).deriveUnit(call)));
        }
        return switch (name) {
            case "DEGREES" -> origin.withScale(origin.scale().multiply(DEGREES_PER_RADIAN));
            case "RADIANS" -> origin.withScale(origin.scale().divide(DEGREES_PER_RADIAN));
            default -> origin;
        };
    }

    /**
     * A value without a unit converts an angle as a constant does, if it is one conversion factor in all rows, or always near the one
     * that {@code otherScale} needs. {@code power} is -1 in a quotient, and 1 in a product.
     */
    private AngleScale deriveFactor(SqlNode node, AngleScale scale, AngleScale otherScale, int power) {
        if (!otherScale.hasAngle() || !scale.equals(AngleScale.NONE)) {
            return scale;
        }
        ValueRange range = expressions.getQueries().getFactorRanges().deriveRange(expressions, node);
        if (range.getWidth() == 0 && AngleScale.isConversionFactor(range.minimum())) {
            return AngleScale.fromConstant(Constant.of(range.minimum()));
        }
        double conversion = Math.pow(otherScale.unit().degrees(), power * otherScale.exponent());
        boolean converts = Math.max(conversion, 1 / conversion) >= MINIMUM_INEXACT_CONVERSION
                && DoubleStream.of(range.minimum(), range.maximum())
                        .allMatch(
                                bound -> Math.abs(Math.log(bound) / Math.log(conversion) - 1) < MAXIMUM_EXPONENT_ERROR);
        return converts ? AngleScale.fromConstant(Constant.of(conversion)) : scale;
    }

    /** Returns the scale of a power, or of a statistic that is no value of its operand; null for any other call. */
    private @Nullable AngleScale deriveNonlinearScale(String name, SqlCall call) {
        return switch (name) {
            case "SQRT" -> deriveScale(call, 0).raiseToPower(Constant.of(0.5));
            case "POWER", "POW" -> {
                Scalar power = expressions.findConstant(call.operand(1));
                yield power == null
                        ? deriveAntilogarithmScale(call.operand(1))
                        : deriveScale(call, 0).raiseToPower(power);
            }
            case "EXP" -> deriveAntilogarithmScale(call.operand(0));
            case "STDDEV", "STDDEV_POP", "STDDEV_SAMP", "MAD" -> deriveScale(call, 0);
            case "VARIANCE", "VAR_POP", "VAR_SAMP", "REGR_SYY" ->
                deriveScale(call, 0).raiseToPower(Constant.of(2.0));
            case "REGR_SXX" -> deriveScale(call, 1).raiseToPower(Constant.of(2.0));
            case "COVAR_POP", "COVAR_SAMP", "REGR_SXY" -> deriveScale(call, 0).multiply(deriveScale(call, 1));
            case "REGR_SLOPE" -> deriveScale(call, 0).divide(deriveScale(call, 1));
            default -> null;
        };
    }

    /** Returns the scale of x in a power whose {@code exponent} is LN(x) or an average of it, as in a geometric mean. */
    private AngleScale deriveAntilogarithmScale(SqlNode exponent) {
        if (!(exponent instanceof SqlCall call) || exponent.isA(SqlKind.QUERY)) {
            return AngleScale.NONE;
        }
        return expressions.getScope().bindInOperands(call, () -> switch (ExpressionBinder.getFunctionName(call)) {
            case "LN", "LOG", "LOG10", "LOG2" -> deriveScale(call, call.operandCount() - 1);
            default ->
                ValueOperands.findOperands(expressions.getScope(), call).stream()
                        .map(this::deriveAntilogarithmScale)
                        .reduce(AngleScale.NONE, AngleScale::mergeWith);
        });
    }

    private AngleScale deriveScale(SqlCall call, int operandIndex) {
        return deriveOrigin(call.operand(operandIndex)).scale();
    }

    private static ValueOrigin getOrigin(@Nullable Field field) {
        return field == null ? ValueOrigin.NONE : field.getOrigin();
    }
}
