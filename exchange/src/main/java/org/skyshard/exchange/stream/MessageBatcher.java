package org.skyshard.exchange.stream;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.MessageLite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the items of many tasks in batches, while the transport is ready. The items of one task stay in order. Small items overtake the
 * large ones of other tasks, so that a query with much output delays neither another query nor a heartbeat. Thread-safe.
 */
final class MessageBatcher<T extends MessageLite> {
    static final int MAXIMUM_SMALL_BYTES = 64 << 10;
    static final int TARGET_BATCH_BYTES = 256 << 10;

    /** The interval between batches grows with the number of tasks, so a lone query never waits. */
    private static final long INTERVAL_NANOS_PER_TASK = TimeUnit.MICROSECONDS.toNanos(250);

    private static final int UNDELAYED_TASK_COUNT = 4;
    private static final long MAXIMUM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /**
     * In a large cluster, one stream has too few items for that interval to combine any, and a coordinator's cost is mostly that of its messages.
     * The items of a wide stage therefore wait this long for each of the stage's tasks and each of the stream's.
     */
    private static final long LINGER_NANOS_PER_TASK_PAIR = TimeUnit.MICROSECONDS.toNanos(15);

    private static final int UNDELAYED_STAGE_TASK_COUNT = 32;
    private static final long MAXIMUM_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("task-batches").factory());

    private record Entry<T>(long taskId, T item) {}

    private final BooleanSupplier isReady;
    private final Consumer<List<T>> sender;
    private final IntSupplier taskCount;
    private final Consumer<Throwable> failureHandler;
    private final Queue<T> smallItems = new ArrayDeque<>();

    /** The large items, and the later items of their tasks. */
    private final Queue<Entry<T>> deferredEntries = new ArrayDeque<>();

    private final Multiset<Long> deferredTaskIds = HashMultiset.create();
    private long sendNanos = System.nanoTime() - MAXIMUM_INTERVAL_NANOS;
    private @Nullable ScheduledFuture<?> scheduledSend;
    private boolean closed;

    /** {@code failureHandler} must end the call, since a batch has been lost. */
    MessageBatcher(
            BooleanSupplier isReady,
            Consumer<List<T>> sender,
            IntSupplier taskCount,
            Consumer<Throwable> failureHandler) {
        this.isReady = isReady;
        this.sender = sender;
        this.taskCount = taskCount;
        this.failureHandler = failureHandler;
    }

    /** {@code stageTaskCount} is the number of tasks of the item's stage, or 0 for an item that must not linger. */
    synchronized void addItem(long taskId, T item, int stageTaskCount) {
        if (closed) {
            return;
        }
        if (item.getSerializedSize() > MAXIMUM_SMALL_BYTES || deferredTaskIds.contains(taskId)) {
            deferredTaskIds.add(taskId);
            deferredEntries.add(new Entry<>(taskId, item));
        } else {
            smallItems.add(item);
        }
        long delayingTaskCount = Math.max(0, taskCount.getAsInt() - UNDELAYED_TASK_COUNT);
        long intervalNanos = Math.min(delayingTaskCount * INTERVAL_NANOS_PER_TASK, MAXIMUM_INTERVAL_NANOS);
        long lingerNanos = Math.min(
                delayingTaskCount * (stageTaskCount - UNDELAYED_STAGE_TASK_COUNT) * LINGER_NANOS_PER_TASK_PAIR,
                MAXIMUM_LINGER_NANOS);
        long delayNanos = Math.max(lingerNanos, sendNanos + intervalNanos - System.nanoTime());
        if (delayNanos <= 0) {
            sendBatches();
        } else if (scheduledSend == null
                || (scheduledSend.getDelay(TimeUnit.NANOSECONDS) > delayNanos + INTERVAL_NANOS_PER_TASK
                        && scheduledSend.cancel(false))) {
            scheduledSend = TIMER.schedule(this::sendScheduledBatches, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private synchronized void sendScheduledBatches() {
        scheduledSend = null;
        sendBatches();
    }

    /** Must also be called whenever the transport becomes ready. */
    synchronized void sendBatches() {
        try {
            while (!(smallItems.isEmpty() && deferredEntries.isEmpty()) && isReady.getAsBoolean()) {
                sendNanos = System.nanoTime();
                sender.accept(removeBatch());
            }
        } catch (RuntimeException | Error failure) {
            close();
            failureHandler.accept(failure);
        }
    }

    /** Each queue has its own share of a batch, so that neither starves. */
    private List<T> removeBatch() {
        List<T> batch = new ArrayList<>();
        for (int bytes = 0; bytes < TARGET_BATCH_BYTES && !smallItems.isEmpty(); ) {
            batch.add(smallItems.remove());
            bytes += batch.getLast().getSerializedSize();
        }
        for (int bytes = 0; bytes < TARGET_BATCH_BYTES && !deferredEntries.isEmpty(); ) {
            Entry<T> entry = deferredEntries.remove();
            deferredTaskIds.remove(entry.taskId());
            batch.add(entry.item());
            bytes += entry.item().getSerializedSize();
        }
        return batch;
    }

    /** Discards the queued items and all later ones. */
    synchronized void close() {
        closed = true;
        smallItems.clear();
        deferredEntries.clear();
    }
}
