package org.skyshard.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransferOfferTest {
    /** An earlier offer lets two workers pass a chunk to and fro while neither reads it. */
    @Test
    void offersNoTaskBeforeItHasHadTheTimeOfThreeChunks() {
        LongJobSimulation simulation = new LongJobSimulation(1, LongJobSimulation.WORKER_COUNT);
        Map<String, Long> taskStartNanos = new HashMap<>();
        List<Long> offeredTaskAges = new ArrayList<>();
        simulation.requestListener = (workerId, request) -> {
            if (request.getInputsCount() == 0 && !request.hasMaintenance() && !hasPendingChunks(simulation, workerId)) {
                taskStartNanos.put(workerId, simulation.nanos);
            }
        };
        simulation.offerListener = workerId -> offeredTaskAges.add(simulation.nanos - taskStartNanos.get(workerId));

        simulation.runJobs(1, true);

        assertThat(offeredTaskAges).isNotEmpty().allMatch(nanos -> nanos > 2 * SimulatedConvoy.CHUNK_READ_NANOS);
    }

    private static boolean hasPendingChunks(LongJobSimulation simulation, String workerId) {
        return !simulation.workers.get(workerId).listPendingChunks().isEmpty();
    }
}
