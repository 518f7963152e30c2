package org.skyshard.executor.aggregate.periodogram;

import static org.skyshard.executor.aggregate.periodogram.LaneFft.ELEMENT_SIZE;
import static org.skyshard.executor.aggregate.periodogram.LaneFft.FLOATS;
import static org.skyshard.executor.aggregate.periodogram.LaneFft.LANES;
import static org.skyshard.executor.aggregate.periodogram.NonuniformFft.BLOCK_LENGTH;
import static org.skyshard.executor.aggregate.periodogram.NonuniformFft.LANE_LENGTH;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Upper bounds of the power at a block of frequencies.
 *
 * <p>Let y, w and v be the phasor sums of the weighted values, of the weights, and of the weights at twice the frequency. The
 * covariance matrix of cosine and sine has the trace d = 1 - |w|^2 and the eigenvalues (d +- |z|) / 2, where z = v - w^2. The power is
 * 2 (d |y|^2 - Re(conj(z) y^2)) / (d^2 - |z|^2). Lowering d by the error of d and z can only raise it, and a second term covers the error of y.
 */
final class PowerBounds implements BlockBounds {
    /** In units of a sum's error: 2 for d, 3 for z, and 1 for the rounding in this class. */
    private static final int TRACE_MARGIN = 6;

    private final LightCurve curve;
    private final double frequencyStep;
    private final NonuniformFft fundamental;
    private final NonuniformFft secondHarmonic;
    private final float sumError;
    private final float[] valueSums;
    private final float[] weightSums;
    /** Holds v, then z. */
    private final float[] harmonicSums;
    /** Holds d, then the bounds. */
    private final float[] bounds;

    PowerBounds(LightCurve curve, double frequencyStep, ArrayLease lease) {
        this.curve = curve;
        this.frequencyStep = frequencyStep;
        fundamental = new NonuniformFft(curve, frequencyStep, 1, lease);
        secondHarmonic = new NonuniformFft(curve, frequencyStep, 2, lease);
        sumError = (float) Math.max(fundamental.computeErrorBound(), secondHarmonic.computeErrorBound());
        valueSums = lease.takeFloats(2 * BLOCK_LENGTH);
        weightSums = lease.takeFloats(2 * BLOCK_LENGTH);
        harmonicSums = lease.takeFloats(2 * BLOCK_LENGTH);
        bounds = lease.takeFloats(BLOCK_LENGTH);
    }

    /** Returns the index in the block of the frequency whose bound is in {@code slot}. */
    static int getFrequencyIndex(int slot) {
        return slot % LANES * LANE_LENGTH + slot / LANES;
    }

    @Override
    public void computeBlock(double minimumFrequency, int firstIndex) {
        double firstFrequency = minimumFrequency + frequencyStep * firstIndex;
        fundamental.computeSums(curve.weights, firstFrequency, weightSums);
        secondHarmonic.computeSums(curve.weights, firstFrequency, harmonicSums);
        computeCovariances();
        fundamental.computeSums(curve.weightedValues, firstFrequency, valueSums);
        computeBounds();
    }

    @Override
    public double getBound(int slot) {
        return bounds[slot];
    }

    @Override
    public int findSlot(int start, double power) {
        for (int slot = start; slot < BLOCK_LENGTH; slot += LANES) {
            var reached = FloatVector.fromArray(FLOATS, bounds, slot).compare(VectorOperators.GE, (float) power);
            if (reached.anyTrue()) {
                return Math.min(BLOCK_LENGTH, slot + reached.firstTrue());
            }
        }
        return BLOCK_LENGTH;
    }

    private void computeCovariances() {
        FloatVector maximumTrace = FloatVector.broadcast(FLOATS, 1 - TRACE_MARGIN * sumError);
        for (int index = 0; index < LANE_LENGTH; index++) {
            int offset = index * ELEMENT_SIZE;
            FloatVector real = FloatVector.fromArray(FLOATS, weightSums, offset);
            FloatVector imaginary = FloatVector.fromArray(FLOATS, weightSums, offset + LANES);
            FloatVector realSquare = real.mul(real);
            FloatVector imaginarySquare = imaginary.mul(imaginary);
            maximumTrace.sub(realSquare).sub(imaginarySquare).intoArray(bounds, index * LANES);
            FloatVector.fromArray(FLOATS, harmonicSums, offset)
                    .sub(realSquare)
                    .add(imaginarySquare)
                    .intoArray(harmonicSums, offset);
            FloatVector.fromArray(FLOATS, harmonicSums, offset + LANES)
                    .sub(real.add(real).mul(imaginary))
                    .intoArray(harmonicSums, offset + LANES);
        }
    }

    /** With the least eigenvalue m, an error e of y adds at most (2 |y| + e) e / m to the power, and 1 / m <= 4 d / (d^2 - |z|^2). */
    private void computeBounds() {
        FloatVector zero = FloatVector.zero(FLOATS);
        FloatVector infinity = FloatVector.broadcast(FLOATS, Float.POSITIVE_INFINITY);
        FloatVector margin = FloatVector.broadcast(FLOATS, 2 * sumError);
        for (int index = 0; index < LANE_LENGTH; index++) {
            int offset = index * ELEMENT_SIZE;
            FloatVector trace = FloatVector.fromArray(FLOATS, bounds, index * LANES);
            FloatVector harmonicReal = FloatVector.fromArray(FLOATS, harmonicSums, offset);
            FloatVector harmonicImaginary = FloatVector.fromArray(FLOATS, harmonicSums, offset + LANES);
            FloatVector real = FloatVector.fromArray(FLOATS, valueSums, offset);
            FloatVector imaginary = FloatVector.fromArray(FLOATS, valueSums, offset + LANES);
            FloatVector realSquare = real.mul(real);
            FloatVector imaginarySquare = imaginary.mul(imaginary);
            FloatVector magnitude = realSquare.add(imaginarySquare).sqrt().add(margin);
            FloatVector crossTerm = realSquare
                    .sub(imaginarySquare)
                    .fma(harmonicReal, real.add(real).mul(imaginary).mul(harmonicImaginary));
            FloatVector dividend = magnitude.mul(magnitude).mul(trace).sub(crossTerm);
            FloatVector divisor = trace.mul(trace.abs())
                    .sub(harmonicReal.fma(harmonicReal, harmonicImaginary.mul(harmonicImaginary)));
            dividend.add(dividend)
                    .div(divisor)
                    .blend(infinity, divisor.compare(VectorOperators.LE, zero))
                    .intoArray(bounds, index * LANES);
        }
    }
}
