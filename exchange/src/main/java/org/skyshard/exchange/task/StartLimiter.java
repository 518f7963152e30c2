package org.skyshard.exchange.task;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.skyshard.exchange.AdmissionQueue;

/**
 * Limits the jobs, scan tasks or merges that start at once. A thread of low priority can hold a lock that lookups need, such as the
 * JVM's own for allocation, and releases it only after every other runnable thread of that priority has had a time slice. Thread-safe.
 */
public final class StartLimiter {
    /** A start that takes longer is waiting for its input or for a permit, or is costly, and must not delay the others. */
    private static final long SLOT_MILLIS = 250;

    private static final ScopedValue<AdmissionQueue.Ticket> CURRENT = ScopedValue.newInstance();

    private final AdmissionQueue slots;

    public StartLimiter(int coreCount) {
        this.slots = new AdmissionQueue(() -> coreCount + 1, Integer.MAX_VALUE);
    }

    void submitWork(String user, Runnable work, Executor threads) {
        slots.enqueue(user, ticket -> threads.execute(() -> runWithTicket(ticket, work)));
    }

    /** Waits for a slot, and runs {@code work} on the calling thread. */
    public void runWork(String user, Runnable work) {
        CompletableFuture<AdmissionQueue.Ticket> admission = new CompletableFuture<>();
        slots.enqueue(user, admission::complete);
        runWithTicket(admission.join(), work);
    }

    /** Gives up the calling thread's slot, if it has one, before a wait for another node. */
    public static void releaseSlot() {
        if (CURRENT.isBound()) {
            CURRENT.get().close();
        }
    }

    private static void runWithTicket(AdmissionQueue.Ticket ticket, Runnable work) {
        Future<?> timeout = ForkJoinPool.commonPool().schedule(ticket::close, SLOT_MILLIS, TimeUnit.MILLISECONDS);
        try (ticket) {
            ScopedValue.where(CURRENT, ticket).run(work);
        } finally {
            timeout.cancel(false);
        }
    }
}
