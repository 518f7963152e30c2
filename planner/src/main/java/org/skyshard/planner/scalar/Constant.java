package org.skyshard.planner.scalar;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.ValueType;

/** A literal: a Boolean, a Long (integers and TIMESTAMP), a Double, a BigInteger (DECIMAL), a String, a ByteBuffer (arrays), or null. */
public record Constant(ValueType type, @Nullable Object value) implements Scalar {
    public static final Constant TRUE = new Constant(ValueType.BOOLEAN, true);
    public static final Constant FALSE = new Constant(ValueType.BOOLEAN, false);
    public static final Constant UNKNOWN = createNull(ValueType.BOOLEAN);

    public static Constant createNull(ValueType type) {
        return new Constant(type, null);
    }

    public static Constant of(boolean value) {
        return value ? TRUE : FALSE;
    }

    public static Constant of(long value) {
        return new Constant(ValueType.BIGINT, value);
    }

    public static Constant of(double value) {
        return new Constant(ValueType.DOUBLE, Double.isNaN(value) ? null : value);
    }

    public static Constant of(String value) {
        return new Constant(ValueType.VARCHAR, value);
    }

    /** Returns the value of a numeric constant, or NaN for NULL and for any other expression. */
    public static double getNumber(Scalar scalar) {
        return scalar instanceof Constant constant && constant.value() instanceof Number number
                ? number.doubleValue()
                : Double.NaN;
    }

    /** Reading a number or string makes a cached plan valid for that value only; see {@link ParameterTrace}. */
    @Override
    public @Nullable Object value() {
        if (value instanceof Number || value instanceof String) {
            ParameterTrace.recordRead(this, value);
        }
        return value;
    }

    @Nullable
    Object peekValue() {
        return value;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Constant constant
                && type == constant.type
                && Objects.equals(getComparedValue(), constant.getComparedValue());
    }

    @Override
    public int hashCode() {
        return 31 * type.hashCode() + Objects.hashCode(getComparedValue());
    }

    @Override
    public String toString() {
        return type + " " + value();
    }

    private @Nullable Object getComparedValue() {
        if (value instanceof Number || value instanceof String) {
            ParameterTrace.recordComparison(this, value);
        }
        return value;
    }

    public boolean isNull() {
        return value == null;
    }
}
