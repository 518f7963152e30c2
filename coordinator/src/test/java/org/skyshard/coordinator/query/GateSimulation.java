package org.skyshard.coordinator.query;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Lookups that pass a {@link QueryGate} with free processors, and that the workers serve in arrival order, in simulated time.
 * Each lookup's thread blocks in the gate. The clock advances only while all of them are blocked, and admitted ones continue
 * one at a time, so the outcome does not depend on the machine. No lookup reaches the gate's timeout.
 */
final class GateSimulation {
    private record RunningLookup(QueryGate.Execution execution, long arrivalNanos, long endNanos) {}

    private static final ThreadLocal<Lookup> CURRENT_LOOKUP = new ThreadLocal<>();

    final Set<String> refusedUsers = new HashSet<>();
    private final AtomicLong clockNanos = new AtomicLong();
    private final AtomicInteger runningCount = new AtomicInteger();
    private final List<Lookup> waitingLookups = new ArrayList<>();
    private final Queue<RunningLookup> runningLookups = new ArrayDeque<>();
    private final Duration serviceTime;
    private final QueryGate gate;
    private long backlogEndNanos;
    private long maximumLatencyNanos;

    /** The workers count as saturated from {@code saturatingCount} running lookups on. */
    GateSimulation(Duration serviceTime, int saturatingCount, LongAdder refusalCount) {
        this.serviceTime = serviceTime;
        gate = new QueryGate(
                4,
                100_000,
                Duration.ofHours(1),
                0,
                Duration.ZERO,
                () -> false,
                () -> CURRENT_LOOKUP.get().waitForProcessor(),
                () -> 32,
                () -> runningCount.get() >= saturatingCount,
                refusalCount,
                clockNanos::get);
    }

    /** Delays the lookups that start from now on. */
    void stallWorkers(Duration duration) {
        backlogEndNanos = Math.max(backlogEndNanos, clockNanos.get()) + duration.toNanos();
    }

    void submitLookup(String user, long arrivalNanos) {
        completeLookupsUntil(arrivalNanos);
        clockNanos.set(arrivalNanos);
        Lookup lookup = new Lookup(user, arrivalNanos);
        waitingLookups.add(lookup);
        lookup.thread.start();
        startAdmittedLookups();
    }

    void finishLookups() {
        completeLookupsUntil(Long.MAX_VALUE);
        if (!waitingLookups.isEmpty()) {
            throw new IllegalStateException(waitingLookups.size() + " lookups wait although none is running");
        }
    }

    Duration getMaximumLatency() {
        return Duration.ofNanos(maximumLatencyNanos);
    }

    private void completeLookupsUntil(long nanos) {
        while (!runningLookups.isEmpty() && runningLookups.element().endNanos() <= nanos) {
            RunningLookup lookup = runningLookups.remove();
            clockNanos.set(lookup.endNanos());
            maximumLatencyNanos = Math.max(maximumLatencyNanos, lookup.endNanos() - lookup.arrivalNanos());
            runningCount.decrementAndGet();
            lookup.execution().recordSuccess();
            lookup.execution().close();
            startAdmittedLookups();
        }
    }

    private void startAdmittedLookups() {
        for (Optional<Lookup> next = findDecidedLookup(); next.isPresent(); next = findDecidedLookup()) {
            Lookup lookup = next.get();
            waitingLookups.remove(lookup);
            lookup.processor.complete(true);
            if (lookup.admission.join()) {
                backlogEndNanos = Math.max(backlogEndNanos, clockNanos.get()) + serviceTime.toNanos();
                runningCount.incrementAndGet();
                runningLookups.add(
                        new RunningLookup(gate.beginExecution(lookup.user), lookup.arrivalNanos, backlogEndNanos));
            } else {
                refusedUsers.add(lookup.user);
            }
        }
    }

    /** The newest lookup settles first, since its arrival may admit older ones. */
    private Optional<Lookup> findDecidedLookup() {
        waitingLookups.reversed().forEach(Lookup::waitUntilSettled);
        return waitingLookups.stream().filter(lookup -> lookup.isDecided).findFirst();
    }

    private final class Lookup {
        final String user;
        final long arrivalNanos;
        final Thread thread = Thread.ofVirtual().unstarted(this::passGate);
        final CompletableFuture<Boolean> processor = new CompletableFuture<>();
        final CompletableFuture<Boolean> admission = new CompletableFuture<>();
        volatile boolean isDecided;

        Lookup(String user, long arrivalNanos) {
            this.user = user;
            this.arrivalNanos = arrivalNanos;
        }

        private void passGate() {
            CURRENT_LOOKUP.set(this);
            var _ = admission.completeAsync(() -> gate.awaitTurn(user), Runnable::run);
            isDecided = true;
        }

        void waitForProcessor() {
            isDecided = true;
            processor.join();
        }

        /** Waits until the gate has decided, or the thread is parked in its queue. An admission makes a parked virtual thread runnable at once. */
        @SuppressWarnings("ThreadPriorityCheck")
        void waitUntilSettled() {
            while (!isDecided && thread.getState() != Thread.State.TIMED_WAITING) {
                Thread.yield();
            }
        }
    }
}
