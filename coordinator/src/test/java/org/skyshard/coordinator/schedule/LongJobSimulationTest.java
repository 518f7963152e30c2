package org.skyshard.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The jobs share one convoy, so their number changes the cost of the simulation but hardly their duration. */
class LongJobSimulationTest {
    private static final int JOB_COUNT = Integer.getInteger("simulation.jobs", 1);
    private static final int WORKER_COUNT = Integer.getInteger("simulation.workers", LongJobSimulation.WORKER_COUNT);

    @Test
    void finishesEightHourJobsDespiteRestartsAndLostWorkers() {
        LongJobSimulation.Outcome baseline = new LongJobSimulation(0, WORKER_COUNT).runJobs(JOB_COUNT, false);
        System.out.println("without faults: " + baseline);
        for (long seed = 0; seed < Integer.getInteger("simulation.seeds", 1); seed++) {
            LongJobSimulation.Outcome outcome = new LongJobSimulation(seed, WORKER_COUNT).runJobs(JOB_COUNT, true);
            System.out.println("seed " + seed + ": " + outcome);

            assertThat(outcome.hours()).isLessThan(1.15 * baseline.hours());
            assertThat(outcome.executionsPerChunk()).isLessThan(1.01);
            // A request lists the partials of every worker.
            assertThat(outcome.maximumRequestBytes())
                    .isLessThan(200_000 * WORKER_COUNT / LongJobSimulation.WORKER_COUNT);
            assertThat(outcome.maximumSnapshotBytes()).isLessThan(2_000_000);
        }
    }
}
