package org.skyshard.executor.aggregate.periodogram;

import static org.skyshard.executor.aggregate.periodogram.NonuniformFft.BLOCK_LENGTH;

import java.util.Locale;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Finds the highest power of a floating-mean Lomb-Scargle periodogram on astropy's automatic frequency grid. It evaluates
 * {@link LightCurve#computePower} at every frequency that {@link BlockBounds} cannot exclude, so the approximation affects only the speed.
 */
public final class PeriodSearch {
    static final int SAMPLES_PER_PEAK = 5;

    /** Allows periods of one minute over ten years. */
    private static final int MAXIMUM_FREQUENCY_COUNT = 30_000_000;

    /** Beyond this, a double resolves a phase no better than the error bounds assume. */
    private static final double MAXIMUM_CYCLE_COUNT = 1e9;

    private static final int MAXIMUM_ROW_COUNT = 1_000_000;
    private static final int POINTS_PER_CANCELLATION_CHECK = 1 << 16;

    private final LightCurve curve;
    private final Runnable cancellationCheck;
    private final double minimumFrequency;
    private final double frequencyStep;
    private final int frequencyCount;
    private int bestIndex;
    private double bestPower = -1;
    private int uncheckedPointCount;

    /** Of equal powers, the one with the longest period. */
    public record Peak(double period, double power) {
        public static final Peak UNDEFINED = new Peak(Double.NaN, Double.NaN);
    }

    private PeriodSearch(LightCurve curve, double minimumPeriod, double maximumPeriod, Runnable cancellationCheck) {
        this.curve = curve;
        this.cancellationCheck = cancellationCheck;
        minimumFrequency = 1 / maximumPeriod;
        frequencyStep = 1 / curve.getBaseline() / SAMPLES_PER_PEAK;
        double count = 1 + Math.rint((1 / minimumPeriod - minimumFrequency) / frequencyStep);
        checkLimit(minimumPeriod, "frequencies", count, MAXIMUM_FREQUENCY_COUNT);
        checkLimit(minimumPeriod, "cycles", curve.getBaseline() / minimumPeriod, MAXIMUM_CYCLE_COUNT);
        frequencyCount = (int) count;
    }

    /** Throws if a light curve of {@code rowCount} rows is too large. */
    public static void checkRowCount(long rowCount) {
        if (rowCount > MAXIMUM_ROW_COUNT) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY,
                    String.format(
                            Locale.ROOT,
                            "a Lomb-Scargle periodogram takes at most %,d rows, but a group has %,d; group by the object's ID",
                            MAXIMUM_ROW_COUNT,
                            rowCount));
        }
    }

    /**
     * The times ascend, and the errors are positive.
     *
     * @param cancellationCheck throws to end the search
     */
    public static Peak findPeak(
            double[] times,
            double[] values,
            double[] errors,
            double minimumPeriod,
            double maximumPeriod,
            Runnable cancellationCheck) {
        try (ArrayLease lease = new ArrayLease()) {
            LightCurve curve = LightCurve.normalizeRows(times, values, errors, lease);
            return curve == null
                    ? Peak.UNDEFINED
                    : new PeriodSearch(curve, minimumPeriod, maximumPeriod, cancellationCheck).searchGrid(lease);
        }
    }

    private void checkLimit(double minimumPeriod, String unit, double count, double limit) {
        if (!(count <= limit)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY,
                    String.format(
                            Locale.ROOT,
                            "a Lomb-Scargle periodogram with min_period=%s over a time span of %.6g has %.3g %s, above the limit of %,.0f;"
                                    + " raise min_period, which has the unit of the time argument",
                            minimumPeriod,
                            curve.getBaseline(),
                            count,
                            unit,
                            limit));
        }
    }

    private Peak searchGrid(ArrayLease lease) {
        int[] heavyRows = HeavyRowBounds.findHeavyRows(curve);
        BlockBounds bounds = heavyRows.length == 0
                ? new PowerBounds(curve, frequencyStep, lease)
                : new HeavyRowBounds(curve, heavyRows, frequencyStep, lease);
        for (int start = 0; start < frequencyCount; start += BLOCK_LENGTH) {
            cancellationCheck.run();
            bounds.computeBlock(minimumFrequency, start);
            // The highest bound usually belongs to the block's peak, whose power then excludes all other frequencies.
            int highestSlot = findHighestSlot(bounds, frequencyCount - start);
            if (highestSlot >= 0) {
                evaluateFrequency(start + PowerBounds.getFrequencyIndex(highestSlot));
            }
            for (int slot = bounds.findSlot(0, bestPower);
                    slot < BLOCK_LENGTH;
                    slot = bounds.findSlot(slot + 1, bestPower)) {
                int index = start + PowerBounds.getFrequencyIndex(slot);
                if (index < frequencyCount && slot != highestSlot) {
                    evaluateFrequency(index);
                }
            }
        }
        return bestPower < 0 ? Peak.UNDEFINED : new Peak(1 / getFrequency(bestIndex), bestPower);
    }

    /** Returns the slot of the highest finite bound among the block's first {@code count} frequencies, or -1 if it is below the best power. */
    private int findHighestSlot(BlockBounds bounds, int count) {
        int highestSlot = -1;
        double highestBound = bestPower;
        for (int slot = bounds.findSlot(0, highestBound);
                slot < BLOCK_LENGTH;
                slot = bounds.findSlot(slot + 1, highestBound)) {
            if (PowerBounds.getFrequencyIndex(slot) < count && Double.isFinite(bounds.getBound(slot))) {
                highestSlot = slot;
                highestBound = bounds.getBound(slot);
            }
        }
        return highestSlot;
    }

    private void evaluateFrequency(int index) {
        uncheckedPointCount += curve.count;
        if (uncheckedPointCount >= POINTS_PER_CANCELLATION_CHECK) {
            uncheckedPointCount = 0;
            cancellationCheck.run();
        }
        double power = curve.computePower(getFrequency(index));
        if (power > bestPower || (power == bestPower && index < bestIndex)) {
            bestPower = power;
            bestIndex = index;
        }
    }

    private double getFrequency(int index) {
        return minimumFrequency + frequencyStep * index;
    }
}
