package org.skyshard.planner.scalar;

import org.jspecify.annotations.Nullable;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.ValueType;

/** The rules for implicit conversions. */
public final class Types {
    /** The type of a NULL literal, which converts to any type. A plan represents it as INTEGER. */
    public static final ValueType NULL = ValueType.UNRECOGNIZED;

    /** The length of an array in cost estimates. */
    public static final int ASSUMED_ELEMENT_COUNT = 100;

    private Types() {}

    /** Returns true for the integer types, DECIMAL(38,0) included. */
    public static boolean isInteger(ValueType type) {
        return type == ValueType.SMALLINT
                || type == ValueType.INTEGER
                || type == ValueType.BIGINT
                || type == ValueType.DECIMAL;
    }

    public static boolean isFloatingPoint(ValueType type) {
        return type == ValueType.REAL || type == ValueType.DOUBLE;
    }

    public static boolean isNumeric(ValueType type) {
        return isInteger(type) || isFloatingPoint(type);
    }

    public static boolean isArray(ValueType type) {
        return type != NULL && PlanTypes.toDataType(type).isArray();
    }

    public static ValueType getElementType(ValueType arrayType) {
        return PlanTypes.toValueType(PlanTypes.toDataType(arrayType).getElementType());
    }

    public static ValueType getArrayType(ValueType elementType) {
        return PlanTypes.toValueType(PlanTypes.toDataType(elementType).getArrayType());
    }

    public static ValueType toPlanType(ValueType type) {
        return type == NULL ? ValueType.INTEGER : type;
    }

    public static String getName(ValueType type) {
        return type == NULL ? "NULL" : PlanTypes.toDataType(type).toString();
    }

    /** Returns the type to which both convert implicitly, or null if there is none. */
    public static @Nullable ValueType findCommonType(ValueType first, ValueType second) {
        if (first == second || second == NULL) {
            return first;
        }
        if (first == NULL) {
            return second;
        }
        if (isArray(first) && isArray(second)) {
            ValueType elementType = findCommonType(getElementType(first), getElementType(second));
            return elementType == null ? null : getArrayType(elementType);
        }
        if (isInteger(first) && isInteger(second)) {
            return first.getNumber() > second.getNumber() ? first : second;
        }
        return isNumeric(first) && isNumeric(second) ? ValueType.DOUBLE : null;
    }

    /** Returns the type in which arithmetic on a numeric type is done. */
    public static ValueType getArithmeticType(ValueType type) {
        if (isFloatingPoint(type)) {
            return ValueType.DOUBLE;
        }
        return type == ValueType.DECIMAL ? type : ValueType.BIGINT;
    }

    /** Returns true for a numeric conversion that cannot fail and preserves order. */
    public static boolean isWidening(ValueType source, ValueType target) {
        return isNumeric(source) && findCommonType(source, target) == target;
    }

    /** Returns the approximate size of one value, for cost estimates. */
    public static int estimateBytes(ValueType type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case SMALLINT, INTEGER, REAL, UNRECOGNIZED -> 4;
            case BIGINT, DOUBLE, TIMESTAMP -> 8;
            case DECIMAL, VARCHAR -> 16;
            case BINARY -> 40;
            default -> ASSUMED_ELEMENT_COUNT * estimateBytes(getElementType(type));
        };
    }
}
