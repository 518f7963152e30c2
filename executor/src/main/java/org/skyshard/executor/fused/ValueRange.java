package org.skyshard.executor.fused;

/**
 * The magnitudes for which a loop sums an argument exactly: zero, and {@code [2^getLowExponent, 2^getHighExponent)}. A wider range
 * needs more digits. There are few widths, since each gives another loop.
 */
final class ValueRange {
    /** Each width is the largest for some number of digits. */
    private static final int[] SUM_WIDTHS = {12, 33, 63};

    private static final int[] PRODUCT_WIDTHS = {12, 39};

    /** Keeps the units of all digits, also of products, far from overflow and underflow. */
    private static final int MAXIMUM_EXPONENT = 300;

    private final int[] widths;
    private int widthIndex;
    private int highExponent;
    private int minimumExponent = Integer.MAX_VALUE;
    private int maximumExponent = Integer.MIN_VALUE;

    ValueRange(boolean hasProducts) {
        widths = hasProducts ? PRODUCT_WIDTHS : SUM_WIDTHS;
    }

    int getHighExponent() {
        return highExponent;
    }

    int getLowExponent() {
        return highExponent - widths[widthIndex];
    }

    /** Tries to cover values with these binary exponents and the earlier ones, and returns true if the range has changed. */
    boolean includeExponents(int minimum, int maximum, boolean mayWiden) {
        boolean isFirst = minimumExponent > maximumExponent;
        int newMinimum = Math.min(minimum, minimumExponent);
        int newMaximum = Math.max(maximum, maximumExponent);
        boolean isCovered = !isFirst && minimum >= getLowExponent() && maximum < highExponent;
        if (!isCovered && (isFirst || newMaximum - newMinimum >= widths[widthIndex])) {
            if (!mayWiden && !isFirst) {
                return false;
            }
            // A third of the width remains for values that have not occurred yet.
            while (widthIndex < widths.length - 1 && 3 * (newMaximum + 1 - newMinimum) > 2 * widths[widthIndex]) {
                widthIndex++;
            }
            if (newMaximum - newMinimum >= widths[widthIndex]) {
                newMaximum = maximum;
                newMinimum = Math.max(minimum, maximum + 1 - widths[widthIndex]);
            }
        }
        minimumExponent = newMinimum;
        maximumExponent = newMaximum;
        if (!isCovered) {
            // Values that scatter around zero have a longer tail of small magnitudes than of large ones.
            int spareBitCount = widths[widthIndex] - (maximumExponent + 1 - minimumExponent);
            highExponent = Math.clamp(
                    maximumExponent + 1L + Math.ceilDiv(spareBitCount, 3), -MAXIMUM_EXPONENT, MAXIMUM_EXPONENT);
        }
        return !isCovered;
    }
}
