package org.skyshard.cluster.concurrent;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * A pool whose threads also poll sockets, so that the thread that receives a message runs its task without waking another. It uses as
 * few threads as keep up, since their caches stay warm: a further one joins only for a backlog, or when tasks have kept all others
 * for a millisecond. The threads live as long as the process. See journal/polling-scheduler.md. Thread-safe.
 */
public final class PollingExecutor implements Executor {
    private static final int QUEUED_TASKS_PER_THREAD = 4;

    /** Sockets are polled this often even while tasks are queued. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final int coreCount;
    private final Selector selector;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queuedTaskCount = new AtomicInteger();

    /** The threads that are neither idle nor polling. Each checks {@link #tasks} again after it has stopped counting. */
    private final AtomicInteger activeThreadCount;

    /** The most recently active comes first. */
    private final Deque<Semaphore> idleThreads = new ConcurrentLinkedDeque<>();

    private final AtomicBoolean selectorLock = new AtomicBoolean();
    private final AtomicBoolean selectorNeedsWakeup = new AtomicBoolean();
    private volatile long lastPollNanos = System.nanoTime();
    private volatile long lastDequeueNanos = System.nanoTime();

    /** A backlog activates up to {@code coreCount} threads, and long tasks up to {@code threadCount}. */
    PollingExecutor(String name, int coreCount, int threadCount) {
        this.coreCount = coreCount;
        this.activeThreadCount = new AtomicInteger(threadCount);
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        CoarseTimer.addCheck(this::checkProgress);
        // The threads start as active ones, for which execute requests no ticks.
        CoarseTimer.requestTicks();
        for (int index = 0; index < threadCount; index++) {
            Thread.ofPlatform()
                    .daemon()
                    .name(name + "-" + index)
                    .start(() -> EssentialThreadError.runEssential(this::runLoop));
        }
    }

    /** Never blocks. An exception from {@code task} ends the node. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        queuedTaskCount.incrementAndGet();
        if (activeThreadCount.get() == 0) {
            var _ = tryWakeSelector();
            CoarseTimer.requestTicks();
        }
    }

    /**
     * Runs {@code listener} whenever the non-blocking {@code channel} is readable, until it clears the interest set of its key or the channel is closed. It
     * must not block. Calls can be spurious, but no two listeners run concurrently.
     */
    public void registerChannel(SelectableChannel channel, Consumer<SelectionKey> listener) {
        // A virtual thread that waited for the selector's monitors would stall the polling thread behind it.
        execute(() -> {
            try {
                channel.register(selector, SelectionKey.OP_READ, listener);
                updateSelector();
            } catch (ClosedChannelException | CancelledKeyException _) {
                // Whoever closed the channel notifies its reader.
            }
        });
    }

    /** Call this after closing a registered channel, whose descriptor only a poll releases. */
    public void updateSelector() {
        var _ = tryWakeSelector();
    }

    /** Returns true if more tasks are queued than all cores are about to run. */
    public boolean hasBacklog() {
        return queuedTaskCount.get() > QUEUED_TASKS_PER_THREAD * coreCount;
    }

    private void runLoop() {
        Semaphore activation = new Semaphore(0);
        List<SelectionKey> readyKeys = new ArrayList<>();
        while (true) {
            try {
                long nanos = System.nanoTime();
                if ((tasks.isEmpty() || nanos - lastPollNanos > POLL_INTERVAL_NANOS)
                        && !selectorLock.get()
                        && selectorLock.compareAndSet(false, true)) {
                    pollChannels(readyKeys);
                    nanos = lastPollNanos;
                }
                Runnable task = tasks.poll();
                if (task != null) {
                    lastDequeueNanos = nanos;
                    runTask(task);
                } else if (selectorLock.get()) {
                    awaitActivation(activation);
                }
            } catch (OutOfMemoryError _) {
                // No task is lost, and the next poll reports a readable channel again.
            }
        }
    }

    private void runTask(Runnable task) {
        int activeCount = activeThreadCount.get();
        if (queuedTaskCount.decrementAndGet() > QUEUED_TASKS_PER_THREAD * activeCount && activeCount < coreCount) {
            var _ = tryActivateThread();
        }
        task.run();
    }

    /** Blocks unless a task is queued, and releases {@link #selectorLock}. */
    private void pollChannels(List<SelectionKey> readyKeys) {
        try {
            selectorNeedsWakeup.set(true);
            activeThreadCount.decrementAndGet();
            try {
                var _ = tasks.isEmpty() ? selector.select(readyKeys::add) : selector.selectNow(readyKeys::add);
            } finally {
                lastPollNanos = System.nanoTime();
                activeThreadCount.incrementAndGet();
                selectorNeedsWakeup.set(false);
                CoarseTimer.requestTicks();
            }
            for (SelectionKey key : readyKeys) {
                notifyListener(key);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            readyKeys.clear();
            selectorLock.set(false);
        }
    }

    @SuppressWarnings("unchecked")
    private static void notifyListener(SelectionKey key) {
        try {
            ((Consumer<SelectionKey>) key.attachment()).accept(key);
        } catch (CancelledKeyException _) {
            // The channel is closed.
        }
    }

    private void awaitActivation(Semaphore activation) {
        idleThreads.addFirst(activation);
        activeThreadCount.decrementAndGet();
        if (!tasks.isEmpty()) {
            var _ = tryActivateThread();
        }
        activation.acquireUninterruptibly();
        CoarseTimer.requestTicks();
    }

    private boolean tryActivateThread() {
        if (tryWakeSelector()) {
            return true;
        }
        Semaphore activation = idleThreads.pollFirst();
        if (activation != null) {
            activeThreadCount.incrementAndGet();
            activation.release();
        }
        return activation != null;
    }

    private boolean tryWakeSelector() {
        boolean needsWakeup = selectorNeedsWakeup.get() && selectorNeedsWakeup.compareAndSet(true, false);
        if (needsWakeup) {
            selector.wakeup();
        }
        return needsWakeup;
    }

    /**
     * Adds threads if the active ones are occupied by long tasks, or preempted. The polling thread can also block on a monitor of the
     * selector, behind a virtual thread that is still queued here. Returns true unless the pool is idle.
     */
    private boolean checkProgress() {
        if (activeThreadCount.get() == 0 && tasks.isEmpty()) {
            return false;
        }
        long nanos = System.nanoTime();
        int missingCount = nanos - lastDequeueNanos > STALL_NANOS ? queuedTaskCount.get() : 0;
        if (!selectorLock.get() && nanos - lastPollNanos > STALL_NANOS) {
            missingCount++;
        }
        while (missingCount > 0 && tryActivateThread()) {
            missingCount--;
        }
        return true;
    }
}
