package org.skyshard.executor.aggregate.range;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowSelection;

class FrameSumsTest {
    private static final int ROW_COUNT = 1100;

    /** Values of one binade often have a sum or a mean on the midpoint of two doubles. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 6, 7, 63, 64, 700})
    void roundsSumsAndMeansOnce(int width) {
        Random random = new Random(width);
        for (int exponentRange : new int[] {1, 2, 12, 28}) {
            double[] values = new double[ROW_COUNT];
            Arrays.setAll(
                    values,
                    _ -> random.nextInt(9) == 0
                            ? Double.NaN
                            : Math.scalb(random.nextDouble(1, 2), random.nextInt(exponentRange))
                                    * (exponentRange > 1 && random.nextBoolean() ? -1 : 1));
            Ranges frames = createFrames(width);
            double[] sums = new double[ROW_COUNT];
            double[] means = new double[ROW_COUNT];
            for (int row = 0; row < ROW_COUNT; row++) {
                double[] terms = Arrays.stream(values, frames.starts()[row], frames.ends()[row])
                        .filter(Double::isFinite)
                        .toArray();
                BigDecimal sum =
                        Arrays.stream(terms).mapToObj(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
                sums[row] = terms.length == 0 ? Double.NaN : sum.doubleValue();
                means[row] = terms.length == 0
                        ? Double.NaN
                        : sum.divide(BigDecimal.valueOf(terms.length), new MathContext(200))
                                .doubleValue();
            }
            assertThat(computeSums(values, false, frames)).containsExactly(sums);
            assertThat(computeSums(values, true, frames)).containsExactly(means);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {1e-30, 1e30, Double.MIN_VALUE, Double.POSITIVE_INFINITY})
    void refusesAWideRangeOfMagnitudes(double outlier) {
        double[] values = new double[ROW_COUNT];
        Arrays.fill(values, 0.1);
        values[5] = outlier;
        assertThat(computeSums(values, true, createFrames(3))).isNull();
    }

    @Test
    void sumsNegativeZerosToZero() {
        double[] values = new double[ROW_COUNT];
        Arrays.fill(values, -0.0);
        double[] expected = new double[ROW_COUNT];
        expected[0] = Double.NaN;
        assertThat(computeSums(values, true, createFrames(3))).containsExactly(expected);
    }

    /** Each frame has up to {@code width} preceding rows. */
    private static Ranges createFrames(int width) {
        return new Ranges(
                IntStream.range(0, ROW_COUNT)
                        .map(row -> Math.max(0, row - width))
                        .toArray(),
                IntStream.range(0, ROW_COUNT).toArray());
    }

    private static double @Nullable [] computeSums(double[] values, boolean isMean, Ranges frames) {
        try (ArrayLease lease = new ArrayLease()) {
            InputRows rows = InputRows.createFromSelection(RowSelection.createAll(ROW_COUNT), ROW_COUNT);
            ColumnVector results = FrameSums.computeSums(
                    new DoubleColumn(values),
                    isMean,
                    rows,
                    rows.createValidBitmap(lease),
                    frames.starts(),
                    frames.ends(),
                    ROW_COUNT,
                    lease);
            return results == null ? null : Arrays.copyOf(((DoubleColumn) results).values(), ROW_COUNT);
        }
    }
}
