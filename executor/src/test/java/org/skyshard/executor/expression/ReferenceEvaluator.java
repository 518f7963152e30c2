package org.skyshard.executor.expression;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.skyshard.executor.kernel.numeric.Logarithm;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.ValueType;

/** Evaluates one row at a time, from left to right. It throws ArithmeticException where SQL raises an error. */
public final class ReferenceEvaluator {
    private ReferenceEvaluator() {}

    public static boolean isTrue(Expression expression, List<Object> row) {
        return evaluate(expression, row) instanceof Boolean value && value;
    }

    public static Object evaluate(Expression expression, List<Object> row) {
        if (expression.hasColumn()) {
            return row.get(expression.getColumn());
        }
        if (expression.hasLiteral()) {
            return Literals.toObject(expression.getLiteral(), PlanTypes.toDataType(expression.getType()));
        }
        Function function = expression.getCall().getFunction();
        List<Expression> arguments = expression.getCall().getArgumentsList();
        if (function == Function.CASE) {
            int index = 0;
            while (index + 1 < arguments.size() && !isTrue(arguments.get(index), row)) {
                index += 2;
            }
            return evaluate(arguments.get(Math.min(index + 1, arguments.size() - 1)), row);
        }
        List<Object> values = new ArrayList<>();
        for (Expression argument : arguments) {
            Object value = evaluate(argument, row);
            if (function == Function.COALESCE && value != null
                    || function == Function.AND && Objects.equals(value, false)
                    || function == Function.OR && Objects.equals(value, true)) {
                return value;
            }
            values.add(value);
        }
        Object result = applyFunction(function, values, expression.getType());
        return result instanceof Double number && number.isNaN() ? null : result;
    }

    @SuppressWarnings("unchecked")
    public static int compareValues(Object left, Object right) {
        if (left instanceof Double || left instanceof Float) {
            return Double.compare(((Number) left).doubleValue() + 0.0, ((Number) right).doubleValue() + 0.0);
        }
        return ((Comparable<Object>) left).compareTo(right);
    }

    private static Object applyFunction(Function function, List<Object> values, ValueType type) {
        Object left = values.getFirst();
        Object right = values.getLast();
        List<Object> present = values.stream().filter(Objects::nonNull).toList();
        boolean hasNull = present.size() < values.size();
        return switch (function) {
            case IS_NULL -> left == null;
            case IS_NOT_NULL -> left != null;
            case IS_NOT_DISTINCT_FROM -> hasNull ? present.isEmpty() : compareValues(left, right) == 0;
            case GREATEST ->
                present.stream().max(ReferenceEvaluator::compareValues).orElse(null);
            case LEAST ->
                present.stream().min(ReferenceEvaluator::compareValues).orElse(null);
            case IN -> {
                if (left != null && present.stream().skip(1).anyMatch(value -> compareValues(left, value) == 0)) {
                    yield true;
                }
                yield hasNull ? null : false;
            }
            default -> hasNull ? null : applyStrict(function, left, right, type);
        };
    }

    private static Object applyStrict(Function function, Object left, Object right, ValueType type) {
        return switch (function) {
            case AND, OR -> left;
            case NOT -> !(Boolean) left;
            case EQUAL -> compareValues(left, right) == 0;
            case NOT_EQUAL -> compareValues(left, right) != 0;
            case LESS -> compareValues(left, right) < 0;
            case LESS_OR_EQUAL -> compareValues(left, right) <= 0;
            case GREATER -> compareValues(left, right) > 0;
            case GREATER_OR_EQUAL -> compareValues(left, right) >= 0;
            case CAST -> convertValue(left, type);
            case CONCAT -> left + (String) right;
            case UPPER -> ((String) left).toUpperCase(Locale.ROOT);
            case CHAR_LENGTH -> (long) ((String) left).length();
            case LIKE ->
                ((String) left).matches(((String) right).replace("%", ".*").replace('_', '.'));
            default ->
                left instanceof Double number
                        ? applyFloating(function, number, (Double) right)
                        : convertValue(applyInteger(function, toInteger(left), toInteger(right)), type);
        };
    }

    private static Object applyFloating(Function function, double left, double right) {
        return switch (function) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            case DIVIDE -> right == 0 ? Double.NaN : left / right;
            case MOD -> left % right;
            case NEGATE -> -left;
            case ABS -> Math.abs(left);
            case FLOOR -> Math.floor(left);
            case CEILING -> Math.ceil(left);
            case SQRT -> Math.sqrt(left);
            case LOG10 -> Logarithm.DECIMAL.compute(left);
            case LN -> Logarithm.NATURAL.compute(left);
            case ATAN -> StrictMath.atan(left);
            default -> throw new AssertionError(function);
        };
    }

    private static BigInteger applyInteger(Function function, BigInteger left, BigInteger right) {
        return switch (function) {
            case ADD -> left.add(right);
            case SUBTRACT -> left.subtract(right);
            case MULTIPLY -> left.multiply(right);
            case DIVIDE -> right.signum() == 0 ? null : left.divide(right);
            case MOD -> right.signum() == 0 ? null : left.remainder(right);
            case NEGATE -> left.negate();
            case ABS -> left.abs();
            case BIT_AND -> left.and(right);
            case BIT_OR -> left.or(right);
            case BIT_XOR -> left.xor(right);
            default -> throw new AssertionError(function);
        };
    }

    private static Object convertValue(Object value, ValueType type) {
        if (value == null) {
            return null;
        }
        return switch (type) {
            case VARCHAR -> value.toString();
            case DOUBLE -> ((Number) value).doubleValue();
            case REAL -> {
                float result = ((Number) value).floatValue();
                requireValid(Float.isFinite(result) || Double.isInfinite(((Number) value).doubleValue()));
                yield result;
            }
            case INTEGER -> toInteger(value).intValueExact();
            case BIGINT -> toInteger(value).longValueExact();
            case DECIMAL -> {
                requireValid(toInteger(value).abs().toString().length() <= 38);
                yield toInteger(value);
            }
            default -> throw new AssertionError(type);
        };
    }

    private static BigInteger toInteger(Object value) {
        if (value instanceof Double || value instanceof Float) {
            double number = ((Number) value).doubleValue();
            requireValid(Double.isFinite(number));
            return new BigDecimal(number).setScale(0, RoundingMode.HALF_EVEN).toBigInteger();
        }
        requireValid(value.toString().matches("-?[0-9]+"));
        return new BigInteger(value.toString());
    }

    private static void requireValid(boolean isValid) {
        if (!isValid) {
            throw new ArithmeticException();
        }
    }
}
