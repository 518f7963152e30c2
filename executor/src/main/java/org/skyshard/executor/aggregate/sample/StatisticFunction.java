package org.skyshard.executor.aggregate.sample;

import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.executor.aggregate.periodogram.PeriodSearch;
import org.skyshard.plan.AggregateFunction;

/** The statistics that need all rows of a group. Their results are DOUBLE. */
public enum StatisticFunction implements SampleFunction, SampleFunction.Evaluator {
    MAD(1),
    STETSON_K(2),
    VON_NEUMANN_ETA(2),
    LOMB_SCARGLE(5);

    private final int columnCount;

    StatisticFunction(int columnCount) {
        this.columnCount = columnCount;
    }

    @Override
    public Evaluator createEvaluator() {
        return this;
    }

    @Override
    public void appendResult(AggregateFunction function, double[] results, ColumnBuilder output) {
        output.appendDouble(results[function == AggregateFunction.LOMB_SCARGLE_POWER ? 1 : 0]);
    }

    @Override
    public int getColumnCount() {
        return columnCount;
    }

    @Override
    public boolean needsSortedRows() {
        return this != STETSON_K;
    }

    @Override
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
