package org.skyshard.exchange.task;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.EssentialThreadError;
import org.skyshard.cluster.concurrent.InlineWork;

/**
 * A pool whose threads all start at normal priority. A new thread inherits its creator's priority, and an unprivileged process cannot
 * raise that again. The JDK's pools let callers and ending threads create threads; here one thread creates them all, and
 * no caller waits for that. Thread-safe.
 */
final class InteractiveThreads implements AutoCloseable {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);
    private static final ScopedValue<AtomicReference<@Nullable Work>> NEXT_WORK = ScopedValue.newInstance();

    interface Work {
        /** Returns false if the thread must end, because its priority was lowered. */
        boolean runWork();
    }

    private final ThreadGroup group = new ThreadGroup("interactive");
    private final ThreadFactory factory =
            Thread.ofPlatform().daemon().group(group).name("interactive-", 0).factory();
    private final SynchronousQueue<Work> idleThreads = new SynchronousQueue<>();
    private final BlockingQueue<Work> unassignedWork = new LinkedBlockingQueue<>();
    private volatile boolean closed;

    InteractiveThreads() {
        Thread.ofPlatform()
                .daemon()
                .group(group)
                .name("interactive-starter")
                .start(() -> EssentialThreadError.runEssential(this::startThreads));
    }

    void submitWork(Work work) {
        if (!InlineWork.tryDefer(work::runWork) && !idleThreads.offer(work)) {
            unassignedWork.add(work);
        }
    }

    /** Returns true if the calling thread belongs to a pool, and will run {@code work} after its current one. */
    static boolean tryRunNext(Work work) {
        return NEXT_WORK.isBound() && NEXT_WORK.get().compareAndSet(null, work);
    }

    private void startThreads() {
        try {
            while (true) {
                Work work = unassignedWork.take();
                if (!idleThreads.offer(work)) {
                    factory.newThread(() -> ScopedValue.where(NEXT_WORK, new AtomicReference<@Nullable Work>())
                                    .run(() -> runLoop(work)))
                            .start();
                }
            }
        } catch (InterruptedException _) {
            // The pool is closed.
        }
    }

    private void runLoop(Work firstWork) {
        try {
            Work work = firstWork;
            while (work != null && work.runWork() && !closed) {
                Work next = NEXT_WORK.get().getAndSet(null);
                work = next != null ? next : idleThreads.poll(IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            }
        } catch (InterruptedException _) {
            // The pool is closed.
        }
    }

    @Override
    public void close() {
        closed = true;
        group.interrupt();
    }
}
