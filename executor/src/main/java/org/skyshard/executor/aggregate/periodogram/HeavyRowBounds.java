package org.skyshard.executor.aggregate.periodogram;

import static org.skyshard.executor.aggregate.periodogram.LaneFft.LANES;
import static org.skyshard.executor.aggregate.periodogram.NonuniformFft.BLOCK_LENGTH;
import static org.skyshard.executor.aggregate.periodogram.NonuniformFft.LANE_LENGTH;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Bounds for a light curve whose weight is almost all in a few heavy rows. The light rows then decide between the frequencies, but
 * add less to a sum than its error in {@link PowerBounds}. Here only they are transformed, so the errors are relative to their weight.
 *
 * <p>Let u be a row's phasor minus that of the heaviest row, rotated so that the latter is 1. The power is b' inv(C) b, where b is the
 * sum of w y u, and C the weighted covariance of u. Lowering C by its error can only raise the power. With a = inv(C) b, an error e of b
 * adds at most 2 |a| e + e^2 / m, where m is the least eigenvalue of C.
 */
final class HeavyRowBounds implements BlockBounds {
    /** A sinusoid with an offset fits three rows exactly, and a fourth at many frequencies. */
    private static final int MAXIMUM_HEAVY_ROW_COUNT = 4;
    /** The limit of the light rows' total weight, relative to the least heavy row's. */
    private static final double MAXIMUM_LIGHT_FRACTION = 0.01;
    /** Covers a few dozen operations in double precision. */
    private static final double ROUNDING_ERROR = 1e-14;

    private static final double ERROR_PER_ROW = 4e-16;

    private static final double[] SHIFT_COSINES = IntStream.range(0, LANE_LENGTH)
            .mapToDouble(element -> Math.cos(Math.TAU * NonuniformFft.getPhaseShift(element)))
            .toArray();
    private static final double[] SHIFT_SINES = IntStream.range(0, LANE_LENGTH)
            .mapToDouble(element -> Math.sin(Math.TAU * NonuniformFft.getPhaseShift(element)))
            .toArray();

    private final LightCurve curve;
    private final int[] heavyRows;
    private final double frequencyStep;
    private final NonuniformFft fundamental;
    private final NonuniformFft secondHarmonic;
    private final LightSums weights;
    private final LightSums values;
    private final float[] harmonicSums;
    private final double totalWeight;
    private final double covarianceError;
    private final double projectionError;
    /** The rounding of {@link LightCurve#computePower} for each unit of |a|. */
    private final double powerErrorFactor;

    private final double[] frequencies;
    /** By heavy row and slot. */
    private final double[][] cosines;

    private final double[][] sines;
    private final double[] bounds;

    /** The light rows' coefficients, divided by {@code magnitude} so that they fit single precision, and their phasor sums. */
    private record LightSums(double[] coefficients, double total, double magnitude, float[] sums) {
        static LightSums createSums(double[] source, int count, int[] heavyRows, ArrayLease lease) {
            double[] coefficients = lease.takeDoubles(count);
            System.arraycopy(source, 0, coefficients, 0, count);
            Arrays.stream(heavyRows).forEach(row -> coefficients[row] = 0);
            double total = Arrays.stream(coefficients, 0, count).sum();
            double magnitude = Math.max(Double.MIN_NORMAL, sumMagnitudes(coefficients, count));
            for (int row = 0; row < count; row++) {
                coefficients[row] /= magnitude;
            }
            return new LightSums(coefficients, total, magnitude, lease.takeFloats(2 * BLOCK_LENGTH));
        }
    }

    /** {@code heavyRows} is the result of {@link #findHeavyRows}, and not empty. */
    HeavyRowBounds(LightCurve curve, int[] heavyRows, double frequencyStep, ArrayLease lease) {
        this.curve = curve;
        this.heavyRows = heavyRows;
        this.frequencyStep = frequencyStep;
        fundamental = new NonuniformFft(curve, frequencyStep, 1, lease);
        secondHarmonic = new NonuniformFft(curve, frequencyStep, 2, lease);
        weights = LightSums.createSums(curve.weights, curve.count, heavyRows, lease);
        values = LightSums.createSums(curve.weightedValues, curve.count, heavyRows, lease);
        harmonicSums = lease.takeFloats(2 * BLOCK_LENGTH);
        frequencies = lease.takeDoubles(BLOCK_LENGTH);
        cosines = new double[heavyRows.length][];
        sines = new double[heavyRows.length][];
        Arrays.setAll(cosines, _ -> lease.takeDoubles(BLOCK_LENGTH));
        Arrays.setAll(sines, _ -> lease.takeDoubles(BLOCK_LENGTH));
        bounds = lease.takeDoubles(BLOCK_LENGTH);

        double sumError = Math.max(fundamental.computeErrorBound(), secondHarmonic.computeErrorBound());
        // The mean of u is at most twice this weight of all rows but the heaviest.
        double otherWeight = weights.total()
                + Arrays.stream(heavyRows)
                        .skip(1)
                        .mapToDouble(row -> curve.weights[row])
                        .sum();
        totalWeight = otherWeight + curve.weights[heavyRows[0]];
        // In units of a sum's error: 1/2 for the second harmonic, 2 for the first, and the rest for the square of the
        // mean.
        covarianceError = sumError * weights.magnitude() * (3 + 4 * otherWeight) + ROUNDING_ERROR * otherWeight;
        // The weighted values sum to 0 only up to their rounding.
        double residual =
                Math.abs(Arrays.stream(curve.weightedValues, 0, curve.count).sum());
        projectionError = sumError * values.magnitude()
                + residual * (2 * otherWeight + ERROR_PER_ROW * curve.count)
                + ROUNDING_ERROR * sumMagnitudes(curve.weightedValues, curve.count);
        powerErrorFactor = ROUNDING_ERROR + ERROR_PER_ROW * curve.count * Math.sqrt(otherWeight);
    }

    /** Returns the rows that outweigh all others by far, in descending order of weight; usually none. */
    static int[] findHeavyRows(LightCurve curve) {
        double[] remainingWeights = Arrays.copyOf(curve.weights, curve.count);
        int[] rows = new int[MAXIMUM_HEAVY_ROW_COUNT];
        int heavyCount = 0;
        for (int rank = 0; rank < rows.length; rank++) {
            for (int row = 0; row < curve.count; row++) {
                rows[rank] = remainingWeights[row] > remainingWeights[rows[rank]] ? row : rows[rank];
            }
            remainingWeights[rows[rank]] = 0;
            double lightWeight = sumMagnitudes(remainingWeights, curve.count);
            if (lightWeight > 0 && lightWeight < MAXIMUM_LIGHT_FRACTION * curve.weights[rows[rank]]) {
                heavyCount = rank + 1;
            }
        }
        return Arrays.copyOf(rows, heavyCount);
    }

    @Override
    public void computeBlock(double minimumFrequency, int firstIndex) {
        double firstFrequency = minimumFrequency + frequencyStep * firstIndex;
        fundamental.computeSums(weights.coefficients(), firstFrequency, weights.sums());
        secondHarmonic.computeSums(weights.coefficients(), firstFrequency, harmonicSums);
        fundamental.computeSums(values.coefficients(), firstFrequency, values.sums());
        for (int slot = 0; slot < BLOCK_LENGTH; slot++) {
            frequencies[slot] = minimumFrequency + frequencyStep * (firstIndex + PowerBounds.getFrequencyIndex(slot));
        }
        for (int index = 0; index < heavyRows.length; index++) {
            // Time and frequency commute, so these are the bits that computePower uses.
            Phasors.computePhasors(
                    frequencies, 0, BLOCK_LENGTH, curve.times[heavyRows[index]], cosines[index], sines[index]);
        }
        for (int slot = 0; slot < BLOCK_LENGTH; slot++) {
            bounds[slot] = computeBound(slot);
        }
    }

    @Override
    public double getBound(int slot) {
        return bounds[slot];
    }

    @Override
    public int findSlot(int start, double power) {
        int slot = start;
        while (slot < BLOCK_LENGTH && bounds[slot] < power) {
            slot++;
        }
        return slot;
    }

    private double computeBound(int slot) {
        int element = slot / LANES;
        int offset = slot + element * LANES;
        double originX = cosines[0][slot];
        double originY = sines[0][slot];
        // The sums are rotated back by the heaviest row's phase and by the transform's shift.
        double cosine = originX * SHIFT_COSINES[element] - originY * SHIFT_SINES[element];
        double sine = originX * SHIFT_SINES[element] + originY * SHIFT_COSINES[element];
        double firstX = weights.magnitude() * rotateReal(weights.sums(), offset, cosine, sine);
        double firstY = weights.magnitude() * rotateImaginary(weights.sums(), offset, cosine, sine);
        double secondCosine = cosine * cosine - sine * sine;
        double secondX = weights.magnitude() * rotateReal(harmonicSums, offset, secondCosine, 2 * cosine * sine);
        double secondY = weights.magnitude() * rotateImaginary(harmonicSums, offset, secondCosine, 2 * cosine * sine);
        double sumX = firstX - weights.total();
        double sumY = firstY;
        double sumXx = 1.5 * weights.total() + 0.5 * secondX - 2 * firstX;
        double sumXy = 0.5 * secondY - firstY;
        double sumYy = 0.5 * (weights.total() - secondX);
        double projectionX = values.magnitude() * rotateReal(values.sums(), offset, cosine, sine) - values.total();
        double projectionY = values.magnitude() * rotateImaginary(values.sums(), offset, cosine, sine);
        for (int index = 1; index < heavyRows.length; index++) {
            double differenceX = cosines[index][slot] - originX;
            double differenceY = sines[index][slot] - originY;
            double x = differenceX * originX + differenceY * originY;
            double y = differenceY * originX - differenceX * originY;
            double weight = curve.weights[heavyRows[index]];
            sumX += weight * x;
            sumY += weight * y;
            sumXx += weight * x * x;
            sumXy += weight * x * y;
            sumYy += weight * y * y;
            projectionX += curve.weightedValues[heavyRows[index]] * x;
            projectionY += curve.weightedValues[heavyRows[index]] * y;
        }
        return boundPower(
                sumXx - sumX * sumX / totalWeight - covarianceError,
                sumXy - sumX * sumY / totalWeight,
                sumYy - sumY * sumY / totalWeight - covarianceError,
                projectionX,
                projectionY);
    }

    /** Solves by elimination, whose rounding is equivalent to a small error of C. */
    private double boundPower(
            double varianceX, double covariance, double varianceY, double projectionX, double projectionY) {
        double slope = covariance / varianceX;
        double orthogonalVariance = varianceY - slope * covariance;
        double orthogonalProjection = projectionY - slope * projectionX;
        double amplitudeY = orthogonalProjection / orthogonalVariance;
        double amplitude = Math.abs(projectionX / varianceX - slope * amplitudeY) + Math.abs(amplitudeY);
        double bound = projectionX * projectionX / varianceX
                + orthogonalProjection * amplitudeY
                + amplitude * (2 * projectionError + powerErrorFactor)
                + projectionError / varianceX * projectionError / orthogonalVariance * (varianceX + varianceY)
                + ROUNDING_ERROR
                + ERROR_PER_ROW * curve.count;
        return varianceX > 0 && orthogonalVariance > 0 && bound >= 0 ? bound : Double.POSITIVE_INFINITY;
    }

    private static double rotateReal(float[] sums, int offset, double cosine, double sine) {
        return sums[offset] * cosine + sums[offset + LANES] * sine;
    }

    private static double rotateImaginary(float[] sums, int offset, double cosine, double sine) {
        return sums[offset + LANES] * cosine - sums[offset] * sine;
    }

    private static double sumMagnitudes(double[] numbers, int count) {
        double sum = 0;
        for (int index = 0; index < count; index++) {
            sum += Math.abs(numbers[index]);
        }
        return sum;
    }
}
