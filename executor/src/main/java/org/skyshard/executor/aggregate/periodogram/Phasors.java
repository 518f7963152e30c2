package org.skyshard.executor.aggregate.periodogram;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** Cosines and sines with an absolute error below 1e-15, and the same bits for any vector width. */
final class Phasors {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

    /** Adding and subtracting it rounds to an integer. */
    private static final double ROUNDING_OFFSET = 0x1.8p52;

    /** The Taylor coefficients of sin(2 pi x) / x in x^2, which suffice for |x| <= 1/4. */
    private static final double[] COEFFICIENTS = computeCoefficients(11);

    private Phasors() {}

    /** Computes the cosine and sine of {@code 2 pi frequency times[start + i]} for each i below {@code count}. All arrays need padding. */
    static void computePhasors(
            double[] times, int start, int count, double frequency, double[] cosines, double[] sines) {
        for (int i = 0; i < count; i += DOUBLES.length()) {
            DoubleVector cycles =
                    DoubleVector.fromArray(DOUBLES, times, start + i).mul(frequency);
            DoubleVector phase = cycles.sub(cycles.add(ROUNDING_OFFSET).sub(ROUNDING_OFFSET));
            phase.abs().neg().add(0.25).intoArray(cosines, i);
            phase.min(phase.neg().add(0.5)).max(phase.neg().sub(0.5)).intoArray(sines, i);
        }
        replaceBySines(cosines, count);
        replaceBySines(sines, count);
    }

    private static void replaceBySines(double[] phases, int count) {
        for (int i = 0; i < count; i += DOUBLES.length()) {
            DoubleVector phase = DoubleVector.fromArray(DOUBLES, phases, i);
            DoubleVector square = phase.mul(phase);
            DoubleVector sum = DoubleVector.broadcast(DOUBLES, COEFFICIENTS[COEFFICIENTS.length - 1]);
            for (int term = COEFFICIENTS.length - 2; term >= 0; term--) {
                sum = sum.fma(square, DoubleVector.broadcast(DOUBLES, COEFFICIENTS[term]));
            }
            sum.mul(phase).intoArray(phases, i);
        }
    }

    private static double[] computeCoefficients(int count) {
        double[] coefficients = new double[count];
        coefficients[0] = Math.TAU;
        for (int term = 1; term < count; term++) {
            coefficients[term] = -coefficients[term - 1] * Math.TAU * Math.TAU / (2 * term * (2 * term + 1));
        }
        return coefficients;
    }
}
