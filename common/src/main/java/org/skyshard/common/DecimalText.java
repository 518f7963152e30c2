package org.skyshard.common;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import ch.randelshofer.fastdoubleparser.JavaFloatParser;
import java.math.BigDecimal;

/** Parses decimal numbers in linear time. The constructor of BigDecimal takes quadratic time, and cannot be cancelled. */
public final class DecimalText {
    /** The midpoint of two doubles has at most 768 significant digits. */
    private static final int MAXIMUM_DIGIT_COUNT = 800;

    private static final int MAXIMUM_PLAIN_LENGTH = 40;

    private DecimalText() {}

    /** Returns the nearest double for a short number without spaces, and NaN for any other text. It is faster than a BigDecimal. */
    public static double parsePlainDouble(byte[] data, int start, int end) {
        try {
            return isPlain(data, start, end) ? JavaDoubleParser.parseDouble(data, start, end - start) : Double.NaN;
        } catch (NumberFormatException _) {
            return Double.NaN;
        }
    }

    /** As {@link #parsePlainDouble}, for the nearest float. */
    public static float parsePlainFloat(byte[] data, int start, int end) {
        try {
            return isPlain(data, start, end) ? JavaFloatParser.parseFloat(data, start, end - start) : Float.NaN;
        } catch (NumberFormatException _) {
            return Float.NaN;
        }
    }

    private static boolean isPlain(byte[] data, int start, int end) {
        boolean isPlain = end - start <= MAXIMUM_PLAIN_LENGTH;
        for (int offset = start; isPlain && offset < end; offset++) {
            byte next = data[offset];
            isPlain = (next >= '0' && next <= '9')
                    || next == '.'
                    || next == '+'
                    || next == '-'
                    || next == 'e'
                    || next == 'E';
        }
        return isPlain;
    }

    /**
     * As {@link BigDecimal#BigDecimal(String)}, but one digit replaces all after the first 800 significant ones. It is 0 only if they
     * all are, so the result rounds to the same value of every SQL type.
     */
    public static BigDecimal parseDecimal(String text) {
        if (text.length() <= MAXIMUM_DIGIT_COUNT) {
            return new BigDecimal(text);
        }
        int index = text.charAt(0) == '-' || text.charAt(0) == '+' ? 1 : 0;
        StringBuilder digits = new StringBuilder(text.substring(0, index));
        int firstIndex = index;
        int pointIndex = -1;
        int significantCount = 0;
        boolean isInexact = false;
        for (; index < text.length() && Character.toLowerCase(text.charAt(index)) != 'e'; index++) {
            int digit = Character.digit(text.charAt(index), 10);
            if (text.charAt(index) == '.' && pointIndex < 0) {
                pointIndex = index;
            } else if (digit < 0) {
                throw new NumberFormatException("the character at index " + index + " is no digit");
            } else if ((digit > 0 || significantCount > 0) && ++significantCount <= MAXIMUM_DIGIT_COUNT) {
                digits.append(digit);
            } else {
                isInexact |= digit > 0;
            }
        }
        if (index - firstIndex == (pointIndex < 0 ? 0 : 1)) {
            throw new NumberFormatException("the number has no digits");
        }
        // The further digit is appended in any case, which also gives zero a digit.
        digits.append(isInexact ? 1 : 0);
        long exponent = (index < text.length() ? (long) Integer.parseInt(text.substring(index + 1)) : 0)
                + Math.max(0, significantCount - MAXIMUM_DIGIT_COUNT)
                - (pointIndex < 0 ? 0 : index - pointIndex - 1)
                - 1;
        return new BigDecimal(digits + "e" + exponent);
    }
}
