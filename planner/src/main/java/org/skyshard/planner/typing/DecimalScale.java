package org.skyshard.planner.typing;

import com.google.common.math.IntMath;
import java.math.BigDecimal;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Types;

/**
 * The decimal number that a value stands for. No type has both a fraction and exact digits, so a decimal with a fraction is the nearest DOUBLE.
 *
 * @param digitCount the number of digits after the point; negative for an approximate number
 * @param isDeclared the value is computed from a cast to NUMERIC or DECIMAL(p, s)
 * @param hasLiteral the value is computed from a literal of type DOUBLE, so it may be approximate beyond 15 digits
 */
public record DecimalScale(int digitCount, boolean isDeclared, boolean hasLiteral) {
    public static final DecimalScale APPROXIMATE = new DecimalScale(-1, false, false);
    public static final DecimalScale INTEGER = new DecimalScale(0, false, false);

    public static DecimalScale fromLiteral(BigDecimal number) {
        return new DecimalScale(Math.max(0, number.stripTrailingZeros().scale()), false, true);
    }

    public static DecimalScale createDeclared(int digitCount) {
        return new DecimalScale(digitCount, true, false);
    }

    /** Returns whether operations on this value must be exact. */
    public boolean isExact() {
        return isDeclared && digitCount >= 0;
    }

    /** Returns the scale of a sum, or of a value that is this one or {@code other}. */
    public DecimalScale mergeWith(DecimalScale other) {
        return combineWith(other, Math.max(digitCount, other.digitCount));
    }

    public DecimalScale multiplyBy(DecimalScale other) {
        return combineWith(other, IntMath.saturatedAdd(digitCount, other.digitCount));
    }

    /** Returns the scale of a value of {@code type}, or of its elements. Only a DECIMAL remains declared among the integers. */
    public DecimalScale restrictTo(ValueType type) {
        ValueType scalarType = Types.isArray(type) ? Types.getElementType(type) : type;
        return Types.isInteger(scalarType) || scalarType == Types.NULL
                ? new DecimalScale(0, isDeclared && scalarType == ValueType.DECIMAL, false)
                : this;
    }

    private DecimalScale combineWith(DecimalScale other, int newDigitCount) {
        return new DecimalScale(
                digitCount < 0 || other.digitCount < 0 ? -1 : newDigitCount,
                isDeclared || other.isDeclared,
                hasLiteral || other.hasLiteral);
    }
}
