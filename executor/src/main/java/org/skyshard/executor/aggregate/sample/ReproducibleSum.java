package org.skyshard.executor.aggregate.sample;

/**
 * A sum with the same bits for any order of its terms. Each term is rounded to two fixed-point digits, whose sums are exact.
 * For n terms it keeps at least 100 - 2 log2(n) bits below their bound.
 */
final class ReproducibleSum {
    private final double highOffset;
    private final double lowOffset;
    private double highSum;
    private double lowSum;

    /** No term has a magnitude above {@code bound}. */
    ReproducibleSum(double bound, long termCount) {
        int countBits = Long.SIZE - Long.numberOfLeadingZeros(termCount);
        highOffset = Math.scalb(1.5, Math.getExponent(bound) + 1 + countBits);
        lowOffset = Math.scalb(highOffset, countBits + 1 - Double.PRECISION);
    }

    void addTerm(double term) {
        double high = (term + highOffset) - highOffset;
        highSum += high;
        lowSum += (term - high + lowOffset) - lowOffset;
    }

    double getSum() {
        return highSum + lowSum;
    }
}
