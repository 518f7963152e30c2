package org.skyshard.exchange.task;

import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.skyshard.exchange.AdmissionQueue;

/**
 * Limits the scan tasks that are being compiled and attached at once. A thread of low priority can hold a lock that lookups need, such as the
 * JVM's own for allocation, and releases it only after every other runnable thread of that priority has had a time slice. Thread-safe.
 */
final class ScanStarter {
    /** A start that takes longer is waiting for its input or for a permit, or is costly, and must not delay the others. */
    private static final long SLOT_MILLIS = 250;

    private final AdmissionQueue slots;
    private final Executor threads;

    ScanStarter(int coreCount, Executor threads) {
        this.slots = new AdmissionQueue(() -> coreCount + 1, Integer.MAX_VALUE);
        this.threads = threads;
    }

    void submitStart(String user, Runnable start) {
        slots.enqueue(
                user,
                ticket -> threads.execute(() -> {
                    Future<?> timeout =
                            ForkJoinPool.commonPool().schedule(ticket::close, SLOT_MILLIS, TimeUnit.MILLISECONDS);
                    try (ticket) {
                        start.run();
                    } finally {
                        timeout.cancel(false);
                    }
                }));
    }
}
