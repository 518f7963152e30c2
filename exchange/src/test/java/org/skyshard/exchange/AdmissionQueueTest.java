package org.skyshard.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.exchange.AdmissionQueue.Ticket;
import org.skyshard.exchange.memory.MemoryPool;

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
    void estimatesCompletionFromRunningAndEndedScans() {
        AtomicLong nanos = new AtomicLong();
        AdmissionQueue timedQueue = new AdmissionQueue(() -> 2, Integer.MAX_VALUE, nanos::get);
        List<Ticket> tickets =
                IntStream.range(0, 6).mapToObj(_ -> timedQueue.enqueue("user")).toList();
        nanos.set(50);
        assertThat(tickets.stream().map(Ticket::estimateRemainingNanos))
                .containsExactly(0L, 0L, 150L, 200L, 250L, 300L);

        nanos.set(1000);
        tickets.get(0).close();
        tickets.get(1).close();
        nanos.set(1100);
        assertThat(tickets.subList(2, 6).stream().map(Ticket::estimateRemainingNanos))
                .containsExactly(900L, 900L, 1500L, 2000L);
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

    @Test
    void sharesSlotsByWeight() {
        Ticket first = queue.enqueueWeighted("heavy", 4);
        Ticket second = queue.enqueueWeighted("heavy", 4);
        Ticket light = queue.enqueueWeighted("light", 3);
        Ticket oversized = queue.enqueueWeighted("large", 20);
        Ticket late = queue.enqueue("late");
        assertThat(List.of(first, second, light, oversized, late))
                .filteredOn(Ticket::isAdmitted)
                .containsExactly(first, light);
        second.close();
        first.close();
        light.close();
        assertThat(List.of(oversized, late)).filteredOn(Ticket::isAdmitted).containsExactly(oversized);
        oversized.close();
        assertThat(late.isAdmitted()).isTrue();
    }

    @Test
    void admitsLighterRequestsThatLeaveRoomForTheWaitingOne() {
        Ticket running = queue.enqueueWeighted("alice", 4);
        Ticket waiting = queue.enqueueWeighted("bob", 6);
        List<Ticket> light = enqueueScans("carol", 4);
        assertThat(light).map(Ticket::isAdmitted).containsExactly(true, true, false, false);
        light.getFirst().close();
        assertThat(light).map(Ticket::isAdmitted).containsExactly(true, true, true, false);
        running.close();
        assertThat(waiting.isAdmitted()).isTrue();
    }

    @Test
    void givesAFreeSlotToResumedRequestFirst() {
        List<Ticket> heavy = enqueueScans("heavy", 100);
        List<Ticket> light = enqueueScans("light", 3);
        Ticket resumed = queue.enqueueResumed("heavy");
        assertThat(resumed.isAdmitted()).isFalse();

        heavy.getFirst().close();

        assertThat(resumed.isAdmitted()).isTrue();
        assertThat(light.get(2).isAdmitted()).isFalse();
    }

    @Test
    void keepsHeadroomForANewcomerBesideSeveralUsers() {
        AdmissionQueue shared = AdmissionQueue.createWithHeadroom(MemoryPool.createStandalone(400), 1);
        List<Long> admittedCounts = Stream.of("alice", "carol", "dave")
                .map(user -> Stream.generate(() -> shared.enqueue(user))
                        .limit(1000)
                        .filter(AdmissionQueue.Ticket::isAdmitted)
                        .count())
                .toList();
        assertThat(admittedCounts).containsExactly(300L, 75L, 18L);
        assertThat(shared.enqueueWeighted("bob", 7).isAdmitted()).isTrue();
    }

    @Test
    void dividesTheSlotsByTheUsersWeights() {
        AtomicInteger slotCount = new AtomicInteger();
        AdmissionQueue queue = new AdmissionQueue(slotCount::get, Integer.MAX_VALUE);
        Map<String, Double> weights = Map.of("large", 3.0, "plain", 1.0, "small", 0.5);
        queue.setUserWeights(weights::get);
        Multiset<String> admittedUsers = HashMultiset.create();
        for (String user : List.of("small", "plain", "large")) {
            for (int index = 0; index < 20; index++) {
                var _ = queue.enqueue(user, _ -> admittedUsers.add(user));
            }
        }

        slotCount.set(18);
        queue.admitRequests();

        assertThat(List.of("large", "plain", "small")).map(admittedUsers::count).containsExactly(12, 4, 2);
    }
}
