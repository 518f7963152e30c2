package org.skyshard.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failovers and the return of displaced chunks converge, with the default timeouts. */
class RebalancingTest {
    private static final int WORKER_COUNT = 211;
    private static final int JOB_COUNT = 3;
    private static final long STEP_NANOS = Duration.ofMillis(250).toNanos();

    private final LongJobSimulation simulation = new LongJobSimulation(0, WORKER_COUNT);
    private final List<SimulatedConvoy> workers = List.copyOf(simulation.workers.values());
    private final List<QueryExecution> jobs = simulation.createJobs(JOB_COUNT, SchedulerSettings.DEFAULT);
    private final Multiset<String> startedTasks = HashMultiset.create();

    @BeforeEach
    void startJobs() {
        runSeconds(2);
        simulation.requestListener = (workerId, _) -> startedTasks.add(workerId);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void restoresTheAssignmentAfterAllWorkersRestartInBatches(long seed) {
        Random random = new Random(seed);
        workers.forEach(worker -> worker.killProcess(
                Duration.ofSeconds(4 + 3 * random.nextLong(4)).toNanos()));

        runSeconds(25);

        assertThat(startedTasks.size()).isLessThan(2 * JOB_COUNT * WORKER_COUNT);
        assertThat(simulation.forcedYieldCount).isLessThan(WORKER_COUNT);
        workers.forEach(RebalancingTest::assertHasItsOwnShare);
    }

    @Test
    void movesNoChunkWhileMostWorkersAreSilent() {
        workers.subList(10, WORKER_COUNT)
                .forEach(worker ->
                        worker.silentUntilNanos = Duration.ofSeconds(30).toNanos());

        runSeconds(35);

        assertThat(startedTasks.size()).isZero();
    }

    @Test
    void abandonsSilentMinorityAtTheHeartbeatTimeout() {
        List<SimulatedConvoy> silentWorkers = workers.subList(0, WORKER_COUNT / 3);
        silentWorkers.forEach(worker -> worker.silentUntilNanos = Long.MAX_VALUE);

        runSeconds(SchedulerSettings.DEFAULT.heartbeatTimeout().toSeconds());
        simulation.runStep(jobs);

        assertThat(silentWorkers).allMatch(worker -> worker.getTaskCount() == 0);
    }

    @Test
    void backsOffFromWorkerThatOnlyAnswersProbes() {
        workers.getFirst().silentUntilNanos = Long.MAX_VALUE;

        runSeconds(120);

        // After 2, 8 and 32 s.
        assertThat(startedTasks.count(workers.getFirst().id)).isEqualTo(3 * JOB_COUNT);
    }

    @Test
    void returnsChunksAtLimitedRateWithOneRequestForAllScans() {
        List<SimulatedConvoy> restartedWorkers = List.of(
                workers.get(0), workers.get(1), workers.get(3), workers.get(13), workers.get(20), workers.get(31));
        restartedWorkers.forEach(
                worker -> worker.killProcess(Duration.ofSeconds(4).toNanos()));

        for (int second = 0; second < 10; second++) {
            simulation.forcedYieldCount = 0;
            runSeconds(1);
            // Two workers, with 20 peers each.
            assertThat(simulation.forcedYieldCount).isLessThanOrEqualTo(40);
        }

        restartedWorkers.forEach(RebalancingTest::assertHasItsOwnShare);
    }

    @Test
    void refillsTheTransferBudgetAtFixedRate() {
        TransferOffers loads = new TransferOffers();
        assertThat(exhaustTransferBudget(loads, 0)).isEqualTo(2000);
        assertThat(exhaustTransferBudget(loads, Duration.ofSeconds(1).toNanos()))
                .isEqualTo(500);
        assertThat(exhaustTransferBudget(loads, Duration.ofHours(1).toNanos())).isEqualTo(2000);
    }

    private static int exhaustTransferBudget(TransferOffers loads, long nanos) {
        int taskCount = 0;
        for (; loads.hasTransferBudget(nanos); taskCount++) {
            loads.chargeTransferTask(nanos);
        }
        return taskCount;
    }

    private static void assertHasItsOwnShare(SimulatedConvoy worker) {
        int chunkCount = LongJobSimulation.CHUNK_COUNT / WORKER_COUNT;
        assertThat(worker.listPendingChunks().getCardinality()).isBetween(chunkCount * 9 / 10, chunkCount + 1);
    }

    private void runSeconds(long seconds) {
        long endNanos = simulation.nanos + Duration.ofSeconds(seconds).toNanos();
        for (; simulation.nanos < endNanos; simulation.nanos += STEP_NANOS) {
            simulation.runStep(jobs);
        }
    }
}
