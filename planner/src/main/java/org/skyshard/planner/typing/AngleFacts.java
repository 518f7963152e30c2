package org.skyshard.planner.typing;

/**
 * What the checks of an angle know about a value.
 *
 * @param truncation the error message for a constant integer division in the value that discards a remainder, or empty
 * @param constant the value, in one row, of an integer that no table's column determines; otherwise NaN
 * @param isDistance the value is computed from a result of DISTANCE
 * @param hasIntegerConversion the value has an integer division of a variable by the size of a degree in another unit
 */
public record AngleFacts(
        boolean isAngle, String truncation, double constant, boolean isDistance, boolean hasIntegerConversion) {
    public static final AngleFacts NONE = new AngleFacts(false, "", Double.NaN, false, false);

    /** Returns the facts of a value that is this one or {@code other}. */
    public AngleFacts mergeWith(AngleFacts other) {
        return new AngleFacts(
                isAngle || other.isAngle,
                truncation.isEmpty() ? other.truncation : truncation,
                Double.isNaN(constant) ? other.constant : constant,
                isDistance || other.isDistance,
                hasIntegerConversion || other.hasIntegerConversion);
    }

    public AngleFacts withAngle(boolean newIsAngle) {
        return new AngleFacts(newIsAngle, truncation, constant, isDistance, hasIntegerConversion);
    }

    public AngleFacts withConstant(double newConstant) {
        return new AngleFacts(isAngle, truncation, newConstant, isDistance, hasIntegerConversion);
    }

    public AngleFacts markDistance() {
        return new AngleFacts(true, truncation, constant, true, hasIntegerConversion);
    }
}
