package org.skyshard.executor.aggregate.periodogram;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A radix-4 Fourier transform with a positive exponent, of independent sequences in the vector lanes, so that it needs no shuffle.
 * An element is a vector of real parts followed by a vector of imaginary parts. The transform of {@link #LENGTH} elements is computed as four
 * quarters, each of which fits the first-level cache.
 */
final class LaneFft {
    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    static final int LANES = FLOATS.length();
    static final int ELEMENT_SIZE = 2 * LANES;
    static final int LENGTH = 1024;
    static final int QUARTER_LENGTH = LENGTH / 4;

    private static final float[] COSINES = new float[LENGTH];
    private static final float[] SINES = new float[LENGTH];

    static {
        for (int index = 0; index < LENGTH; index++) {
            COSINES[index] = (float) StrictMath.cos(Math.TAU * index / LENGTH);
            SINES[index] = (float) StrictMath.sin(Math.TAU * index / LENGTH);
        }
    }

    private LaneFft() {}

    /**
     * Computes the outputs 4 m + {@code residue} of a sequence whose second half is zero.
     *
     * @param input the first half
     * @param output receives output m at {@link #getOutputOffset}
     */
    static void transformQuarter(float[] input, int residue, float[] output) {
        foldInput(input, residue, output);
        for (int stride = QUARTER_LENGTH / 4; stride >= 1; stride /= 4) {
            applyButterflies(output, stride);
        }
    }

    /** Reverses the four digits to base 4. */
    static int getOutputOffset(int index) {
        return ((index & 3) << 6 | (index & 12) << 2 | (index & 48) >> 2 | (index & 192) >> 6) * ELEMENT_SIZE;
    }

    private static void foldInput(float[] input, int residue, float[] output) {
        FloatVector foldCosine = FloatVector.broadcast(FLOATS, (float) Math.rint(COSINES[residue * QUARTER_LENGTH]));
        FloatVector foldSine = FloatVector.broadcast(FLOATS, (float) Math.rint(SINES[residue * QUARTER_LENGTH]));
        for (int index = 0; index < QUARTER_LENGTH; index++) {
            int offset = index * ELEMENT_SIZE;
            int upperOffset = offset + QUARTER_LENGTH * ELEMENT_SIZE;
            FloatVector upperReal = FloatVector.fromArray(FLOATS, input, upperOffset);
            FloatVector upperImaginary = FloatVector.fromArray(FLOATS, input, upperOffset + LANES);
            FloatVector real = upperReal
                    .fma(foldCosine, FloatVector.fromArray(FLOATS, input, offset))
                    .sub(upperImaginary.mul(foldSine));
            FloatVector imaginary = upperImaginary.fma(
                    foldCosine, upperReal.fma(foldSine, FloatVector.fromArray(FLOATS, input, offset + LANES)));
            FloatVector cosine = FloatVector.broadcast(FLOATS, COSINES[index * residue]);
            FloatVector sine = FloatVector.broadcast(FLOATS, SINES[index * residue]);
            real.mul(cosine).sub(imaginary.mul(sine)).intoArray(output, offset);
            real.fma(sine, imaginary.mul(cosine)).intoArray(output, offset + LANES);
        }
    }

    /** One pass of decimation in frequency. It calls no helper, since a vector that crosses a call is allocated on the heap. */
    private static void applyButterflies(float[] data, int stride) {
        int step = stride * ELEMENT_SIZE;
        int angleStep = QUARTER_LENGTH / stride;
        for (int butterfly = 0; butterfly < QUARTER_LENGTH / 4; butterfly++) {
            int index = butterfly & stride - 1;
            int first = (4 * butterfly - 3 * index) * ELEMENT_SIZE;
            int second = first + step;
            int third = second + step;
            int fourth = third + step;

            FloatVector left = FloatVector.fromArray(FLOATS, data, first);
            FloatVector right = FloatVector.fromArray(FLOATS, data, third);
            FloatVector evenSumReal = left.add(right);
            FloatVector evenDifferenceReal = left.sub(right);
            left = FloatVector.fromArray(FLOATS, data, first + LANES);
            right = FloatVector.fromArray(FLOATS, data, third + LANES);
            FloatVector evenSumImaginary = left.add(right);
            FloatVector evenDifferenceImaginary = left.sub(right);
            left = FloatVector.fromArray(FLOATS, data, second);
            right = FloatVector.fromArray(FLOATS, data, fourth);
            FloatVector oddSumReal = left.add(right);
            FloatVector oddDifferenceReal = left.sub(right);
            left = FloatVector.fromArray(FLOATS, data, second + LANES);
            right = FloatVector.fromArray(FLOATS, data, fourth + LANES);
            FloatVector oddSumImaginary = left.add(right);
            FloatVector oddDifferenceImaginary = left.sub(right);

            evenSumReal.add(oddSumReal).intoArray(data, first);
            evenSumImaginary.add(oddSumImaginary).intoArray(data, first + LANES);

            int angle = index * angleStep;
            FloatVector real = evenDifferenceReal.sub(oddDifferenceImaginary);
            FloatVector imaginary = evenDifferenceImaginary.add(oddDifferenceReal);
            FloatVector cosine = FloatVector.broadcast(FLOATS, COSINES[angle]);
            FloatVector sine = FloatVector.broadcast(FLOATS, SINES[angle]);
            real.mul(cosine).sub(imaginary.mul(sine)).intoArray(data, second);
            real.fma(sine, imaginary.mul(cosine)).intoArray(data, second + LANES);

            real = evenSumReal.sub(oddSumReal);
            imaginary = evenSumImaginary.sub(oddSumImaginary);
            cosine = FloatVector.broadcast(FLOATS, COSINES[2 * angle]);
            sine = FloatVector.broadcast(FLOATS, SINES[2 * angle]);
            real.mul(cosine).sub(imaginary.mul(sine)).intoArray(data, third);
            real.fma(sine, imaginary.mul(cosine)).intoArray(data, third + LANES);

            real = evenDifferenceReal.add(oddDifferenceImaginary);
            imaginary = evenDifferenceImaginary.sub(oddDifferenceReal);
            cosine = FloatVector.broadcast(FLOATS, COSINES[3 * angle]);
            sine = FloatVector.broadcast(FLOATS, SINES[3 * angle]);
            real.mul(cosine).sub(imaginary.mul(sine)).intoArray(data, fourth);
            real.fma(sine, imaginary.mul(cosine)).intoArray(data, fourth + LANES);
        }
    }
}
