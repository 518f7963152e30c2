package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.coordinator.query.AdmissionQueue.Ticket;

class AdmissionQueueTest {
    private final AdmissionQueue queue = new AdmissionQueue(() -> 8, Integer.MAX_VALUE);

    private List<Ticket> enqueueScans(String user, int count) {
        return IntStream.range(0, count).mapToObj(_ -> queue.enqueue(user)).toList();
    }

    @Test
    void reservesAQuarterOfTheSlotsForOtherUsers() {
        assertThat(enqueueScans("heavy", 100)).filteredOn(Ticket::isAdmitted).hasSize(6);
        assertThat(enqueueScans("light", 3)).filteredOn(Ticket::isAdmitted).hasSize(2);
        assertThat(queue.getWaitingCount()).isEqualTo(95);
    }

    @Test
    void givesAFreeSlotToTheUserWithTheFewest() {
        List<Ticket> heavy = enqueueScans("heavy", 100);
        List<Ticket> light = enqueueScans("light", 3);
        assertThat(light.get(2).getPosition()).isEqualTo(2);
        heavy.getFirst().close();
        assertThat(light.get(2).isAdmitted()).isTrue();
        assertThat(heavy.get(6).isAdmitted()).isFalse();
    }

    @Test
    void admitsEveryScanInOrderAndSkipsCancelledOnes() {
        List<Ticket> tickets = enqueueScans("user", 1000);
        tickets.get(500).close();
        for (int i = 0; i < tickets.size(); i++) {
            assertThat(tickets.get(i).isAdmitted()).isEqualTo(i != 500);
            tickets.get(i).close();
        }
        assertThat(queue.getRunningCount()).isZero();
        assertThat(queue.getWaitingCount()).isZero();
    }
}
