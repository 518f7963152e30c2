package org.skyshard.planner.typing;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCollectionTypeNameSpec;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ExactDoubles;
import org.skyshard.planner.scalar.ParameterTrace;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.QueryText;
import org.skyshard.planner.syntax.SqlErrors;

/** Binds literals, type names and the expressions that must be constant. */
public final class Literals {
    private static final int DECIMAL_PRECISION = 38;

    private static final int TIMESTAMP_DIGIT_COUNT = 6;

    private Literals() {}

    public static Scalar bindLiteral(QueryText text, SqlLiteral literal) {
        if (literal instanceof SqlNumericLiteral number) {
            return ParameterTrace.bindNumber(text, number, value -> bindNumber(value, number.isExact()));
        }
        if (literal instanceof SqlUnknownLiteral timestamp) {
            Scalar value = Coercions.convertLiteral(Constant.of(timestamp.getValue()), ValueType.TIMESTAMP);
            return timestamp.tag.equals("DATE")
                    ? Simplifier.simplify(TimestampFunctions.truncateTimestamp(CalendarUnit.DAY, value))
                    : value;
        }
        return switch (literal.getTypeName()) {
            case NULL -> Constant.createNull(Types.NULL);
            case BOOLEAN -> literal.getValue() == null ? Constant.UNKNOWN : Constant.of(literal.booleanValue());
            case CHAR -> ParameterTrace.bindString(text, literal);
            default ->
                throw new InvalidCallException("literals of type " + literal.getTypeName() + " are not supported");
        };
    }

    public static Scalar bindCast(QueryText text, Scalar value, SqlNode typeNode) {
        if (typeNode instanceof SqlDataTypeSpec type
                && type.getTypeNameSpec() instanceof SqlCollectionTypeNameSpec array) {
            Scalar element = bindCast(
                    text,
                    Constant.createNull(Types.NULL),
                    new SqlDataTypeSpec(array.getElementTypeName(), type.getParserPosition()));
            if (!(element instanceof Constant) || Types.isArray(element.type())) {
                throw new InvalidCallException(
                        "an array's element type is scalar, and neither DATE nor one with a precision or scale");
            }
            return Coercions.castExplicitly(value, Types.getArrayType(element.type()));
        }
        String name =
                typeNode instanceof SqlDataTypeSpec type ? type.getTypeName().toString() : "INTERVAL";
        int scale = getScale(text, typeNode);
        if (scale > 0) {
            boolean canRound = value.type() == ValueType.BIGINT
                    || value.type() == ValueType.DECIMAL
                    || value.type() == ValueType.VARCHAR;
            Scalar number = canRound ? castToExactDouble(value) : Coercions.castExplicitly(value, ValueType.DOUBLE);
            return value.type() == ValueType.VARCHAR && !(value instanceof Constant)
                    ? ExactDoubles.roundText(number, scale)
                    : Scalars.apply(Function.ROUND, number, Constant.of((long) scale));
        }
        if (name.equalsIgnoreCase("DATE")) {
            return TimestampFunctions.truncateTimestamp(
                    CalendarUnit.DAY, Coercions.castExplicitly(value, ValueType.TIMESTAMP));
        }
        if (name.equalsIgnoreCase("TIMESTAMP")
                && typeNode instanceof SqlDataTypeSpec type
                && type.getTypeNameSpec() instanceof SqlBasicTypeNameSpec basic
                && basic.getPrecision() > 0
                && text.getNumber(basic.getPrecision()).compareTo(BigDecimal.valueOf(TIMESTAMP_DIGIT_COUNT)) < 0) {
            int omittedDigitCount =
                    TIMESTAMP_DIGIT_COUNT - text.getNumber(basic.getPrecision()).intValue();
            return TimestampFunctions.roundTimestamp(
                    Math.powExact(10L, omittedDigitCount), Coercions.castExplicitly(value, ValueType.TIMESTAMP));
        }
        if (isNumericType(typeNode)) {
            boolean isInteger = Types.isInteger(value.type())
                    || (value instanceof Constant(var _, String digits)
                            && digits.strip().matches("[-+]?\\d{1,38}"));
            return isInteger ? Coercions.castExplicitly(value, ValueType.DECIMAL) : castToExactDouble(value);
        }
        ValueType type = switch (name.toUpperCase(Locale.ROOT)) {
            case "BOOLEAN", "BOOL" -> ValueType.BOOLEAN;
            case "SMALLINT", "INT2" -> ValueType.SMALLINT;
            case "INTEGER", "INT4" -> ValueType.INTEGER;
            case "BIGINT", "INT8", "LONG" -> ValueType.BIGINT;
            case "REAL", "FLOAT4" -> ValueType.REAL;
            case "DOUBLE", "FLOAT", "FLOAT8" -> ValueType.DOUBLE;
            case "DECIMAL", "HUGEINT" -> ValueType.DECIMAL;
            case "CHAR", "VARCHAR", "TEXT", "STRING" -> ValueType.VARCHAR;
            case "TIMESTAMP" -> ValueType.TIMESTAMP;
            default ->
                throw new InvalidCallException("unknown type " + name + "; the types are BOOLEAN, SMALLINT, INTEGER,"
                        + " BIGINT, REAL, DOUBLE, DECIMAL, VARCHAR and TIMESTAMP");
        };
        return Coercions.castExplicitly(value, type);
    }

    /** Returns true for NUMERIC without a precision. */
    public static boolean isNumericType(SqlNode typeNode) {
        return typeNode instanceof SqlDataTypeSpec type
                && type.getTypeName().toString().equalsIgnoreCase("NUMERIC");
    }

    /** Returns s of DECIMAL(p, s), and 0 for any other type. */
    public static int getScale(QueryText text, SqlNode typeNode) {
        return typeNode instanceof SqlDataTypeSpec type
                        && type.getTypeNameSpec() instanceof SqlBasicTypeNameSpec basic
                        && basic.getScale() > 0
                ? text.getNumber(basic.getScale())
                        .min(BigDecimal.valueOf(Short.MAX_VALUE))
                        .intValue()
                : 0;
    }

    /** Returns a cast that fails for an integer or text of 2^53 or more whose digits it would change. */
    private static Scalar castToExactDouble(Scalar value) {
        Scalar number = Coercions.castExplicitly(value, ValueType.DOUBLE);
        return Types.isFloatingPoint(value.type()) || Coercions.isNanLiteral(value)
                ? number
                : ExactDoubles.addCheck(value, number);
    }

    public static long requireInteger(String name, Scalar value) {
        if (!(Simplifier.simplify(Coercions.toBigint(name, value)) instanceof Constant(var _, Long integer))) {
            throw new InvalidCallException(name + " must be a constant integer");
        }
        return integer;
    }

    public static String requireText(String name, Scalar value) {
        if (!(Simplifier.simplify(value) instanceof Constant(var _, String text))) {
            throw new InvalidCallException(name + " must be a constant string");
        }
        return text;
    }

    /** Returns the value of TOP, LIMIT or OFFSET. */
    public static long bindRowCount(QueryText text, @Nullable SqlNode node, long defaultCount) {
        if (node == null) {
            return defaultCount;
        }
        if (!(node instanceof SqlNumericLiteral number && number.isExact())) {
            throw SqlErrors.create(node, "a row count must be a non-negative integer");
        }
        return text.getNumber(number).min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue();
    }

    private static Constant bindNumber(BigDecimal number, boolean isInteger) {
        if (!isInteger || number.precision() > DECIMAL_PRECISION) {
            if (Double.isInfinite(number.doubleValue())) {
                throw new InvalidCallException("the number " + number + " is outside the range of DOUBLE");
            }
            return Constant.of(number.doubleValue());
        }
        BigInteger integer = number.toBigIntegerExact();
        if (integer.bitLength() >= Long.SIZE) {
            return new Constant(ValueType.DECIMAL, integer);
        }
        return new Constant(
                integer.bitLength() < Integer.SIZE ? ValueType.INTEGER : ValueType.BIGINT, integer.longValue());
    }
}
