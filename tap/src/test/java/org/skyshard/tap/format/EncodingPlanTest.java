package org.skyshard.tap.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodingPlanTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 10, 100, 1000})
    void fitsATerabyteOfParquetInTheBudgetOfAFourGigabyteHeap(int columnCount) {
        EncodingPlan plan = EncodingPlan.createPlan((1L << 40) / 4 / columnCount, columnCount, ResultFormat.PARQUET);
        assertThat(plan.getRequiredBytes()).isLessThan(1 << 30);
    }

    @Test
    void refusesRowGroupsThatExceedTheBudget() {
        EncodingPlan plan = EncodingPlan.createPlan(250_000_000, 1000, ResultFormat.PARQUET);
        assertThatThrownBy(() -> plan.checkMemory(256 << 20))
                .hasMessageContainingAll("download_memory_bytes", "results/parts");
    }
}
