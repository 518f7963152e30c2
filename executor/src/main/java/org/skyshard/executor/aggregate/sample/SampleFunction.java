package org.skyshard.executor.aggregate.sample;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;

/** A computation over all rows of a group, which gives the results of one or more aggregate calls. Equal objects give equal results. */
public interface SampleFunction {
    /** For one thread. */
    interface Evaluator {
        /** Returns the numbers that {@link #appendResult} reads. */
        double[] evaluateSample(Sample sample, Runnable cancellationCheck);
    }

    static @Nullable SampleFunction findFunction(AggregateCall call) {
        return switch (call.getFunction()) {
            case MAD -> StatisticFunction.MAD;
            case STETSON_K -> StatisticFunction.STETSON_K;
            case VON_NEUMANN_ETA -> StatisticFunction.VON_NEUMANN_ETA;
            case LOMB_SCARGLE_PERIOD, LOMB_SCARGLE_POWER -> StatisticFunction.LOMB_SCARGLE;
            case LEAST_SQUARES -> new FitFunction(call.getFitModel(), call.getArgumentColumnsCount());
            default -> null;
        };
    }

    int getColumnCount();

    /** Returns the number of leading columns in which a NULL skips the row. */
    default int getRequiredColumnCount() {
        return getColumnCount();
    }

    boolean needsSortedRows();

    Evaluator createEvaluator();

    void appendResult(AggregateFunction function, double[] results, ColumnBuilder output);
}
