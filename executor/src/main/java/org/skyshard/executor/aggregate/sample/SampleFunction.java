package org.skyshard.executor.aggregate.sample;

import org.jspecify.annotations.Nullable;
import org.skyshard.executor.aggregate.periodogram.PeriodSearch;
import org.skyshard.plan.AggregateFunction;

/** A computation over all rows of a group, which gives the results of one or more aggregate functions. */
public enum SampleFunction {
    MAD(1),
    STETSON_K(2),
    VON_NEUMANN_ETA(2),
    LOMB_SCARGLE(5);

    private final int columnCount;

    SampleFunction(int columnCount) {
        this.columnCount = columnCount;
    }

    public static @Nullable SampleFunction findFunction(AggregateFunction function) {
        return switch (function) {
            case MAD -> MAD;
            case STETSON_K -> STETSON_K;
            case VON_NEUMANN_ETA -> VON_NEUMANN_ETA;
            case LOMB_SCARGLE_PERIOD, LOMB_SCARGLE_POWER -> LOMB_SCARGLE;
            default -> null;
        };
    }

    /** Returns the index of a function's result in the array of {@link #evaluateSample}. */
    public static int getResultIndex(AggregateFunction function) {
        return function == AggregateFunction.LOMB_SCARGLE_POWER ? 1 : 0;
    }

    public int getColumnCount() {
        return columnCount;
    }

    public boolean needsSortedRows() {
        return this != STETSON_K;
    }

    /** NaN stands for NULL. */
    public double[] evaluateSample(Sample sample, Runnable cancellationCheck) {
        return switch (this) {
            case MAD -> new double[] {SampleStatistics.computeMad(sample)};
            case STETSON_K -> new double[] {SampleStatistics.computeStetsonK(sample)};
            case VON_NEUMANN_ETA -> new double[] {SampleStatistics.computeEta(sample)};
            case LOMB_SCARGLE -> {
                PeriodSearch.Peak peak = findPeak(sample, cancellationCheck);
                yield new double[] {peak.period(), peak.power()};
            }
        };
    }

    private PeriodSearch.Peak findPeak(Sample sample, Runnable cancellationCheck) {
        if (sample.rowCount() == 0) {
            return PeriodSearch.Peak.UNDEFINED;
        }
        PeriodSearch.checkRowCount(sample.rowCount());
        double[][] columns = sample.readColumns(columnCount);
        return PeriodSearch.findPeak(
                columns[0], columns[1], columns[2], columns[3][0], columns[4][0], cancellationCheck);
    }
}
