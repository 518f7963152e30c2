package org.skyshard.executor.aggregate.periodogram;

import com.google.common.math.IntMath;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.operator.ArrayLease;

/**
 * A normalized light curve: times start at 0, the weights sum to 1, and the values have the weighted mean 0 and variance 1.
 * Successive points are far apart in time, so that they add to different cells of a {@link NonuniformFft}.
 * Its {@link #computePower} defines the bits of every result. For one thread.
 */
final class LightCurve {
    /** A sinusoid with an offset fits any three points at every frequency. */
    private static final int MINIMUM_DISTINCT_TIME_COUNT = 4;

    /** A basis function is rounding noise if its deviation is below this for each cycle of the baseline. */
    private static final double NOISE_PER_CYCLE = 1e-13;

    private static final double GOLDEN_SECTION = 0.6180339887;

    final int count;
    final double[] times;
    final double[] weights;
    final double[] weightedValues;
    private final double baseline;
    private final double[] cosines;
    private final double[] sines;

    private LightCurve(int count, double baseline, ArrayLease lease) {
        this.baseline = baseline;
        this.count = count;
        times = lease.takeDoubles(count);
        weights = lease.takeDoubles(count);
        weightedValues = lease.takeDoubles(count);
        cosines = lease.takeDoubles(count);
        sines = lease.takeDoubles(count);
    }

    /** Returns null if there are too few distinct times, or the values are constant, or a time or value is infinite. */
    static @Nullable LightCurve normalizeRows(double[] times, double[] values, double[] errors, ArrayLease lease) {
        int count = times.length;
        int distinctCount = 1;
        int mostPreciseRow = 0;
        for (int i = 1; i < count; i++) {
            distinctCount += times[i] > times[i - 1] ? 1 : 0;
            mostPreciseRow = errors[i] < errors[mostPreciseRow] ? i : mostPreciseRow;
        }
        if (distinctCount < MINIMUM_DISTINCT_TIME_COUNT || !Double.isFinite(times[count - 1] - times[0])) {
            return null;
        }
        LightCurve curve = new LightCurve(count, times[count - 1] - times[0], lease);
        double origin = values[mostPreciseRow];
        double weightSum = 0;
        double offsetSum = 0;
        for (int i = 0; i < count; i++) {
            double precision = errors[mostPreciseRow] / errors[i];
            curve.times[i] = times[i] - times[0];
            curve.weights[i] = precision * precision;
            weightSum += curve.weights[i];
            offsetSum += curve.weights[i] * (values[i] - origin);
        }
        double meanOffset = offsetSum / weightSum;
        double variance = 0;
        for (int i = 0; i < count; i++) {
            double deviation = values[i] - origin - meanOffset;
            curve.weights[i] /= weightSum;
            curve.weightedValues[i] = curve.weights[i] * deviation;
            variance += curve.weightedValues[i] * deviation;
        }
        double scale = 1 / Math.sqrt(variance);
        for (int i = 0; i < count; i++) {
            curve.weightedValues[i] *= scale;
        }
        curve.interleavePoints();
        return variance > 0 && Double.isFinite(variance) ? curve : null;
    }

    double getBaseline() {
        return baseline;
    }

    /** Returns the fraction of the variance that the best sinusoid of this frequency, with an offset, explains. */
    double computePower(double frequency) {
        Phasors.computePhasors(times, 0, count, frequency, cosines, sines);
        double cosineVariance = subtractMean(cosines);
        double sineVariance = subtractMean(sines);
        double noise = NOISE_PER_CYCLE * (1 + frequency * getBaseline());
        double power = cosineVariance >= sineVariance
                ? projectValues(cosines, cosineVariance, sines, noise * noise)
                : projectValues(sines, sineVariance, cosines, noise * noise);
        return Math.min(1, power);
    }

    /** A stride near the golden section of the count spreads any range of points evenly. */
    private void interleavePoints() {
        int stride = (int) (GOLDEN_SECTION * count);
        while (IntMath.gcd(stride, count) != 1) {
            stride++;
        }
        for (double[] column : List.of(times, weights, weightedValues)) {
            double[] source = Arrays.copyOf(column, count);
            for (int i = 0, sourceIndex = 0; i < count; i++, sourceIndex = (sourceIndex + stride) % count) {
                column[i] = source[sourceIndex];
            }
        }
    }

    /** Returns the weighted variance of {@code basis}. */
    private double subtractMean(double[] basis) {
        double mean = 0;
        for (int i = 0; i < count; i++) {
            mean += weights[i] * basis[i];
        }
        double variance = 0;
        for (int i = 0; i < count; i++) {
            basis[i] -= mean;
            variance += weights[i] * basis[i] * basis[i];
        }
        return variance;
    }

    /** Orthogonalizes {@code second} against {@code first}. A regular cadence makes either vanish at its aliases, where it is omitted. */
    private double projectValues(double[] first, double firstVariance, double[] second, double minimumVariance) {
        if (firstVariance <= minimumVariance) {
            return 0;
        }
        double covariance = 0;
        double firstProjection = 0;
        for (int i = 0; i < count; i++) {
            covariance += weights[i] * first[i] * second[i];
            firstProjection += weightedValues[i] * first[i];
        }
        double slope = covariance / firstVariance;
        double secondVariance = 0;
        double secondProjection = 0;
        for (int i = 0; i < count; i++) {
            double orthogonal = second[i] - slope * first[i];
            secondVariance += weights[i] * orthogonal * orthogonal;
            secondProjection += weightedValues[i] * orthogonal;
        }
        return firstProjection * firstProjection / firstVariance
                + (secondVariance <= minimumVariance ? 0 : secondProjection * secondProjection / secondVariance);
    }
}
