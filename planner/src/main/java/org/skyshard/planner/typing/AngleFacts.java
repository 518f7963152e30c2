package org.skyshard.planner.typing;

/**
 * What the check for an integer division in an angle knows about a value.
 *
 * @param truncation the error message for a constant integer division in the value that discards a remainder, or empty
 * @param constant the value, in one row, of an integer that no table's column determines; otherwise NaN
 */
public record AngleFacts(boolean isAngle, String truncation, double constant) {
    public static final AngleFacts NONE = new AngleFacts(false, "", Double.NaN);

    /** Returns the facts of a value that is this one or {@code other}. */
    public AngleFacts mergeWith(AngleFacts other) {
        return new AngleFacts(
                isAngle || other.isAngle,
                truncation.isEmpty() ? other.truncation : truncation,
                Double.isNaN(constant) ? other.constant : constant);
    }

    public AngleFacts withAngle(boolean newIsAngle) {
        return new AngleFacts(newIsAngle, truncation, constant);
    }

    public AngleFacts withConstant(double newConstant) {
        return new AngleFacts(isAngle, truncation, newConstant);
    }
}
