package org.skyshard.executor.aggregate.sample;

import com.google.common.base.Suppliers;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.executor.aggregate.fit.FitProgram;
import org.skyshard.executor.aggregate.fit.LeastSquares;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.FitModel;

/** LEAST_SQUARES. Its rows are sorted, so that the rounding of its sums does not depend on their input order. */
final class FitFunction implements SampleFunction {
    private final FitModel model;
    private final int columnCount;
    private final Supplier<FitProgram> program;

    FitFunction(FitModel model, int columnCount) {
        this.model = model;
        this.columnCount = columnCount;
        program = Suppliers.memoize(() -> new FitProgram(model, columnCount));
    }

    @Override
    public int getColumnCount() {
        return columnCount;
    }

    @Override
    public int getRequiredColumnCount() {
        return 2;
    }

    @Override
    public boolean needsSortedRows() {
        return true;
    }

    @Override
    public Evaluator createEvaluator() {
        LeastSquares solver = new LeastSquares(program.get());
        return (sample, cancellationCheck) -> solver.fitRows(new SampleRows(sample), cancellationCheck);
    }

    @Override
    public void appendResult(AggregateFunction function, double[] results, ColumnBuilder output) {
        if (results.length == 0) {
            output.appendNull();
            return;
        }
        ArrayEncoder array = new ArrayEncoder(DataType.DOUBLE_ARRAY);
        for (double result : results) {
            array.appendDouble(result + 0.0);
        }
        array.finishArray(output);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FitFunction fit && model.equals(fit.model) && columnCount == fit.columnCount;
    }

    @Override
    public int hashCode() {
        return model.hashCode();
    }

    private record SampleRows(Sample sample) implements LeastSquares.Rows {
        @Override
        public long getRowCount() {
            return sample.rowCount();
        }

        @Override
        public void readBlocks(double[][] target, int blockRowCount, IntConsumer consumer) {
            try (SampleCursor cursor = sample.openCursor()) {
                for (int rowCount; (rowCount = cursor.copyRows(target, blockRowCount)) > 0; ) {
                    consumer.accept(rowCount);
                }
            }
        }
    }
}
