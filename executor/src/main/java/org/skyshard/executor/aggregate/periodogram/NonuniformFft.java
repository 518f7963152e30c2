package org.skyshard.executor.aggregate.periodogram;

import static org.skyshard.executor.aggregate.periodogram.LaneFft.ELEMENT_SIZE;
import static org.skyshard.executor.aggregate.periodogram.LaneFft.FLOATS;
import static org.skyshard.executor.aggregate.periodogram.LaneFft.LANES;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Approximates the sums of c exp(2 pi i f (t + shift)) over the points of a light curve, for a block of evenly spaced frequencies, in single
 * precision. Each vector lane has {@link #LANE_LENGTH} consecutive frequencies. The shift depends on the frequency's index but not on the
 * harmonic, so it does not change a power.
 *
 * <p>Points are spread on a grid with twofold oversampling by the "exponential of semicircle" kernel (Barnett, Magland and
 * af Klinteberg 2019).
 */
final class NonuniformFft {
    static final int LANE_LENGTH = LaneFft.LENGTH / 2;
    static final int BLOCK_LENGTH = LANE_LENGTH * LANES;

    /** Transforming this many points at a time bounds the memory and the rounding error of a cell. */
    private static final int TILE_LENGTH = 2048;

    private static final int KERNEL_WIDTH = 8;
    private static final double KERNEL_SHAPE = 2.3 * KERNEL_WIDTH;
    private static final int QUADRATURE_NODE_COUNT = 128;

    /** Covers the kernel's aliasing and the rounding of the transform. */
    private static final double TRANSFORM_ERROR = 2e-5;

    /** Half a unit in the last place, amplified by the largest of {@link #CORRECTIONS} relative to the least. */
    private static final double ERROR_PER_ADDITION = 2e-7;

    /** The reciprocal of the kernel's Fourier transform, for each frequency of a lane. */
    private static final float[] CORRECTIONS = computeCorrections();

    private final LightCurve curve;
    private final double frequencyStep;
    private final int harmonic;
    private final int[] firstCells;
    private final float[] kernelValues;
    /** For each point, an element with the phasor of each lane's frequency offset from the first lane. */
    private final float[] lanePhasors;

    private final double[] cosines;
    private final double[] sines;
    private final float[] cells;
    private final float[] spectrum;
    private int preparedTileStart = -1;

    /** Frequencies are multiplied by {@code harmonic}, which is 1 or 2. {@code frequencyStep} is at most 1 / (5 baseline). */
    NonuniformFft(LightCurve curve, double frequencyStep, int harmonic, ArrayLease lease) {
        this.curve = curve;
        this.frequencyStep = frequencyStep;
        this.harmonic = harmonic;
        int pointCount = Math.min(curve.count, TILE_LENGTH);
        firstCells = lease.takeInts(pointCount);
        kernelValues = lease.takeFloats(pointCount * KERNEL_WIDTH);
        lanePhasors = lease.takeFloats(pointCount * ELEMENT_SIZE);
        cosines = lease.takeDoubles(pointCount);
        sines = lease.takeDoubles(pointCount);
        cells = lease.takeFloats(LANE_LENGTH * ELEMENT_SIZE);
        spectrum = lease.takeFloats(LaneFft.QUARTER_LENGTH * ELEMENT_SIZE);
    }

    /** Returns a bound of the error of a sum, relative to the sum of the coefficients' magnitudes. */
    double computeErrorBound() {
        int largestCount = 0;
        for (int start = 0; start < curve.count; start += TILE_LENGTH) {
            int[] additionCounts = new int[LANE_LENGTH];
            for (int point = start; point < Math.min(curve.count, start + TILE_LENGTH); point++) {
                int firstCell = getFirstCell(getPosition(point));
                for (int cell = firstCell; cell < firstCell + KERNEL_WIDTH; cell++) {
                    largestCount = Math.max(largestCount, ++additionCounts[cell]);
                }
            }
        }
        int tileCount = Math.ceilDiv(curve.count, TILE_LENGTH);
        return TRANSFORM_ERROR + ERROR_PER_ADDITION * (largestCount + tileCount);
    }

    /** Writes the sum for frequency {@code lane * LANE_LENGTH + index} of the block to that lane of element {@code index} of {@code sums}. */
    void computeSums(double[] coefficients, double firstFrequency, float[] sums) {
        double centerFrequency = harmonic * (firstFrequency + 0.5 * LANE_LENGTH * frequencyStep);
        for (int start = 0; start < curve.count; start += TILE_LENGTH) {
            int count = Math.min(TILE_LENGTH, curve.count - start);
            if (preparedTileStart != start) {
                prepareKernels(start, count);
                prepareLanePhasors(start, count);
                preparedTileStart = start;
            }
            Phasors.computePhasors(curve.times, start, count, centerFrequency, cosines, sines);
            Arrays.fill(cells, 0, LANE_LENGTH * ELEMENT_SIZE, 0);
            spreadPoints(coefficients, start, count);
            for (int residue = 0; residue < 4; residue++) {
                LaneFft.transformQuarter(cells, residue, spectrum);
                storeSpectrum(residue, sums, start > 0);
            }
        }
    }

    /** Returns the cycles that the shift adds to the phase of the first harmonic, at an element of the sums. */
    static double getPhaseShift(int element) {
        return 0.5 * KERNEL_WIDTH * (element - 0.5 * LANE_LENGTH) / LaneFft.LENGTH;
    }

    /** The shift by half a kernel keeps all cells in the first half of the grid, without a wrap-around. */
    private double getPosition(int point) {
        return harmonic * (curve.times[point] * frequencyStep * LaneFft.LENGTH + 0.5 * KERNEL_WIDTH);
    }

    private static int getFirstCell(double position) {
        return (int) Math.ceil(position - 0.5 * KERNEL_WIDTH);
    }

    private void prepareKernels(int start, int count) {
        for (int point = 0; point < count; point++) {
            double position = getPosition(start + point);
            firstCells[point] = getFirstCell(position);
            for (int cell = 0; cell < KERNEL_WIDTH; cell++) {
                kernelValues[point * KERNEL_WIDTH + cell] = (float) evaluateKernel(firstCells[point] + cell - position);
            }
        }
    }

    private void prepareLanePhasors(int start, int count) {
        for (int lane = 0; lane < LANES; lane++) {
            Phasors.computePhasors(
                    curve.times, start, count, frequencyStep * harmonic * lane * LANE_LENGTH, cosines, sines);
            for (int point = 0; point < count; point++) {
                lanePhasors[point * ELEMENT_SIZE + lane] = (float) cosines[point];
                lanePhasors[point * ELEMENT_SIZE + LANES + lane] = (float) sines[point];
            }
        }
    }

    private void spreadPoints(double[] coefficients, int start, int count) {
        for (int point = 0; point < count; point++) {
            FloatVector cosine = FloatVector.broadcast(FLOATS, (float) (coefficients[start + point] * cosines[point]));
            FloatVector sine = FloatVector.broadcast(FLOATS, (float) (coefficients[start + point] * sines[point]));
            FloatVector laneReal = FloatVector.fromArray(FLOATS, lanePhasors, point * ELEMENT_SIZE);
            FloatVector laneImaginary = FloatVector.fromArray(FLOATS, lanePhasors, point * ELEMENT_SIZE + LANES);
            FloatVector real = laneReal.mul(cosine).sub(laneImaginary.mul(sine));
            FloatVector imaginary = laneReal.fma(sine, laneImaginary.mul(cosine));
            int firstOffset = firstCells[point] * ELEMENT_SIZE;
            for (int cell = 0; cell < KERNEL_WIDTH; cell++) {
                FloatVector weight = FloatVector.broadcast(FLOATS, kernelValues[point * KERNEL_WIDTH + cell]);
                int offset = firstOffset + cell * ELEMENT_SIZE;
                real.fma(weight, FloatVector.fromArray(FLOATS, cells, offset)).intoArray(cells, offset);
                imaginary
                        .fma(weight, FloatVector.fromArray(FLOATS, cells, offset + LANES))
                        .intoArray(cells, offset + LANES);
            }
        }
    }

    private void storeSpectrum(int residue, float[] sums, boolean accumulates) {
        for (int index = residue; index < LANE_LENGTH; index += 4) {
            int source = LaneFft.getOutputOffset((index - LANE_LENGTH / 2) >> 2);
            int target = index * ELEMENT_SIZE;
            FloatVector real = FloatVector.fromArray(FLOATS, spectrum, source).mul(CORRECTIONS[index]);
            FloatVector imaginary =
                    FloatVector.fromArray(FLOATS, spectrum, source + LANES).mul(CORRECTIONS[index]);
            if (accumulates) {
                real.add(FloatVector.fromArray(FLOATS, sums, target)).intoArray(sums, target);
                imaginary
                        .add(FloatVector.fromArray(FLOATS, sums, target + LANES))
                        .intoArray(sums, target + LANES);
            } else {
                real.intoArray(sums, target);
                imaginary.intoArray(sums, target + LANES);
            }
        }
    }

    /** {@code distance} is in cells. */
    private static double evaluateKernel(double distance) {
        double ratio = distance * (2.0 / KERNEL_WIDTH);
        return Math.exp(KERNEL_SHAPE * (Math.sqrt(Math.abs(1 - ratio * ratio)) - 1));
    }

    private static float[] computeCorrections() {
        float[] corrections = new float[LANE_LENGTH];
        double spacing = 0.5 * KERNEL_WIDTH / QUADRATURE_NODE_COUNT;
        for (int index = 0; index < LANE_LENGTH; index++) {
            double angularFrequency = Math.TAU * (index - 0.5 * LANE_LENGTH) / LaneFft.LENGTH;
            double integral = 0;
            for (int node = 0; node < QUADRATURE_NODE_COUNT; node++) {
                double distance = (node + 0.5) * spacing;
                integral += 2 * spacing * evaluateKernel(distance) * Math.cos(angularFrequency * distance);
            }
            corrections[index] = (float) (1 / integral);
        }
        return corrections;
    }
}
