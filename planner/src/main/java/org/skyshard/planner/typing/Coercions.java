package org.skyshard.planner.typing;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DecimalText;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ParameterTrace;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;

/** Checks operand types and inserts the implicit conversions. Failures throw {@link InvalidCallException}. */
public final class Coercions {
    private Coercions() {}

    public static void checkArgumentCount(String name, int count, int minimum, int maximum) {
        if (count < minimum || count > maximum) {
            String expected = minimum == maximum
                    ? String.valueOf(minimum)
                    : maximum == Integer.MAX_VALUE ? "at least " + minimum : minimum + " to " + maximum;
            throw new InvalidCallException(name + " takes " + expected + " argument(s), not " + count);
        }
    }

    /** Returns the numeric value unchanged, with a NULL literal typed as INTEGER. */
    public static Scalar requireNumber(String name, Scalar value) {
        if (value.type() == Types.NULL) {
            return Constant.createNull(ValueType.INTEGER);
        }
        if (!Types.isNumeric(value.type())) {
            throw createTypeError(name, "a number", value);
        }
        return value;
    }

    /** Refuses an array, which has no order and cannot be an element. */
    public static Scalar requireScalar(String name, Scalar value) {
        if (Types.isArray(value.type())) {
            throw createTypeError(name, "a scalar value", value);
        }
        return value;
    }

    /** Returns a value whose bytes are equal for equal arrays, in which -0.0 equals 0.0. The executor does that itself for scalars. */
    public static Scalar toKey(Scalar value) {
        return value.type() == ValueType.REAL_ARRAY || value.type() == ValueType.DOUBLE_ARRAY
                ? Scalars.apply(Function.ARRAY_NORMALIZE, value)
                : value;
    }

    /** Refuses an array unless {@code comparison} is a test of equality. */
    public static void checkComparable(Function comparison, Scalar value) {
        if (comparison != Function.EQUAL
                && comparison != Function.NOT_EQUAL
                && comparison != Function.IS_NOT_DISTINCT_FROM) {
            var _ = requireScalar("a comparison of order", value);
        }
    }

    public static Scalar toDouble(String name, Scalar value) {
        return Scalars.cast(requireNumber(name, value), ValueType.DOUBLE);
    }

    public static Scalar toBigint(String name, Scalar value) {
        if (value.type() != Types.NULL && !Types.isInteger(value.type())) {
            throw createTypeError(name, "an integer", value);
        }
        return Scalars.cast(value, ValueType.BIGINT);
    }

    public static Scalar requireType(String name, Scalar value, ValueType type) {
        if (value.type() != Types.NULL && value.type() != type) {
            throw createTypeError(name, "a " + type, value);
        }
        return Scalars.cast(value, type);
    }

    /** Accepts a BOOLEAN, or a bare CONTAINS or INTERSECTS, whose 1 or 0 is a converted BOOLEAN. */
    public static Scalar toCondition(String name, Scalar value) {
        Call cast = Scalars.matchCall(value, Function.CAST);
        boolean isFlag = cast != null
                && cast.type() == ValueType.INTEGER
                && cast.getArgument(0).type() == ValueType.BOOLEAN;
        return cast != null && isFlag ? cast.getArgument(0) : requireType(name, value, ValueType.BOOLEAN);
    }

    /** Converts numbers to the type in which arithmetic on all of them is done. */
    public static List<Scalar> toArithmetic(String name, List<Scalar> operands) {
        List<Scalar> numbers = unify(
                name, operands.stream().map(value -> requireNumber(name, value)).toList());
        ValueType type = Types.getArithmeticType(numbers.getFirst().type());
        return operands.stream().map(value -> Scalars.cast(value, type)).toList();
    }

    /** Converts the values to one type. A string literal takes the type of the other values. */
    public static List<Scalar> unify(String name, List<Scalar> values) {
        return unify(name, values, false);
    }

    /** As {@link #unify}, but a BOOLEAN also compares with an integer, as 1 or 0. The result type is never NULL. */
    public static List<Scalar> unifyForComparison(String name, List<Scalar> values) {
        List<Scalar> converted = unify(name, values, true);
        if (Types.isFloatingPoint(converted.getFirst().type())
                && values.stream().anyMatch(Coercions::isNanLiteral)) {
            throw new InvalidCallException(
                    "NaN is NULL, so " + name + " with it is never true; use IS NULL or IS NOT NULL");
        }
        return converted;
    }

    /** Returns true for the text NaN, with or without casts. */
    public static boolean isNanLiteral(Scalar value) {
        Call cast = Scalars.matchCall(value, Function.CAST);
        return cast != null
                ? isNanLiteral(cast.getArgument(0))
                : value.type() == ValueType.VARCHAR
                        && value instanceof Constant
                        && ParameterTrace.evaluateGuarded(
                                value,
                                constant -> constant instanceof Constant(var _, String text)
                                        && text.strip().equalsIgnoreCase("NaN"),
                                Boolean::equals);
    }

    /** As {@link #compare}, for the operations in which a NaN literal means NULL. */
    public static Scalar compareNullable(Function comparison, Scalar left, Scalar right) {
        return new Call(comparison, ValueType.BOOLEAN, unify("a comparison", List.of(left, right), true));
    }

    public static Scalar compare(Function comparison, Scalar left, Scalar right) {
        checkComparable(comparison, left);
        checkComparable(comparison, right);
        if ((comparison == Function.EQUAL || comparison == Function.NOT_EQUAL)
                && isNanLiteral(left) != isNanLiteral(right)) {
            Scalar operand = unify("a comparison", List.of(left, right), true).get(isNanLiteral(left) ? 1 : 0);
            if (Types.isFloatingPoint(operand.type())) {
                // No number equals NaN, just as none is less than -Infinity. The result is NULL for NULL.
                return compare(
                        comparison == Function.EQUAL ? Function.LESS : Function.GREATER_OR_EQUAL,
                        operand,
                        Constant.of(Double.NEGATIVE_INFINITY));
            }
        }
        return comparison == Function.IS_NOT_DISTINCT_FROM
                ? compareNullable(comparison, left, right)
                : new Call(comparison, ValueType.BOOLEAN, unifyForComparison("a comparison", List.of(left, right)));
    }

    /** Compares two rows: all pairs for equality, and lexicographically otherwise. */
    public static Scalar compareRows(Function comparison, List<Scalar> left, List<Scalar> right) {
        if (left.size() != right.size()) {
            throw new InvalidCallException("cannot compare " + left.size() + " value(s) with " + right.size());
        }
        Scalar result = compare(comparison, left.getLast(), right.getLast());
        for (int index = left.size() - 2; index >= 0; index--) {
            Scalar first = left.get(index);
            Scalar second = right.get(index);
            result = switch (comparison) {
                case EQUAL, IS_NOT_DISTINCT_FROM -> Scalars.conjoin(compare(comparison, first, second), result);
                case NOT_EQUAL -> Scalars.disjoin(compare(comparison, first, second), result);
                default -> {
                    boolean less = comparison == Function.LESS || comparison == Function.LESS_OR_EQUAL;
                    yield Scalars.disjoin(
                            compare(less ? Function.LESS : Function.GREATER, first, second),
                            Scalars.conjoin(compare(Function.EQUAL, first, second), result));
                }
            };
        }
        return result;
    }

    /** Converts a value that INSERT stores in a column of {@code type}. As in CAST, a number is rounded, and fails if it is out of range. */
    public static Scalar convertForStorage(Scalar value, ValueType type) {
        boolean hasArrays = Types.isArray(value.type()) && Types.isArray(type);
        ValueType source = hasArrays ? Types.getElementType(value.type()) : value.type();
        ValueType target = hasArrays ? Types.getElementType(type) : type;
        if (source != target
                && source != Types.NULL
                && !(Types.isNumeric(source) && Types.isNumeric(target))
                && !(source == ValueType.VARCHAR && target == ValueType.TIMESTAMP)) {
            throw new InvalidCallException(
                    "cannot store " + Types.getName(value.type()) + " as " + Types.getName(type) + " without a CAST");
        }
        return Scalars.cast(value, type);
    }

    static Scalar castExplicitly(Scalar value, ValueType type) {
        if (isUntypedArray(value) && Types.isArray(type)) {
            return convertImplicitly(value, type);
        }
        ValueType source = value.type();
        if (!canCast(source, type)) {
            throw new InvalidCallException("cannot cast " + Types.getName(source) + " to " + Types.getName(type));
        }
        return Scalars.cast(value, type);
    }

    private static boolean canCast(ValueType source, ValueType target) {
        if (source == Types.NULL || source == ValueType.VARCHAR || target == ValueType.VARCHAR) {
            return true;
        }
        if (Types.isArray(source) && Types.isArray(target)) {
            return canCast(Types.getElementType(source), Types.getElementType(target));
        }
        return !Types.isArray(source)
                && !Types.isArray(target)
                && (source == ValueType.TIMESTAMP) == (target == ValueType.TIMESTAMP);
    }

    private static List<Scalar> unify(String name, List<Scalar> values, boolean forComparison) {
        ValueType type = Types.NULL;
        boolean hasStringLiteral = false;
        boolean hasTypedArray =
                values.stream().anyMatch(value -> Types.isArray(value.type()) && !isUntypedArray(value));
        for (Scalar value : values) {
            if (hasTypedArray && isUntypedArray(value)) {
                continue;
            }
            if (findStringLiteral(value) != null) {
                hasStringLiteral = true;
                continue;
            }
            ValueType common = Types.findCommonType(type, value.type());
            if (common == null && forComparison) {
                common = Types.findCommonType(toInteger(type), toInteger(value.type()));
            }
            if (common == null) {
                throw new InvalidCallException(
                        name + " cannot combine " + Types.getName(type) + " and " + Types.getName(value.type()));
            }
            type = common;
        }
        if (type == Types.NULL && (hasStringLiteral || forComparison)) {
            type = ValueType.VARCHAR;
        }
        List<Scalar> converted = new ArrayList<>();
        for (Scalar value : values) {
            Scalar operand = convertImplicitly(value, type);
            converted.add(forComparison ? toKey(operand) : operand);
        }
        return converted;
    }

    /** Returns the string literal that {@code value} equals wherever it is not NULL; null if there is none. */
    static @Nullable Constant findStringLiteral(Scalar value) {
        Scalar source = value instanceof Column column ? column.findLiteral() : value;
        return source instanceof Constant literal && literal.type() == ValueType.VARCHAR ? literal : null;
    }

    /** Returns true for {@code ARRAY[]} and a constructor of only NULLs, which convert to every array type. */
    private static boolean isUntypedArray(Scalar value) {
        return value.type() == ValueType.INTEGER_ARRAY
                && ((value instanceof Constant(var _, ByteBuffer elements) && !elements.hasRemaining())
                        || (value instanceof Call call
                                && call.function() == Function.ARRAY_CONSTRUCT
                                && call.arguments().stream().allMatch(Constant.createNull(ValueType.INTEGER)::equals)));
    }

    static Scalar convertImplicitly(Scalar value, ValueType type) {
        if (isUntypedArray(value) && type != value.type()) {
            return Simplifier.simplify(Scalars.cast(Scalars.cast(value, ValueType.VARCHAR), type));
        }
        Constant literal = findStringLiteral(value);
        // The conversion also validates the literal of a nullable copy.
        Scalar converted = literal == null ? null : convertLiteral(literal, type);
        return converted != null && value instanceof Constant ? converted : Scalars.cast(value, type);
    }

    public static Scalar convertLiteral(Constant text, ValueType type) {
        Scalar converted = Simplifier.simplify(Scalars.cast(text, type));
        // CAST rounds a fraction, which would make the literal equal to a different number.
        if (!(converted instanceof Constant constant) || (Types.isInteger(type) && hasFraction(text, constant))) {
            throw new InvalidCallException("'" + text.value() + "' is not a valid " + Types.getName(type));
        }
        return converted;
    }

    private static boolean hasFraction(Constant text, Constant integer) {
        return text.value() instanceof String digits
                && DecimalText.parseDecimal(digits.strip()).compareTo(new BigDecimal(String.valueOf(integer.value())))
                        != 0;
    }

    private static ValueType toInteger(ValueType type) {
        return type == ValueType.BOOLEAN ? ValueType.INTEGER : type;
    }

    private static InvalidCallException createTypeError(String name, String expected, Scalar value) {
        return new InvalidCallException(name + " needs " + expected + ", not " + Types.getName(value.type()));
    }
}
