package org.skyshard.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.ValueType;

/** The large terms of a long run cancel, so the results depend on every bit of the small ones. */
class LongRunResidualsTest {
    private static final int ROW_COUNT = 10_002;
    private static final List<DataType> TYPES = List.of(DataType.DOUBLE, DataType.DOUBLE);

    @ParameterizedTest
    @CsvSource({"400, -30", "400, -60", "400, -150", "400, -500", "150, -60", "3, -60"})
    void addsAllBitsOfSmallTerms(int pairsPerSmallTerm, int smallExponent, @TempDir Path spillDirectory) {
        Random random = new Random(pairsPerSmallTerm + smallExponent);
        double[] values = new double[ROW_COUNT];
        double[] factors = new double[ROW_COUNT];
        BigDecimal sum = BigDecimal.ZERO;
        BigDecimal factorSum = BigDecimal.ZERO;
        BigDecimal productSum = BigDecimal.ZERO;
        for (int row = 0; row < ROW_COUNT; row += 2) {
            factors[row] = random.nextDouble(1, 2);
            factors[row + 1] = factors[row];
            factorSum = factorSum.add(new BigDecimal(2 * factors[row]));
            if (random.nextInt(pairsPerSmallTerm) == 0) {
                values[row] = Math.scalb(random.nextGaussian(), smallExponent);
                sum = sum.add(new BigDecimal(values[row]));
                productSum = productSum.add(new BigDecimal(values[row]).multiply(new BigDecimal(factors[row])));
            } else {
                values[row] = random.nextDouble(1, 1000);
                values[row + 1] = -values[row];
            }
        }
        PlanNode node = PlanNode.newBuilder()
                .addInputs(OperatorHarness.createInput(TYPES))
                .setAggregate(Aggregate.newBuilder()
                        .setMode(Aggregate.Mode.COMPLETE)
                        .addCalls(RandomRows.createCall(AggregateFunction.SUM, TYPES, List.of(0)))
                        .addCalls(RandomRows.createCall(AggregateFunction.COVAR_POP, TYPES, List.of(0, 1))))
                .addAllOutputTypes(List.of(ValueType.DOUBLE, ValueType.DOUBLE))
                .build();
        RowBatch batch =
                new PlainRowBatch(new Batch(ROW_COUNT, List.of(new DoubleColumn(values), new DoubleColumn(factors))));

        List<List<Object>> results = OperatorHarness.toRows(
                new OperatorHarness(spillDirectory, 1L << 30, random).createOutput(node, List.of(batch)));

        BigDecimal count = BigDecimal.valueOf(ROW_COUNT);
        BigDecimal expectedCovariance =
                productSum.multiply(count).subtract(sum.multiply(factorSum)).divide(count.pow(2), new MathContext(80));
        assertThat(results).containsExactly(List.of(sum.doubleValue(), expectedCovariance.doubleValue()));
    }
}
