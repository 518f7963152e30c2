package org.skyshard.executor.aggregate.accumulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.rank.PercentileRanks;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.ValueType;

class RealPercentilesTest {
    private static final float[] SPECIAL_VALUES = {
        0f, -0f, 1f, Float.NaN, Float.MIN_VALUE, -Float.MAX_VALUE, Float.POSITIVE_INFINITY
    };

    @Test
    void equalsThePercentileOfTheSortedValues() {
        Random random = new Random(1);
        for (int round = 0; round < 5000; round++) {
            float[] values = new float[1 + random.nextInt(round % 50 == 0 ? 20_000 : 300)];
            int specialPercent = List.of(0, 20, 100).get(round % 3);
            for (int row = 0; row < values.length; row++) {
                values[row] = random.nextInt(100) < specialPercent
                        ? SPECIAL_VALUES[random.nextInt(SPECIAL_VALUES.length)]
                        : (float) random.nextGaussian();
            }
            long[] valid =
                    random.longs(Bitmaps.getWordCount(values.length) + 1L).toArray();
            int start = random.nextInt(values.length) / 4;
            int end = values.length - random.nextInt(values.length) / 4;
            AggregateCall call = AggregateCall.newBuilder()
                    .setFunction(AggregateFunction.PERCENTILE_CONT)
                    .addArgumentColumns(0)
                    .setResultType(ValueType.DOUBLE)
                    .setFraction(random.nextInt(11) / 10.0)
                    .setDescending(random.nextBoolean())
                    .build();
            double[] sorted = IntStream.range(start, end)
                    .filter(row -> Bitmaps.isSet(valid, row) && !Float.isNaN(values[row]))
                    .mapToDouble(row -> values[row] + 0.0)
                    .sorted()
                    .toArray();
            RowBatch batch = new PlainRowBatch(new Batch(values.length, List.of(new FloatColumn(values))));
            try (ArrayLease lease = new ArrayLease()) {
                RealPercentiles percentiles = new RealPercentiles(
                        call, batch, InputRows.createFromSelection(batch.getSelection(), values.length), valid, lease);
                percentiles.appendGroup(start, end);
                assertThat(percentiles.buildResults().getObject(0))
                        .as("round %d", round)
                        .isEqualTo(computeExpected(call, sorted));
            }
        }
    }

    private static Double computeExpected(AggregateCall call, double[] sorted) {
        if (sorted.length == 0) {
            return null;
        }
        PercentileRanks ranks = PercentileRanks.computeRanks(call, sorted.length);
        return ranks.interpolateValues(sorted[(int) ranks.lower()], sorted[(int) ranks.upper()]);
    }
}
