package org.skyshard.planner.binding;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUtil;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DecimalText;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ExactDoubles;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.typing.DecimalScale;
import org.skyshard.planner.typing.InvalidCallException;
import org.skyshard.planner.typing.Literals;

/** Derives the {@link DecimalScale} of expressions, and makes the operations on casts to NUMERIC and DECIMAL(p, s) exact or fail. */
final class DecimalBinder {
    /** The functions of {@link ValueOperands#findOperands} whose result need not be a value of an operand. */
    private static final Pattern AVERAGE = Pattern.compile("(.*_)?AVG|MEDIAN|.*_CONT|REGR_.*");

    private static final Set<String> SUMS = Set.of("SUM", "ARRAY_SUM");
    private static final Set<String> SCALE_PRESERVING =
            Set.of("ABS", "ROUND", "TRUNCATE", "TRUNC", "FLOOR", "CEIL", "CEILING");
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?(\\d{1,400}\\.?\\d{0,400}|\\.\\d{1,400})([eE][-+]?\\d{1,3})?");

    private final ExpressionBinder expressions;

    DecimalBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    /** Returns {@code value}, which is {@code call} in integer or floating-point arithmetic, with the result of decimal arithmetic. */
    Scalar correctValue(SqlCall call, Scalar value) {
        if (call.getKind() == SqlKind.CAST && isDecimalCast(call)) {
            expressions.getQueries().recordDecimalCast();
            return correctCast(call, value);
        }
        if (!expressions.getQueries().hasDecimalCast()) {
            return value;
        }
        if (value.type() == ValueType.DOUBLE && SUMS.contains(getInnerFunctionName(call))) {
            DecimalScale scale = deriveCallScale(call);
            return scale.isExact() ? roundResult(value, List.of(value), scale) : value;
        }
        if (!(value instanceof Call operation) || operation.arguments().size() != 2 || call.operandCount() == 0) {
            return value;
        }
        if (call.getKind() == SqlKind.DIVIDE || isRemainder(call)) {
            DecimalScale scale = mergeScales(call.getOperandList());
            if (!scale.isExact()) {
                return value;
            }
            return value.type() == ValueType.DECIMAL && !isRemainder(call)
                    ? Scalars.apply(
                            Function.DIVIDE, convertOperand(call, operation, 0), convertOperand(call, operation, 1))
                    : ExactDoubles.correctDivision(operation, scale.digitCount());
        }
        if (value.type() != ValueType.DOUBLE) {
            return value;
        }
        if (call.getKind() == SqlKind.TIMES || isSum(call)) {
            DecimalScale scale = deriveCallScale(call);
            return scale.isExact() ? roundResult(value, listCheckedValues(call, operation, scale), scale) : value;
        }
        boolean isRounding = SCALE_PRESERVING.contains(ExpressionBinder.getFunctionName(call));
        DecimalScale scale = isRounding ? deriveScale(call.operand(0)) : DecimalScale.APPROXIMATE;
        return scale.isExact() ? ExactDoubles.correctRounding(operation, scale.digitCount()) : value;
    }

    /** Returns an integer operand of a division as a DOUBLE. A NUMERIC may be an ID, whose digits matter, unless it is a sum. */
    private Scalar convertOperand(SqlCall call, Call division, int index) {
        Scalar integer = division.getArgument(index);
        Scalar number = Scalars.cast(integer, ValueType.DOUBLE);
        boolean isAggregated =
                call.operand(index) instanceof SqlCall operand && SUMS.contains(getInnerFunctionName(operand));
        return isAggregated || !deriveScale(call.operand(index)).isDeclared()
                ? number
                : ExactDoubles.addCheck(integer, number);
    }

    private Scalar correctCast(SqlCall cast, Scalar value) {
        if (value.type() != ValueType.DOUBLE) {
            return value;
        }
        BigDecimal literal = findNumber(cast.operand(0));
        int digitCount = findDeclaredDigitCount(cast);
        if (literal != null) {
            BigDecimal number = digitCount > 0 && digitCount < literal.scale()
                    ? literal.setScale(digitCount, RoundingMode.HALF_UP)
                    : literal;
            // A large integer has a check of its own, which a division omits.
            if (number.stripTrailingZeros().scale() > 0) {
                if (BigDecimal.valueOf(number.doubleValue()).compareTo(number) != 0) {
                    throw new InvalidCallException(ExactDoubles.DIGIT_LIMIT_MESSAGE);
                }
                return Constant.of(number.doubleValue());
            }
        }
        if (digitCount <= 0 || !(value instanceof Call rounding)) {
            return value;
        }
        int sourceDigitCount =
                literal != null ? literal.scale() : deriveScale(cast.operand(0)).digitCount();
        return sourceDigitCount > digitCount ? ExactDoubles.correctRounding(rounding, sourceDigitCount) : value;
    }

    private static Scalar roundResult(Scalar value, List<Scalar> checkedValues, DecimalScale scale) {
        return ExactDoubles.roundResult(value, scale.digitCount(), scale.hasLiteral() ? List.of() : checkedValues);
    }

    /** Omits a term that is a sum with its own check, since each further term would otherwise double the size of the expression. */
    private List<Scalar> listCheckedValues(SqlCall call, Call operation, DecimalScale scale) {
        return call.getKind() == SqlKind.TIMES
                ? List.of(operation)
                : IntStream.range(0, 2)
                        .filter(index -> !isSum(call.operand(index))
                                || !deriveScale(call.operand(index)).equals(scale))
                        .mapToObj(operation::getArgument)
                        .toList();
    }

    /** Returns the scale of a field whose value is the bound {@code node}. A literal with a point is a DOUBLE there. */
    DecimalScale deriveFieldScale(SqlNode node) {
        DecimalScale scale = expressions.getQueries().hasDecimalCast() ? deriveScale(node) : DecimalScale.APPROXIMATE;
        return scale.isDeclared() ? scale : DecimalScale.APPROXIMATE;
    }

    private DecimalScale deriveScale(SqlNode node) {
        Scope scope = expressions.getScope();
        if (node.isA(SqlKind.QUERY)) {
            return getFieldScale(scope.scalarSubqueries.get(node));
        }
        return switch (node) {
            case SqlIdentifier identifier -> {
                DecimalScale aliased = expressions.mapAlias(identifier, this::deriveScale);
                yield aliased != null ? aliased : getFieldScale(expressions.findField(identifier));
            }
            case SqlNumericLiteral number when number.isExact() -> DecimalScale.INTEGER;
            case SqlLiteral literal -> {
                BigDecimal number = findNumber(literal);
                yield SqlUtil.isNullLiteral(literal, false)
                        ? DecimalScale.INTEGER
                        : number == null ? DecimalScale.APPROXIMATE : DecimalScale.fromLiteral(number);
            }
            case SqlCall call -> {
                Scalar value = scope.boundCalls.get(call);
                yield value == null
                        ? deriveCallScale(call)
                        : deriveCallScale(call).restrictTo(value.type());
            }
            default -> DecimalScale.APPROXIMATE;
        };
    }

    private DecimalScale deriveCallScale(SqlCall call) {
        return expressions.getScope().bindInOperands(call, () -> {
            List<SqlNode> operands = call.getOperandList();
            String name = getInnerFunctionName(call);
            if (AVERAGE.matcher(name).matches()) {
                return DecimalScale.APPROXIMATE;
            }
            List<SqlNode> alternatives = ValueOperands.findOperands(expressions.getScope(), call);
            if (!alternatives.isEmpty()) {
                return mergeScales(alternatives);
            }
            return switch (call.getKind()) {
                case CAST -> deriveCastScale(call);
                case TIMES -> deriveScale(operands.get(0)).multiplyBy(deriveScale(operands.get(1)));
                case PLUS, MINUS, PLUS_PREFIX, MINUS_PREFIX, FLOOR, CEIL -> mergeScales(operands);
                default ->
                    isRemainder(call)
                            ? mergeScales(operands)
                            : SUMS.contains(name) || SCALE_PRESERVING.contains(name)
                                    ? deriveScale(operands.getFirst())
                                    : DecimalScale.APPROXIMATE;
            };
        });
    }

    private DecimalScale deriveCastScale(SqlCall cast) {
        if (!isDecimalCast(cast)) {
            return DecimalScale.APPROXIMATE;
        }
        int declaredCount = findDeclaredDigitCount(cast);
        int sourceCount = deriveScale(cast.operand(0)).digitCount();
        if (sourceCount < 0) {
            return DecimalScale.createDeclared(declaredCount > 0 ? declaredCount : -1);
        }
        return DecimalScale.createDeclared(declaredCount > 0 ? Math.min(declaredCount, sourceCount) : sourceCount);
    }

    private DecimalScale mergeScales(List<SqlNode> nodes) {
        return nodes.stream().map(this::deriveScale).reduce(DecimalScale.INTEGER, DecimalScale::mergeWith);
    }

    private boolean isDecimalCast(SqlCall cast) {
        return Literals.isNumericType(cast.operand(1)) || findDeclaredDigitCount(cast) > 0;
    }

    private int findDeclaredDigitCount(SqlCall cast) {
        return Literals.getScale(expressions.getQueries().getText(), cast.operand(1));
    }

    /** Returns all digits of a numeric literal, or of a string literal that is a number. */
    private @Nullable BigDecimal findNumber(SqlNode node) {
        if (node instanceof SqlNumericLiteral number) {
            return expressions.getQueries().getText().getNumber(number);
        }
        return node instanceof SqlCharStringLiteral
                        && expressions.bind(node) instanceof Constant(var _, String text)
                        && NUMBER.matcher(text.strip()).matches()
                ? DecimalText.parseDecimal(text.strip())
                : null;
    }

    /** Returns the name of the function of {@code call}, also if that is within OVER, FILTER or WITHIN GROUP. */
    private static String getInnerFunctionName(SqlCall call) {
        return switch (call.getKind()) {
            case OVER, FILTER, WITHIN_GROUP, IGNORE_NULLS, RESPECT_NULLS ->
                call.operand(0) instanceof SqlCall inner ? getInnerFunctionName(inner) : "";
            default -> ExpressionBinder.getFunctionName(call);
        };
    }

    private static boolean isSum(SqlNode node) {
        return node.getKind() == SqlKind.PLUS || node.getKind() == SqlKind.MINUS;
    }

    private static boolean isRemainder(SqlCall call) {
        return call.getKind() == SqlKind.MOD
                || ExpressionBinder.getFunctionName(call).equals("MOD");
    }

    private static DecimalScale getFieldScale(@Nullable Field field) {
        return field == null ? DecimalScale.APPROXIMATE : field.getDecimalScale();
    }
}
