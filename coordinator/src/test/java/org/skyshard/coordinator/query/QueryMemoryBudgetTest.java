package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.exchange.AdmissionQueue.Ticket;

class QueryMemoryBudgetTest {
    private final QueryMemoryBudget budget = new QueryMemoryBudget(256 << 20);

    @Test
    void delaysALargeUploadButNoSmallOne() {
        Ticket first = budget.requestMemory("user", 100, 1000L << 20);
        Ticket second = budget.requestMemory("user", 100, 40 << 20);
        assertThat(first.isAdmitted()).isTrue();
        assertThat(budget.requestMemory("user", 100, 2 << 20).isAdmitted()).isTrue();
        assertThat(second.isAdmitted()).isFalse();
        first.close();
        assertThat(second.isAdmitted()).isTrue();
    }

    @Test
    void queuesLongTextsButLeavesRoomForAnotherUserAndForShortOnes() {
        List<Ticket> tickets = Stream.generate(() -> budget.requestMemory("user", 1_500_000, 0))
                .limit(200)
                .toList();
        assertThat(tickets).filteredOn(Ticket::isAdmitted).hasSize(2);
        assertThat(budget.requestMemory("other", 1_500_000, 0).isAdmitted()).isTrue();
        assertThat(budget.requestMemory("user", 200, 0).isAdmitted()).isTrue();
    }
}
