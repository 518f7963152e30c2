package org.skyshard.coordinator.query;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.skyshard.exchange.AdmissionQueue;

/**
 * Plans long statements on a few platform threads, of which one user gets at most half. On virtual threads, which are not
 * preempted, they would occupy the carriers of all lookups. Thread-safe.
 */
final class PlanningThreads {
    private final int threadCount;
    private final AdmissionQueue slots;

    PlanningThreads(int threadCount) {
        this.threadCount = threadCount;
        slots = new AdmissionQueue(() -> threadCount, Math.max(1, threadCount / 2));
    }

    /**
     * Waits for the user's turn and then for the result. A timeout or an interrupt interrupts the planning thread, which keeps its
     * slot until it ends.
     *
     * @param memoryShare the fraction of the memory for planning that this statement needs; it takes as large a share of the slots
     * @param timeout zero for none; excludes the wait for a slot
     * @param disposal receives a result that the caller no longer waits for
     */
    <T> T runPlanning(String user, double memoryShare, Duration timeout, Supplier<T> planning, Consumer<T> disposal)
            throws InterruptedException, ExecutionException, TimeoutException {
        CompletableFuture<T> result = new CompletableFuture<>();
        AdmissionQueue.Ticket ticket =
                slots.enqueueWeighted(user, Math.clamp((long) Math.ceil(memoryShare * threadCount), 1, threadCount));
        Thread thread;
        try {
            ticket.awaitAdmission();
            thread = Thread.ofPlatform().name("planning").daemon().start(() -> {
                try (ticket) {
                    result.complete(planning.get());
                } catch (RuntimeException | Error e) {
                    result.completeExceptionally(e);
                }
            });
        } catch (InterruptedException | RuntimeException | Error e) {
            ticket.close();
            throw e;
        }
        try {
            return timeout.isZero() ? result.get() : result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException | TimeoutException e) {
            thread.interrupt();
            var _ = result.thenAcceptAsync(disposal, Thread::startVirtualThread);
            throw e;
        }
    }
}
