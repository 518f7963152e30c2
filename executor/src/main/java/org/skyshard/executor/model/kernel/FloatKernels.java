package org.skyshard.executor.model.kernel;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The loops of {@link Elementwise} for floats. They use only IEEE operations, in a fixed order, and are within about 2e-7 of the exact functions. */
final class FloatKernels {
    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;

    /** Up to this magnitude of the argument, an exponential is a normal number. */
    private static final float MAXIMUM_EXPONENT = 87;

    /** The low bits of the sum of this and k hold the exponent field of {@code 2^k}. */
    private static final float EXPONENT_BIAS = 0x1.8p23f + Float.MAX_EXPONENT;

    private static final float LN_2 = (float) StrictMath.log(2);
    private static final float LN_2_REMAINDER = (float) (StrictMath.log(2) - LN_2);

    private FloatKernels() {}

    static void addArrays(float[] first, float[] second, float[] results) {
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            loadVector(first, index).add(loadVector(second, index)).intoArray(results, index);
        }
    }

    static void subtractArrays(float[] first, float[] second, float[] results) {
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            loadVector(first, index).sub(loadVector(second, index)).intoArray(results, index);
        }
    }

    static void multiplyArrays(float[] first, float[] second, float[] results) {
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            loadVector(first, index).mul(loadVector(second, index)).intoArray(results, index);
        }
    }

    static void divideArrays(float[] first, float[] second, float[] results) {
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            loadVector(first, index).div(loadVector(second, index)).intoArray(results, index);
        }
    }

    static void selectMaxima(float[] first, float[] second, float[] results) {
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            loadVector(first, index).max(loadVector(second, index)).intoArray(results, index);
        }
    }

    static void selectMinima(float[] first, float[] second, float[] results) {
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            loadVector(first, index).min(loadVector(second, index)).intoArray(results, index);
        }
    }

    static void computeRoots(float[] first, float[] second, float[] results) {
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            loadVector(first, index).sqrt().intoArray(results, index);
        }
    }

    static void scaleNegatives(float[] first, float[] second, float[] results) {
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            FloatVector value = loadVector(first, index);
            value.blend(value.mul(loadVector(second, index)), value.lt(0)).intoArray(results, index);
        }
    }

    static void computeDecays(float[] first, float[] second, float[] results) {
        computeExponentials(first, 1, 0, results);
    }

    static void computeSigmoids(float[] first, float[] second, float[] results) {
        computeExponentials(first, -1, 1, results);
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            broadcastValue(1).div(loadVector(results, index)).intoArray(results, index);
        }
    }

    static void computeTangents(float[] first, float[] second, float[] results) {
        computeExponentials(first, 2, -1, results);
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            FloatVector growth = loadVector(results, index);
            growth.div(growth.add(2)).intoArray(results, index);
        }
    }

    /** Abramowitz and Stegun, formula 7.1.26. */
    static void computeErrorFunctions(float[] first, float[] second, float[] results) {
        multiplyArrays(first, first, results);
        computeExponentials(results, -1, 0, results);
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            FloatVector value = loadVector(first, index);
            FloatVector t = broadcastValue(1).div(value.abs().fma(0.3275911f, 1));
            FloatVector sum = t.fma(1.0614054f, -1.4531521f).fma(t, broadcastValue(1.4214138f));
            sum = sum.fma(t, broadcastValue(-0.28449672f))
                    .fma(t, broadcastValue(0.2548296f))
                    .mul(t);
            FloatVector negated = sum.fma(loadVector(results, index), broadcastValue(-1));
            negated.neg().blend(negated, value.lt(0)).intoArray(results, index);
        }
    }

    /** Uses {@code ln(1 + e) = 2 * atanh(e / (2 + e))}, where {@code e = exp(-|x|)} is at most 1. */
    static void computeSoftplus(float[] first, float[] second, float[] results) {
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            loadVector(first, index).abs().intoArray(results, index);
        }
        computeExponentials(results, -1, 0, results);
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            FloatVector decay = loadVector(results, index);
            FloatVector ratio = decay.div(decay.add(2));
            FloatVector square = ratio.mul(ratio);
            FloatVector sum = square.fma(2f / 13, 2f / 11)
                    .fma(square, broadcastValue(2f / 9))
                    .fma(square, broadcastValue(2f / 7));
            sum = sum.fma(square, broadcastValue(2f / 5))
                    .fma(square, broadcastValue(2f / 3))
                    .fma(square, broadcastValue(2));
            sum.fma(ratio, loadVector(first, index).max(0)).intoArray(results, index);
        }
    }

    /** Computes {@code exp(factor * value) + addend}, without cancellation for an addend of -1. */
    private static void computeExponentials(float[] values, float factor, float addend, float[] results) {
        for (int index = 0; index < results.length; index += FLOATS.length()) {
            FloatVector x = loadVector(values, index).mul(factor);
            x = x.blend(-MAXIMUM_EXPONENT, x.lt(-MAXIMUM_EXPONENT))
                    .blend(MAXIMUM_EXPONENT, x.compare(VectorOperators.GT, MAXIMUM_EXPONENT));
            FloatVector biased = x.fma(1 / LN_2, EXPONENT_BIAS);
            FloatVector exponent = biased.sub(EXPONENT_BIAS);
            x = exponent.fma(broadcastValue(-LN_2_REMAINDER), exponent.fma(broadcastValue(-LN_2), x));
            FloatVector sum =
                    x.fma(1f / 720, 1f / 120).fma(x, broadcastValue(1f / 24)).fma(x, broadcastValue(1f / 6));
            sum = sum.fma(x, broadcastValue(1f / 2)).fma(x, broadcastValue(1)).mul(x);
            FloatVector scale = biased.reinterpretAsInts()
                    .lanewise(VectorOperators.LSHL, 23)
                    .reinterpretAsFloats();
            sum.fma(scale, scale.add(addend)).intoArray(results, index);
        }
    }

    private static FloatVector loadVector(float[] values, int index) {
        return FloatVector.fromArray(FLOATS, values, index);
    }

    private static FloatVector broadcastValue(float value) {
        return FloatVector.broadcast(FLOATS, value);
    }
}
