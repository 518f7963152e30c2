package org.skyshard.executor.fused;

import org.skyshard.executor.aggregate.input.OrderedKeys;

/**
 * The meaning of one long of a partial result. Zero stands for no rows.
 *
 * @param exponent a DIGIT is a multiple of 2^exponent, and belongs to sum {@code sumIndex} of the state
 * @param hasCount whether a count, times 2^{@link #COUNT_SHIFT}, is added to the word
 */
record Word(Kind kind, int state, int sumIndex, int exponent, boolean hasCount) {
    static final int COUNT_SHIFT = 50;

    enum Kind {
        COUNT,
        DIGIT,
        /** The greatest {@link #encodeExtremum}, as an unsigned number, of the values or, for MINIMUM, of their negations. */
        MINIMUM,
        MAXIMUM
    }

    static long getCount(long word) {
        return word + (1L << COUNT_SHIFT - 1) >> COUNT_SHIFT;
    }

    /** The result is not zero. */
    static long encodeExtremum(double value) {
        return OrderedKeys.encodeDouble(value) ^ Long.MIN_VALUE;
    }

    double decodeExtremum(long word) {
        double value = OrderedKeys.decodeDouble(word ^ Long.MIN_VALUE);
        return kind == Kind.MINIMUM ? -value : value;
    }

    boolean isExtremum() {
        return kind == Kind.MINIMUM || kind == Kind.MAXIMUM;
    }

    /** Returns a number to which adding a smaller one rounds that to a multiple of 2^exponent, and leaves the multiplier in the low bits. */
    double getOffset() {
        return Math.scalb(1.5, exponent + 52);
    }
}
