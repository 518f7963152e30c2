package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.cluster.concurrent.Concurrency;

class QueryGateTest {
    private final LongAdder refusalCount = new LongAdder();
    private final LongAdder admittedCount = new LongAdder();
    private final CompletableFuture<String> freeProcessor = new CompletableFuture<>();
    private final AtomicBoolean areWorkersSaturated = new AtomicBoolean();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    @AfterEach
    void finishQueries() {
        freeProcessor.complete("");
        threads.close();
    }

    @Test
    void refusesOnlyTheExcessOfTheFloodingUser() {
        QueryGate gate = new QueryGate(
                4,
                10,
                Duration.ofHours(1),
                0,
                Duration.ZERO,
                () -> true,
                this::waitForProcessor,
                () -> 32,
                areWorkersSaturated::get,
                refusalCount,
                System::nanoTime);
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
        QueryGate gate = new QueryGate(
                4,
                10,
                Duration.ofMillis(20),
                0,
                Duration.ZERO,
                () -> true,
                this::waitForProcessor,
                () -> 32,
                areWorkersSaturated::get,
                refusalCount,
                System::nanoTime);
        submitQueries(gate, 3);
        await().until(() -> admittedCount.sum() == 3);
        assertRefused(gate);
        finishQueries();
        assertThat(gate.awaitTurn("flooder")).isTrue();
        assertThat(admittedCount.sum()).isEqualTo(4);
    }

    @Test
    void admitsWithoutWaitingWhileProcessorsAreFree() {
        QueryGate gate = new QueryGate(
                4,
                10,
                Duration.ofHours(1),
                0,
                Duration.ZERO,
                () -> false,
                this::waitForProcessor,
                () -> 32,
                areWorkersSaturated::get,
                refusalCount,
                System::nanoTime);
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
                Duration.ZERO,
                () -> true,
                () -> {
                    if (isBlocking.get()) {
                        waitForProcessor();
                    }
                },
                () -> 32,
                areWorkersSaturated::get,
                refusalCount,
                System::nanoTime);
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
        QueryGate gate = new QueryGate(
                4,
                10,
                Duration.ofMillis(20),
                4,
                Duration.ZERO,
                () -> true,
                this::waitForProcessor,
                () -> 32,
                areWorkersSaturated::get,
                refusalCount,
                System::nanoTime);
        submitQueries(gate, 3);
        await().until(() -> admittedCount.sum() == 3);
        Thread thread = Thread.startVirtualThread(() -> gate.awaitTurn("flooder"));
        await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
        assertRefused(gate);
        finishQueries();
        await().until(() -> admittedCount.sum() == 4);
        assertThat(refusalCount.sum()).isOne();
    }

    /** With a constant clock, the gate measures no drain rate and grows to 32 slots, of which one user gets 24. */
    @Test
    @SuppressWarnings("ThreadPriorityCheck")
    void losesNoSlotAmongConcurrentQueries() {
        AtomicBoolean isBlocking = new AtomicBoolean();
        QueryGate gate = new QueryGate(
                1,
                100_000,
                Duration.ofMinutes(1),
                0,
                Duration.ZERO,
                () -> true,
                () -> {
                    if (isBlocking.get()) {
                        waitForProcessor();
                    }
                    Thread.yield();
                },
                () -> 32,
                areWorkersSaturated::get,
                refusalCount,
                () -> 0);
        try (ExecutorService burst = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 20_000; index++) {
                burst.execute(() -> gate.awaitTurn("flooder"));
            }
        }
        assertThat(refusalCount.sum()).isZero();
        isBlocking.set(true);
        submitQueries(gate, 24);
        await().until(() -> admittedCount.sum() == 24);
    }

    /** The processors stay busy, so the query waits for all of {@code QUEUE_TIMEOUT}. */
    @Test
    void admitsOrRefusesAQueryWithinTwoSecondsOfAnOverload() throws IOException {
        assertDecisionWithinTwoSeconds(0);
    }

    @Test
    @ExpectedToFail(value = "K8", withExceptions = AssertionError.class)
    void admitsOrRefusesAQueryWithinTwoSecondsOnAColdCoordinator() throws IOException {
        assertDecisionWithinTwoSeconds(4);
    }

    /** K8. A warm gate with this queue timeout refuses each query that has to wait. */
    @Test
    void refusesNoQueryBehindTheBacklogOfAColdStartUntilItsTimeout() {
        AtomicLong clockNanos = new AtomicLong();
        QueryGate gate = new QueryGate(
                4,
                1000,
                Duration.ZERO,
                6,
                Duration.ofSeconds(30),
                () -> true,
                this::waitForProcessor,
                () -> 32,
                areWorkersSaturated::get,
                refusalCount,
                clockNanos::get);
        submitQueries(gate, 3);
        await().until(() -> admittedCount.sum() == 3);
        for (int index = 0; index < 10; index++) {
            Thread thread = Thread.startVirtualThread(() -> gate.awaitTurn("flooder"));
            await().until(() -> thread.getState() == Thread.State.TIMED_WAITING || !thread.isAlive());
        }
        assertThat(refusalCount.sum()).isZero();

        clockNanos.set(Duration.ofMinutes(1).toNanos());
        assertRefused(gate);
        finishQueries();
        await().until(() -> admittedCount.sum() == 13);
    }

    private void assertDecisionWithinTwoSeconds(int coldQueryCount) throws IOException {
        QueryGate gate = new QueryGate(
                4,
                10,
                QueryGate.QUEUE_TIMEOUT,
                coldQueryCount,
                Duration.ZERO,
                () -> true,
                this::waitForProcessor,
                () -> 32,
                areWorkersSaturated::get,
                refusalCount,
                System::nanoTime);
        submitQueries(gate, 3);
        await().until(() -> admittedCount.sum() == 3);
        long startNanos = readUncontendedNanos();
        var _ = gate.awaitTurn("flooder");
        assertThat(Duration.ofNanos(readUncontendedNanos() - startNanos)).isLessThan(Duration.ofSeconds(2));
    }

    /** Returns the system's clock less the time for which this thread was runnable, but had no processor. */
    private static long readUncontendedNanos() throws IOException {
        List<String> schedulerStatistics =
                Splitter.on(' ').splitToList(Files.readString(Path.of("/proc/thread-self/schedstat")));
        return System.nanoTime() - Long.parseLong(schedulerStatistics.get(1));
    }

    /** The workers serve 500 lookups per second in arrival order, and are offered 1,500 for 3 s. Without a limit, the last would take 6 s. */
    @Test
    void keepsTwoSecondsAndRefusesOnArrivalWhenWorkersAreOverloaded() {
        GateSimulation simulation = new GateSimulation(Duration.ofMillis(2), Integer.MAX_VALUE, refusalCount);
        for (int index = 0; index < 4500; index++) {
            simulation.submitLookup(index % 50 == 0 ? "other" : "flooder", index * 1_000_000_000L / 1500);
        }
        simulation.finishLookups();
        assertThat(simulation.getMaximumLatency()).isLessThan(Duration.ofSeconds(2));
        assertThat(simulation.refusedUsers).containsExactly("flooder");
        assertThat(refusalCount.sum()).isLessThan(3000);
    }

    /** Three workers serve 100 lookups per second, and are offered 1,000 for 1 s. */
    @Test
    @ExpectedToFail(value = "K18", withExceptions = AssertionError.class)
    void keepsTwoSecondsInASuddenTenfoldOverload() {
        GateSimulation simulation = new GateSimulation(Duration.ofMillis(10), 3 * 64, refusalCount);
        for (int index = 0; index < 1000; index++) {
            simulation.submitLookup("user", index * 1_000_000L);
        }
        simulation.finishLookups();
        assertThat(simulation.getMaximumLatency()).isLessThan(Duration.ofSeconds(2));
    }

    /** Three workers serve 10,000 lookups per second, are offered 500, and stall for 1.2 s. */
    @Test
    void refusesNoLookupDuringAShortStallOfTheWorkers() {
        GateSimulation simulation = new GateSimulation(Duration.ofNanos(100_000), 3 * 64, refusalCount);
        simulation.stallWorkers(Duration.ofMillis(1200));
        for (int index = 0; index < 1000; index++) {
            simulation.submitLookup("user", index * 1_000_000_000L / 500);
        }
        simulation.finishLookups();
        assertThat(refusalCount.sum()).as("refused lookups").isZero();
    }

    @Test
    void admitsQueriesAgainWhenAllExecutionsWaitForDeadReplicas() {
        QueryGate gate = createGateWithFreeProcessors();
        List<QueryGate.Execution> slowExecutions =
                Stream.generate(() -> gate.beginExecution("user")).limit(40).toList();
        Concurrency.sleepFor(Duration.ofMillis(150));
        for (QueryGate.Execution execution : slowExecutions) {
            execution.recordSuccess();
            execution.close();
        }
        for (int index = 0; index < 1000; index++) {
            var _ = gate.beginExecution("user");
        }
        await().until(() -> {
            threads.execute(() -> admittedCount.add(gate.awaitTurn("user") ? 1 : 0));
            return admittedCount.sum() > 0;
        });
        finishQueries();
        assertThat(refusalCount.sum()).isZero();
    }

    @Test
    void admitsNoQueryWhileWorkersAreSaturated() throws InterruptedException {
        QueryGate gate = createGateWithFreeProcessors();
        areWorkersSaturated.set(true);
        QueryGate.Execution execution = gate.beginExecution("user");
        Thread thread = Thread.startVirtualThread(() -> gate.awaitTurn("user"));
        await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
        areWorkersSaturated.set(false);
        execution.close();
        thread.join();
        assertThat(refusalCount.sum()).isZero();
    }

    @Test
    void admitsABoundedNumberOfOtherUsersLookupsWhileOneUserSaturatesTheWorkers() {
        for (boolean isOneUser : List.of(true, false)) {
            QueryGate gate = new QueryGate(
                    4,
                    10,
                    Duration.ofMillis(1),
                    0,
                    Duration.ZERO,
                    () -> false,
                    () -> {},
                    () -> 32,
                    () -> true,
                    refusalCount,
                    System::nanoTime);
            beginExecutions(gate, 200);
            assertRefused(gate);
            int executingCount = 0;
            for (int index = 0; index < 100; index++) {
                String user = isOneUser ? "other" : "other" + index;
                if (gate.awaitTurn(user)) {
                    var _ = gate.beginExecution(user);
                    executingCount++;
                }
            }
            assertThat(executingCount).isBetween(20, 70);
        }
    }

    @Test
    void admitsAnotherUserAfterAProcessorBacklogAlthoughWorkersStaySaturated() throws InterruptedException {
        AtomicBoolean hasBacklog = new AtomicBoolean(true);
        QueryGate gate = new QueryGate(
                4,
                10,
                Duration.ofSeconds(30),
                0,
                Duration.ZERO,
                hasBacklog::get,
                () -> {},
                () -> 32,
                () -> true,
                refusalCount,
                System::nanoTime);
        beginExecutions(gate, 200);
        Thread thread = Thread.startVirtualThread(() -> gate.awaitTurn("other"));
        await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
        hasBacklog.set(false);
        thread.join();
        assertThat(refusalCount.sum()).isZero();
    }

    @Test
    void admitsTheFirstQueriesOfAProcessAlthoughWorkersAreSaturated() {
        QueryGate gate = new QueryGate(
                4,
                10,
                Duration.ofMillis(20),
                2,
                Duration.ZERO,
                () -> false,
                () -> {},
                () -> 32,
                () -> true,
                refusalCount,
                System::nanoTime);
        try (var _ = gate.beginExecution("user")) {
            assertThat(gate.awaitTurn("user")).isTrue();
        }
    }

    /** No query reaches its timeout, so every refusal is on arrival. */
    private QueryGate createGateWithFreeProcessors() {
        return new QueryGate(
                4,
                100_000,
                Duration.ofMinutes(1),
                0,
                Duration.ZERO,
                () -> false,
                () -> {},
                () -> 32,
                areWorkersSaturated::get,
                refusalCount,
                System::nanoTime);
    }

    private static void beginExecutions(QueryGate gate, int count) {
        for (int index = 0; index < count; index++) {
            var _ = gate.beginExecution("flooder");
        }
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
