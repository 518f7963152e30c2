package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.storage.release.ReleaseManifest;

/** Simulates loads of a fraction of each survey. docs/metadata-scale.md lists the system properties for the full sizes. */
class LoadSimulationTest {
    @Test
    void boundsUnitsByCoresAndGivesChunksOfAboutThreeGigabytes() {
        int terabytes = Integer.getInteger("skyshard.terabytes", 6);
        ReleaseManifest manifest = runLoad(new LoadSimulation.Survey(
                        40_000_000_000L * terabytes / 600, 50, 220, false, 600_000_000, terabytes / 2))
                .manifest();

        assertThat(1000.0 * terabytes / manifest.getChunkCount()).isBetween(1.5, 6.0);
    }

    @Test
    void keepsATenYearSurveyWithinTheLimitsOfFilesAndMessages() {
        int terabytes = Integer.getInteger("skyshard.deep_terabytes", 1);
        LoadSimulation.Survey survey = new LoadSimulation.Survey(
                47_000_000_000L * terabytes / 9000,
                1277,
                147,
                true,
                9_000_000_000L,
                Integer.getInteger("simulation.workers", 8));
        LoadSimulation.Outcome outcome = runLoad(survey);
        ReleaseManifest manifest = outcome.manifest();
        Placement placement = outcome.placement();
        LongSummaryStatistics chunkRowCounts = IntStream.range(0, manifest.getChunkCount())
                .mapToLong(chunk -> manifest.getRowCount(chunk, "detection"))
                .summaryStatistics();
        LongSummaryStatistics workerFileCounts =
                sumByWorker(placement, unit -> manifest.getUnitFiles(unit).size());
        LongSummaryStatistics workerBytes = sumByWorker(placement, manifest::getUnitBytes);
        System.out.printf(
                "manifest %d bytes, placement %d bytes%nchunk rows %s%nworker files %s%nworker bytes %s%n",
                manifest.toBytes().length, placement.toBytes().length, chunkRowCounts, workerFileCounts, workerBytes);

        assertThat(chunkRowCounts.getSum()).isEqualTo(survey.getRowCount(1)).isGreaterThan(Integer.MAX_VALUE);
        assertThat(chunkRowCounts.getMax()).isLessThan(Integer.MAX_VALUE / 2);
        assertThat(manifest.getChunkCount()).isLessThanOrEqualTo(200_000);
        assertThat(manifest.toBytes().length).isLessThan(200 * manifest.getUnitCount());
        // FileCache keeps 16,384 files open.
        assertThat(workerFileCounts.getMax()).isLessThan(16_384);
        assertThat((double) workerBytes.getMax()).isLessThan(1.1 * workerBytes.getAverage());
    }

    private static LoadSimulation.Outcome runLoad(LoadSimulation.Survey survey) {
        LoadSimulation.Outcome outcome = new LoadSimulation(survey).runLoad();
        assertThat(outcome.placement().getUnitCount())
                .isEqualTo(outcome.manifest().getUnitCount());
        assertThat(outcome.largestMessageBytes()).isLessThan(RpcChannels.MAX_MESSAGE_BYTES / 8);
        for (Phase phase :
                List.of(Phase.INSPECT, Phase.READ_KEYS, Phase.ASSIGN_CHUNKS, Phase.ROUTE_ROWS, Phase.GROUP_INDEX)) {
            assertThat(outcome.unitCounts().get(phase))
                    .isBetween(survey.workerCount(), 3 * LoadSimulation.CORES_PER_WORKER * survey.workerCount() + 1);
        }
        return outcome;
    }

    private static LongSummaryStatistics sumByWorker(Placement placement, IntToLongFunction getUnitValue) {
        return placement.getWorkerIds().stream()
                .mapToLong(id -> IntStream.of(placement.findUnits(id))
                        .mapToLong(getUnitValue)
                        .sum())
                .summaryStatistics();
    }
}
