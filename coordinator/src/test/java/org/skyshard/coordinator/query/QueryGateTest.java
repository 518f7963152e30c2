package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class QueryGateTest {
    private final LongAdder refusalCount = new LongAdder();
    private final LongAdder admittedCount = new LongAdder();
    private final CompletableFuture<String> freeProcessor = new CompletableFuture<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    @AfterEach
    void finishQueries() {
        freeProcessor.complete("");
        threads.close();
    }

    @Test
    void refusesOnlyTheExcessOfTheFloodingUser() {
        QueryGate gate = new QueryGate(4, 10, Duration.ofHours(1), 0, () -> true, this::waitForProcessor, refusalCount);
        submitQueries(gate, 3);
        await().until(() -> admittedCount.sum() == 3);
        // One at a time, since simultaneous arrivals may exceed the limit.
        for (int index = 0; index < 5; index++) {
            Thread thread = Thread.startVirtualThread(() -> gate.awaitTurn("flooder"));
            await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
        }
        assertRefused(gate);
        var _ = threads.submit(() -> gate.awaitTurn("other"));
        await().until(() -> admittedCount.sum() == 4);
        finishQueries();
        await().until(() -> admittedCount.sum() == 9);
        assertThat(refusalCount.sum()).isEqualTo(1);
    }

    @Test
    void refusesAQueryAtItsTimeoutAndRecovers() {
        QueryGate gate =
                new QueryGate(4, 10, Duration.ofMillis(20), 0, () -> true, this::waitForProcessor, refusalCount);
        submitQueries(gate, 3);
        await().until(() -> admittedCount.sum() == 3);
        assertRefused(gate);
        finishQueries();
        assertThat(gate.awaitTurn("flooder")).isTrue();
        assertThat(admittedCount.sum()).isEqualTo(4);
    }

    @Test
    void admitsWithoutWaitingWhileProcessorsAreFree() {
        QueryGate gate =
                new QueryGate(4, 10, Duration.ofHours(1), 0, () -> false, this::waitForProcessor, refusalCount);
        assertThat(gate.awaitTurn("user")).isTrue();
        assertThat(admittedCount.sum()).isZero();
    }

    @Test
    void addsSlotsWhileProcessorWaitsAreShort() {
        AtomicBoolean isBlocking = new AtomicBoolean();
        QueryGate gate = new QueryGate(
                4,
                10,
                Duration.ofHours(1),
                0,
                () -> true,
                () -> {
                    if (isBlocking.get()) {
                        waitForProcessor();
                    }
                },
                refusalCount);
        for (int index = 0; index < 200; index++) {
            assertThat(gate.awaitTurn("flooder")).isTrue();
        }
        isBlocking.set(true);
        submitQueries(gate, 50);
        await().until(() -> admittedCount.sum() == 50);
        assertThat(refusalCount.sum()).isZero();
    }

    @Test
    void exemptsOnlyTheFirstQueriesOfAProcessFromTheTimeout() {
        QueryGate gate =
                new QueryGate(4, 10, Duration.ofMillis(20), 4, () -> true, this::waitForProcessor, refusalCount);
        submitQueries(gate, 3);
        await().until(() -> admittedCount.sum() == 3);
        Thread thread = Thread.startVirtualThread(() -> gate.awaitTurn("flooder"));
        await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
        assertRefused(gate);
        finishQueries();
        await().until(() -> admittedCount.sum() == 4);
        assertThat(refusalCount.sum()).isOne();
    }

    @Test
    void losesNoSlotAmongConcurrentQueries() {
        QueryGate gate = new QueryGate(1, 100_000, Duration.ofMinutes(1), 0, () -> true, Thread::yield, refusalCount);
        submitQueries(gate, 20_000);
        finishQueries();
        assertThat(refusalCount.sum()).isZero();
    }

    /** The processors stay busy, so the query waits for all of {@code QUEUE_TIMEOUT} on any machine. */
    @Test
    void admitsOrRefusesAQueryWithinTwoSecondsOfAnOverload() {
        QueryGate gate =
                new QueryGate(4, 10, QueryGate.QUEUE_TIMEOUT, 0, () -> true, this::waitForProcessor, refusalCount);
        submitQueries(gate, 3);
        await().until(() -> admittedCount.sum() == 3);
        long startNanos = System.nanoTime();
        var _ = gate.awaitTurn("flooder");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(2));
    }

    private void submitQueries(QueryGate gate, int count) {
        for (int index = 0; index < count; index++) {
            var _ = threads.submit(() -> gate.awaitTurn("flooder"));
        }
    }

    private void waitForProcessor() {
        admittedCount.increment();
        freeProcessor.join();
    }

    private static void assertRefused(QueryGate gate) {
        assertThat(gate.awaitTurn("flooder")).isFalse();
    }
}
