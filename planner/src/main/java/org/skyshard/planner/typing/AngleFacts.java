package org.skyshard.planner.typing;

/**
 * What the checks of an angle know about a value.
 *
 * @param truncation the error message for a constant integer division in the value that discards a remainder, or empty
 * @param constant the value, in one row, of an integer that no table's column determines; otherwise NaN
 * @param isDistance the value is computed from a result of DISTANCE
 * @param hasIntegerConversion the value has an integer division of a variable by the size of a degree in another unit, or of an angle
 *     that is not in degrees
 */
public record AngleFacts(
        boolean isAngle,
        String truncation,
        double constant,
        boolean isDistance,
        boolean hasIntegerConversion,
        ValueOrigin origin) {
    public static final AngleFacts NONE = new AngleFacts(false, "", Double.NaN, false, false, ValueOrigin.NONE);

    /** Returns the facts of a value that is this one or {@code other}. */
    public AngleFacts mergeWith(AngleFacts other) {
        return new AngleFacts(
                isAngle || other.isAngle,
                truncation.isEmpty() ? other.truncation : truncation,
                Double.isNaN(constant) ? other.constant : constant,
                isDistance || other.isDistance,
                hasIntegerConversion || other.hasIntegerConversion,
                origin.mergeWith(other.origin));
    }

    public AngleFacts withAngle(boolean newIsAngle) {
        return new AngleFacts(newIsAngle, truncation, constant, isDistance, hasIntegerConversion, origin);
    }

    public AngleFacts withConstant(double newConstant) {
        return new AngleFacts(isAngle, truncation, newConstant, isDistance, hasIntegerConversion, origin);
    }

    public AngleFacts withOrigin(ValueOrigin newOrigin) {
        return new AngleFacts(isAngle, truncation, constant, isDistance, hasIntegerConversion, newOrigin);
    }

    public AngleFacts markDistance() {
        return new AngleFacts(true, truncation, constant, true, hasIntegerConversion, origin);
    }
}
