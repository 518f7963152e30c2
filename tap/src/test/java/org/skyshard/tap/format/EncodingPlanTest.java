package org.skyshard.tap.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.tap.http.BufferBudget;

class EncodingPlanTest {
    @TempDir
    Path spillDirectory;

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 100, 1000})
    void fitsATerabyteOfParquetInTheBudgetOfAFourGigabyteHeap(int columnCount) {
        EncodingPlan plan = EncodingPlan.createPlan((1L << 40) / 4 / columnCount, columnCount, ResultFormat.PARQUET);
        assertThat(plan.getRequiredBytes()).isLessThan(1 << 30);
    }

    @Test
    void treatsFewLongValuesAsADownload() {
        StreamedResult result = new StreamedResult(
                "dr1",
                List.of(new ColumnSchema("flux", DataType.REAL_ARRAY)),
                3000,
                false,
                (_, _) -> BatchSource.of(List.of()),
                () -> {});
        EncodingPlan smallPlan = EncodingPlan.createPlan(result.setByteCount(16 << 20), ResultFormat.PARQUET);
        EncodingPlan largePlan = EncodingPlan.createPlan(result.setByteCount(46 << 20), ResultFormat.PARQUET);
        assertThat(smallPlan.interactive()).isTrue();
        assertThat(largePlan.interactive()).isFalse();
        assertThat(largePlan)
                .usingRecursiveComparison()
                .ignoringFields("interactive")
                .isEqualTo(smallPlan);
    }

    @Test
    void refusesRowGroupsThatExceedTheFreeMemory() throws IOException {
        EncodingPlan plan = EncodingPlan.createPlan(250_000_000, 1000, ResultFormat.PARQUET);
        try (SegmentPipeline small = new SegmentPipeline(
                        1,
                        new BufferBudget(MemoryPool.createStandalone(288 << 20)),
                        MemoryPool.createStandalone(192 << 20),
                        spillDirectory,
                        Duration.ofMillis(1));
                SegmentPipeline large = new SegmentPipeline(
                        1,
                        new BufferBudget(MemoryPool.createStandalone(1152 << 20)),
                        MemoryPool.createStandalone(768 << 20),
                        spillDirectory,
                        Duration.ofMillis(1));
                SegmentPipeline.Run _ = large.reserveRun("alice", plan, (_, _) -> {})) {
            assertThatThrownBy(() -> small.reserveRun("alice", plan, (_, _) -> {}))
                    .hasMessageContainingAll("more than download_memory_bytes", "results/parts");
            assertThatThrownBy(() -> large.reserveRun("alice", plan, (_, _) -> {}))
                    .hasMessageContaining("other downloads");
        }
    }
}
