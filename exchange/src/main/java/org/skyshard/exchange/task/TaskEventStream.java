package org.skyshard.exchange.task;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.protocol.TaskEvent;

/** The events of one task to its owner. Each also reports the task's cost and progress: that of the node while the task waits for its turn and no scan is blocked, and otherwise its own. None is sent after {@link #stop}. Thread-safe. */
final class TaskEventStream {
    private final TaskExecutor executor;
    private final Consumer<TaskEvent> listener;
    private final LongAdder unreportedNanos = new LongAdder();
    private final LongAdder unreportedBytes = new LongAdder();
    private final AtomicInteger workingThreadCount = new AtomicInteger();
    private volatile boolean hasUnreportedProgress;

    /** Guarded by {@code this}. */
    private long progressCount;

    private volatile boolean started;
    private volatile boolean stopped;
    private volatile boolean scanning;
    private volatile long eventNanos = System.nanoTime();
    private volatile @Nullable LongSupplier backlogNanos;
    private Runnable stopListener = () -> {};

    TaskEventStream(TaskExecutor executor, Consumer<TaskEvent> listener) {
        this.executor = executor;
        this.listener = listener;
    }

    /** Tells the owner that an isolated task runs, so that a crash would now be this task's. */
    void reportStart() {
        started = true;
        sendEvent(TaskEvent.newBuilder());
    }

    /** From now on only scans count as this task's progress, since merges and new tasks go on while they hang. */
    void beginScan() {
        scanning = true;
    }

    boolean isScanning() {
        return scanning;
    }

    void recordProgress() {
        (scanning ? executor.scanProgressCount : executor.otherProgressCount).increment();
        recordActivity();
    }

    /** Shows that a thread of this task is not blocked, although it may be waiting for the permits of other tasks. */
    void recordActivity() {
        ScanStepMonitor.recordActivity();
        if (!hasUnreportedProgress) {
            hasUnreportedProgress = true;
        }
    }

    /** Runs {@code work}, so that the progress of other tasks does not hide a thread that is blocked in it. */
    void runOwnWork(Runnable work) {
        workingThreadCount.incrementAndGet();
        try {
            work.run();
        } finally {
            workingThreadCount.decrementAndGet();
        }
    }

    boolean hasWorkingThread() {
        return workingThreadCount.get() > 0;
    }

    void reportBacklog(LongSupplier newBacklogNanos) {
        backlogNanos = newBacklogNanos;
    }

    void addProcessorNanos(long nanos) {
        unreportedNanos.add(nanos);
    }

    void addBytesRead(long byteCount) {
        unreportedBytes.add(byteCount);
    }

    void sendHeartbeat(long silenceNanos) {
        if (System.nanoTime() - eventNanos > silenceNanos) {
            sendEvent(TaskEvent.newBuilder());
        }
    }

    synchronized void sendEvent(TaskEvent.Builder event) {
        if (!stopped) {
            eventNanos = System.nanoTime();
            event.setProcessorNanos(unreportedNanos.sumThenReset()).setBytesRead(unreportedBytes.sumThenReset());
            LongSupplier backlog = backlogNanos;
            if (backlog != null) {
                event.setBacklogNanos(backlog.getAsLong());
            }
            boolean waitsForTurn = workingThreadCount.get() == 0 && !(scanning && executor.scanSteps.hasBlockedStep());
            if (waitsForTurn || hasUnreportedProgress || event.hasPartial()) {
                hasUnreportedProgress = false;
                progressCount = executor.scanProgressCount.sum() + (scanning ? 0 : executor.otherProgressCount.sum());
            }
            listener.accept(
                    event.setProgressCount(progressCount).setStarted(started).build());
        }
    }

    boolean isStopped() {
        return stopped;
    }

    /** Returns the time from {@link #stop} until {@code nanos}, or 0 if the task runs. */
    long measureStoppedNanos(long nanos) {
        return stopped ? nanos - eventNanos : 0;
    }

    void setStopListener(Runnable newListener) {
        synchronized (this) {
            if (!stopped) {
                stopListener = newListener;
                return;
            }
        }
        newListener.run();
    }

    /** {@code lastEvent} is null for a cancellation. */
    void stop(TaskEvent.@Nullable Builder lastEvent) {
        Runnable action;
        synchronized (this) {
            if (stopped) {
                return;
            }
            if (lastEvent != null) {
                sendEvent(lastEvent.setLast(true));
            }
            eventNanos = System.nanoTime();
            stopped = true;
            action = stopListener;
        }
        action.run();
    }
}
