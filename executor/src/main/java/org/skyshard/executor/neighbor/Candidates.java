package org.skyshard.executor.neighbor;

import java.util.Arrays;

/**
 * Right rows that may be within a radius. Each is one long: the row in the low half, and in the high half the leading
 * bits of a double that estimates its squared distance in degrees, so candidates compare like their estimates. The
 * estimate decides every pair except those within its error of the radius, for which the caller computes the distance.
 */
public final class Candidates {
    static final long ROW_MASK = 0xFFFF_FFFFL;

    private static final double RELATIVE_ERROR = 1e-4;
    private static final double ABSOLUTE_ERROR = 1e-11;

    public long[] values = {};
    public int count;

    static long pack(double squaredDistance, int row) {
        return Double.doubleToRawLongBits(squaredDistance) & ~ROW_MASK | row;
    }

    /** Returns the value below which a candidate is certainly closer than the radius. */
    public static long getAcceptanceLimit(double radius) {
        double limit = Math.max(0, radius * (1 - RELATIVE_ERROR) - ABSOLUTE_ERROR);
        return pack(limit * limit, 0);
    }

    /** Returns the value from which a candidate is certainly farther than the radius. */
    public static long getRejectionLimit(double radius) {
        double limit = radius * (1 + RELATIVE_ERROR) + ABSOLUTE_ERROR;
        return pack(limit * limit, 0);
    }

    void reserve(int additionalCount) {
        if (count + additionalCount > values.length) {
            values = Arrays.copyOf(values, (count + additionalCount) * 3 / 2);
        }
    }
}
