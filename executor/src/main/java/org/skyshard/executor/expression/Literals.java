package org.skyshard.executor.expression;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.plan.Literal;

/** Converts between the plan's literals and the values of {@code Vectors.getValue}. */
public final class Literals {
    private Literals() {}

    public static @Nullable Object toObject(Literal literal, DataType type) {
        return switch (literal.getValueCase()) {
            case VALUE_NOT_SET -> null;
            case ARRAY_VALUE -> ByteBuffer.wrap(literal.getArrayValue().toByteArray());
            case BOOLEAN_VALUE -> literal.getBooleanValue();
            case DOUBLE_VALUE -> convertNumber(literal.getDoubleValue(), type);
            case LONG_VALUE -> convertNumber(literal.getLongValue(), type);
            case STRING_VALUE ->
                type == DataType.DECIMAL ? new BigInteger(literal.getStringValue()) : literal.getStringValue();
        };
    }

    public static Literal toLiteral(@Nullable Object value) {
        Literal.Builder literal = Literal.newBuilder();
        switch (value) {
            case null -> {}
            case ByteBuffer array -> literal.setArrayValue(ByteString.copyFrom(array.duplicate()));
            case Boolean truth -> literal.setBooleanValue(truth);
            case Float _, Double _ -> literal.setDoubleValue(((Number) value).doubleValue());
            case Integer _, Long _ -> literal.setLongValue(((Number) value).longValue());
            default -> literal.setStringValue(value.toString());
        }
        return literal.build();
    }

    private static Object convertNumber(Number number, DataType type) {
        return switch (type) {
            case SMALLINT, INTEGER -> number.intValue();
            case REAL -> number.floatValue();
            case DOUBLE -> number.doubleValue();
            case DECIMAL -> BigInteger.valueOf(number.longValue());
            default -> number.longValue();
        };
    }
}
