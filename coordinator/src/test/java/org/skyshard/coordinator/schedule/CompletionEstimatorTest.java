package org.skyshard.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageModel;

/** Each stage reads the one before it. */
class CompletionEstimatorTest {
    private final List<StageExecution> stages = new ArrayList<>();
    private final Map<Integer, StageChunks> stageChunks = new HashMap<>();

    private StageExecution addStage(Stage.Builder stage, int unitCount, long scannedBytes) {
        RoaringBitmap units = RoaringBitmap.bitmapOfRange(0, unitCount);
        StageExecution execution = new StageExecution(
                stages.size(),
                stage.build(),
                units,
                new InlineBudget(MemoryPool.createStandalone(1 << 30)),
                new FailedLinks());
        if (!stages.isEmpty()) {
            execution.inputs.add(stages.getLast());
        }
        stageChunks.put(execution.id, new StageChunks(units, Map.of(), 0, scannedBytes, false));
        stages.add(execution);
        return execution;
    }

    private StageExecution addScan(long scannedBytes) {
        return addStage(Stage.newBuilder().setKind(Stage.Kind.CHUNKS), 100, scannedBytes);
    }

    private static void completeUnits(StageExecution stage, int unitCount, int startSeconds, int endSeconds) {
        RoaringBitmap units = RoaringBitmap.bitmapOfRange(0, unitCount);
        stage.accept(
                units, Partial.newBuilder().setUnits(UnitSets.encode(units)).build());
        stage.firstElapsedNanos = Duration.ofSeconds(startSeconds).toNanos();
        stage.completionElapsedNanos = Duration.ofSeconds(endSeconds).toNanos();
    }

    private long estimateSeconds(int elapsedSeconds) {
        return Math.round(CompletionEstimator.estimateRemainingNanos(
                        stages, stageChunks, Duration.ofSeconds(elapsedSeconds).toNanos())
                / 1e9);
    }

    @Test
    void trivialUnitsDoNotSetTheRateOfAScan() {
        completeUnits(addStage(Stage.newBuilder().setKind(Stage.Kind.PARTITIONS), 1000, 0), 1000, 0, 1);
        StageExecution scan = addScan(1000);
        addStage(Stage.newBuilder().setKind(Stage.Kind.PARTITIONS), 1000, 0);
        assertThat(estimateSeconds(10)).isZero();

        completeUnits(scan, 1, 1, 0);
        assertThat(estimateSeconds(101)).isEqualTo(9900);
    }

    @Test
    void laterScanCostsInProportionToItsBytes() {
        completeUnits(addScan(1000), 50, 0, 0);
        addScan(50_000);
        assertThat(estimateSeconds(10)).isEqualTo(10 + 1000);
    }

    @Test
    void givesNoEstimateBeforeAnExpensiveStageHasBegun() {
        completeUnits(addScan(1000), 50, 0, 0);
        addStage(
                Stage.newBuilder()
                        .setKind(Stage.Kind.CHUNKS)
                        .addModels(StageModel.newBuilder().setExpensive(true)),
                100,
                1000);
        assertThat(estimateSeconds(10)).isZero();
    }
}
