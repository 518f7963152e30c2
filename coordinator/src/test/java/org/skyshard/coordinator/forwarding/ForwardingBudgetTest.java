package org.skyshard.coordinator.forwarding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.skyshard.exchange.memory.MemoryPool;

class ForwardingBudgetTest {
    private static final int QUERY_BYTES = 200_000;

    @Test
    void leavesRoomForAThirdUser() {
        ForwardingBudget budget = new ForwardingBudget(MemoryPool.createStandalone(80 << 20));
        List<Thread> threads = new ArrayList<>();
        for (int index = 0; index < 400; index++) {
            String user = "user-" + index % 2;
            threads.add(Thread.ofVirtual()
                    .uncaughtExceptionHandler((_, _) -> {})
                    .start(() -> budget.reserveBytes(user, QUERY_BYTES)));
        }
        await().atMost(Duration.ofMinutes(1))
                .until(() -> threads.stream().noneMatch(thread -> thread.getState() == Thread.State.RUNNABLE));
        assertThat(CompletableFuture.supplyAsync(
                        () -> budget.reserveBytes("bob", QUERY_BYTES), Thread::startVirtualThread))
                .succeedsWithin(Duration.ofMinutes(1));
        threads.forEach(Thread::interrupt);
    }
}
