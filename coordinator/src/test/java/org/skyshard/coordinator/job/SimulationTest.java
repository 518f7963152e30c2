package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.ErrorCode;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.exchange.protocol.Failure;

class SimulationTest {
    private static final int SCHEDULE_COUNT = Integer.getInteger("simulation.schedules", 10_000);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsInvariantsUnderRandomFaults(boolean usesStreams) {
        List<JobRecord> records = LongStream.range(0, SCHEDULE_COUNT)
                .parallel()
                .mapToObj(seed -> runSchedule(seed, usesStreams))
                .toList();
        assertThat(records.stream()
                        .filter(record -> record.getPhase() == JobRecord.Phase.COMPLETED && record.getEpoch() > 1)
                        .count())
                .isGreaterThan(SCHEDULE_COUNT / 10);
        assertThat(records.stream()
                        .filter(record -> record.getPhase() == JobRecord.Phase.ERROR)
                        .count())
                .isBetween(SCHEDULE_COUNT / 50L, SCHEDULE_COUNT / 6L);
    }

    @Test
    void failsAQueryThatHarmsItsWorkersByName() {
        for (long seed = 0; seed < 100; seed++) {
            Simulation heapErrors = new Simulation(seed);
            assertThat(heapErrors.runPoisonedJob(Simulation.Poison.HEAP_ERROR))
                    .contains("needs more memory than worker-");
            assertThat(heapErrors.poisonCount).isBetween(3, 6);
            Simulation crashes = new Simulation(seed);
            assertThat(crashes.runPoisonedJob(Simulation.Poison.CRASH))
                    .contains("lost its node 8 times", "at chunks [0");
            assertThat(crashes.poisonCount).isLessThan(25);
        }
    }

    /** The other workers have two replicas of every chunk. */
    @Test
    void completesAJobWhileOneWorkerIsIsolatedFromItsPeers() {
        for (long seed = 0; seed < 100; seed++) {
            JobRecord record = new Simulation(seed).runWithIsolatedWorker("worker-0");
            assertThat(record.getPhase())
                    .as("seed %d: %s", seed, record.getError().getMessage())
                    .isEqualTo(JobRecord.Phase.COMPLETED);
        }
    }

    @Test
    void completesManySuccessiveExchangesWhileOneWorkerIsIsolatedFromItsPeers() {
        for (long seed = 0; seed < 100; seed++) {
            Simulation simulation = new Simulation(seed);
            simulation.planExchanges(30);
            JobRecord record = simulation.runWithIsolatedWorker("worker-0");
            assertThat(record.getPhase())
                    .as("seed %d: %s", seed, record.getError().getMessage())
                    .isEqualTo(JobRecord.Phase.COMPLETED);
        }
    }

    @Test
    void reportsARetryableErrorIfNoWorkerCanReadFromTheOwner() {
        for (long seed = 0; seed < 20; seed++) {
            assertThat(new Simulation(seed).runWithUnreachableOwner().getError())
                    .extracting(Failure::getCode, error -> error.getMessage().contains("workers cannot read"))
                    .containsExactly("UNAVAILABLE", true);
        }
    }

    /** A worker of an earlier version reports a newer format as INVALID_INPUT. */
    @ParameterizedTest
    @EnumSource(names = {"INTERNAL", "INVALID_INPUT"})
    void failsAJobOnlyIfOtherWorkersRepeatAnError(ErrorCode code) {
        for (long seed = 0; seed < 100; seed++) {
            Simulation localError = new Simulation(seed);
            localError.errorsByWorker.put("worker-0", code);
            assertThat(localError.runWithoutRandomFaults().getPhase()).isEqualTo(JobRecord.Phase.COMPLETED);
            Simulation commonError = new Simulation(seed);
            commonError.workers.keySet().forEach(id -> commonError.errorsByWorker.put(id, code));
            assertThat(commonError.runWithoutRandomFaults().getError().getCode())
                    .isEqualTo(code.name());
        }
    }

    @Test
    void repeatsAScheduleFromItsSeed() {
        for (long seed = 0; seed < 50; seed++) {
            assertThat(runSchedule(seed, false).toBuilder().clearWriteId().build())
                    .isEqualTo(
                            runSchedule(seed, false).toBuilder().clearWriteId().build());
        }
    }

    @Test
    void matchesEachRowOfOneTableVersionOnceUnderRandomFaults() {
        List<MatchSimulation> simulations = LongStream.range(0, SCHEDULE_COUNT / 2)
                .parallel()
                .mapToObj(SimulationTest::runMatchSchedule)
                .toList();
        assertThat(simulations.stream()
                        .filter(simulation -> simulation.adoptedChunkCount.sum() > 0)
                        .count())
                .as("schedules with an adoption")
                .isGreaterThan(simulations.size() / 10);
        assertThat(simulations.stream()
                        .filter(simulation -> simulation.failedPlanningCount > 0 && simulation.tableVersion > 0)
                        .count())
                .as("schedules with a fault during planning and a replaced table")
                .isGreaterThan(simulations.size() / 10);
    }

    private static MatchSimulation runMatchSchedule(long seed) {
        MatchSimulation simulation = new MatchSimulation(seed);
        try {
            simulation.run();
            return simulation;
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
    }

    private static JobRecord runSchedule(long seed, boolean usesStreams) {
        try {
            Simulation simulation = new Simulation(seed);
            simulation.usesStreams = usesStreams;
            return simulation.run();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
    }
}
