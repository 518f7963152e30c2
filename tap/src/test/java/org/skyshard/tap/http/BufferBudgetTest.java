package org.skyshard.tap.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.skyshard.exchange.memory.MemoryPool;

class BufferBudgetTest {
    private final BufferBudget budget = new BufferBudget(MemoryPool.createStandalone(180 << 20));

    @Test
    void leavesAQuarterToOtherUsers() {
        assertThat(tryReserve("alice", 60)).isNotNull();
        assertThat(tryReserve("alice", 60)).isNotNull();
        assertThat(budget.hasFreeBytes(20 << 20)).isFalse();
        assertThat(tryReserve("alice", 20)).isNull();
        assertThat(tryReserve("bob", 40)).isNotNull();
        assertThat(tryReserve("carol", 5)).isNull();
    }

    @Test
    void admitsSmallRequestsWhileALargeOneWaits() throws Exception {
        BufferBudget.Reservation held = budget.reserveBytes("alice", 100 << 20);
        CompletableFuture<?> waiting =
                CompletableFuture.supplyAsync(() -> budget.reserveBytes("bob", 150 << 20), Thread::startVirtualThread);
        await().atMost(Duration.ofMinutes(1)).until(held::isContended);
        for (int index = 0; index < 5; index++) {
            assertThat(tryReserve("bob", 3)).isNotNull();
        }
        assertThat(tryReserve("bob", 1)).isNull();
        assertThat(waiting).isNotDone();
        held.shrinkTo(10 << 20);
        assertThat(waiting).succeedsWithin(Duration.ofMinutes(1));
    }

    private BufferBudget.Reservation tryReserve(String user, int mebibytes) {
        return budget.tryReserveBytes(user, (long) mebibytes << 20, Duration.ZERO);
    }
}
