package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bytes that a task declares for a row that it computes from an array of 64 KiB. */
class ArrayRowBytesTest {
    private static final LargeValueQueries QUERIES = new LargeValueQueries(64);

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "ARRAY_SLICE(numbers, 1001, 1256); 2",
                "ARRAY_SLICE(numbers, id, 256); 2",
                "ARRAY_SLICE(numbers, -256, id - 1); 2",
                "ARRAY_SLICE(numbers, id + 1, id + 256); 2",
                "ARRAY_SLICE(numbers, id - 128, id + 127); 2",
                "CAST(ARRAY_SLICE(numbers, 1, 256) AS VARCHAR); 4",
                "ARRAY_SLICE(numbers, 1, 100000); 64",
                "ARRAY_SLICE(numbers, id + 1, id - 1); 64",
                "ARRAY_SLICE(numbers || numbers, 1, 256); 132",
                "ARRAY_AVG(ARRAY_SLICE(numbers, 2, -1)); 16",
                "CHAR_LENGTH(CAST(numbers AS VARCHAR)); 64"
            })
    void declaresTheSizeOfTheComputedArrays(String expression, long expectedKibibytes) {
        String sql = "SELECT %s FROM large WHERE id < 2".formatted(expression);
        AtomicLong declaredBytes = new AtomicLong();
        var _ = new PlanRunner(QUERIES.getRelease(), QUERIES.planQuery(sql), 1, 1L << 30) {
            @Override
            public void runWithWideRow(long rowBytes, Runnable work) {
                declaredBytes.accumulateAndGet(rowBytes, Math::max);
                work.run();
            }
        }.executePlan();

        assertThat(declaredBytes.get() >> 10).isEqualTo(expectedKibibytes);
    }
}
