package org.skyshard.planner.typing;

import com.google.common.collect.Comparators;

/**
 * What the checks of an angle know about a value.
 *
 * @param truncation the error message for a constant integer division in the value that discards a remainder, or empty
 * @param constant the value, in one row, of an integer that no table's column determines; otherwise NaN
 * @param isDistance the value is computed from a result of DISTANCE
 * @param division the most suspect integer division of a variable in the value
 */
public record AngleFacts(
        boolean isAngle,
        String truncation,
        double constant,
        boolean isDistance,
        Division division,
        ValueOrigin origin) {
    public enum Division {
        NONE,
        /** The divisor is at least 60. That may be intended in a coordinate, as in a grid, but not in a radius. */
        LARGE,
        /** The divisor is the size of a degree in another unit, or the dividend is an angle that is not in degrees. */
        CONVERSION
    }

    public static final AngleFacts NONE = new AngleFacts(false, "", Double.NaN, false, Division.NONE, ValueOrigin.NONE);

    /** Returns the facts of a value that is this one or {@code other}. */
    public AngleFacts mergeWith(AngleFacts other) {
        return new AngleFacts(
                isAngle || other.isAngle,
                truncation.isEmpty() ? other.truncation : truncation,
                Double.isNaN(constant) ? other.constant : constant,
                isDistance || other.isDistance,
                Comparators.max(division, other.division),
                origin.mergeWith(other.origin));
    }

    public AngleFacts withAngle(boolean newIsAngle) {
        return new AngleFacts(newIsAngle, truncation, constant, isDistance, division, origin);
    }

    public AngleFacts withConstant(double newConstant) {
        return new AngleFacts(isAngle, truncation, newConstant, isDistance, division, origin);
    }

    public AngleFacts withOrigin(ValueOrigin newOrigin) {
        return new AngleFacts(isAngle, truncation, constant, isDistance, division, newOrigin);
    }

    public AngleFacts markDistance() {
        return new AngleFacts(true, truncation, constant, true, division, origin);
    }
}
