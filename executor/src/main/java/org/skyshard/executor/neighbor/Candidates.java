package org.skyshard.executor.neighbor;

import java.util.Arrays;

/**
 * Right rows that may be within a radius, each with an estimate of its squared distance in degrees. The estimate decides
 * every pair except those within its error of the radius, for which the caller computes the distance itself.
 */
final class Candidates {
    private static final double RELATIVE_ERROR = 1e-4;
    private static final double ABSOLUTE_ERROR = 1e-11;

    int[] rows = {};
    double[] squaredDistances = {};
    int count;

    /** Returns the estimate below which a pair is certainly closer than the radius. */
    static double getAcceptanceLimit(double radius) {
        double limit = Math.max(0, radius * (1 - RELATIVE_ERROR) - ABSOLUTE_ERROR);
        return limit * limit;
    }

    /** Returns the estimate above which a pair is certainly farther than the radius. */
    static double getRejectionLimit(double radius) {
        double limit = radius * (1 + RELATIVE_ERROR) + ABSOLUTE_ERROR;
        return limit * limit;
    }

    void reserve(int additionalCount) {
        if (count + additionalCount > rows.length) {
            rows = Arrays.copyOf(rows, (count + additionalCount) * 3 / 2 + 8);
            squaredDistances = Arrays.copyOf(squaredDistances, rows.length);
        }
    }
}
