package org.skyshard.exchange.stream;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.skyshard.exchange.protocol.StreamEvent;
import org.skyshard.exchange.protocol.StreamHeartbeat;
import org.skyshard.exchange.protocol.TaskCommand;
import org.skyshard.exchange.protocol.TaskEvent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's end of a task stream. It replaces the heartbeats of the tasks that make progress by one of the stream. Those heartbeats also
 * trigger the stream's, so a node that stops producing them falls silent. Thread-safe, but commands arrive on one thread at a time.
 */
public final class ServedTasks {
    private static final Logger LOG = LoggerFactory.getLogger(ServedTasks.class);
    private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    /** A heartbeat is forwarded once it reports this cost, so the number of cores bounds their rate, and not the number of tasks. */
    private static final long REPORTED_PROCESSOR_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A task without an event during this many heartbeats has lost its last event, as to an exhausted heap. */
    private static final int MAXIMUM_MISSED_HEARTBEAT_COUNT = 8;

    private final TaskStarter starter;
    private final Consumer<StreamEvent> sender;
    private final LongSupplier clock;
    private final Executor cancellationExecutor;
    private final Map<Long, ServedTask> tasks = new ConcurrentHashMap<>();
    private volatile long lastTaskId;
    private long heartbeatNanos;
    private boolean heartbeatHasBacklog;

    private static final class ServedTask {
        final CompletableFuture<Runnable> cancellation = new CompletableFuture<>();
        int stageTaskCount;
        long progressCount = -1;
        boolean stalled;
        int missedHeartbeatCount;
        long unreportedNanos;
        long unreportedBytes;
    }

    /** {@code cancellationExecutor} must not be a direct executor, since a task holds its own lock while it sends an event. */
    public ServedTasks(
            TaskStarter starter, Consumer<StreamEvent> sender, LongSupplier clock, Executor cancellationExecutor) {
        this.starter = starter;
        this.sender = sender;
        this.clock = clock;
        this.cancellationExecutor = cancellationExecutor;
        this.heartbeatNanos = clock.getAsLong() - HEARTBEAT_INTERVAL_NANOS;
    }

    int getTaskCount() {
        return tasks.size();
    }

    /** Returns the number of tasks of the event's stage, or for a heartbeat of the newest task's stage; 0 once that task has ended. */
    int getStageTaskCount(StreamEvent event) {
        ServedTask task = tasks.get(event.hasHeartbeat() ? lastTaskId : event.getTaskId());
        return task == null ? 0 : task.stageTaskCount;
    }

    public void handleCommand(TaskCommand command) {
        long taskId = command.getTaskId();
        if (!command.hasRequest()) {
            cancelTask(taskId);
            return;
        }
        ServedTask task = new ServedTask();
        task.stageTaskCount = command.getRequest().getStageTaskCount();
        tasks.put(taskId, task);
        lastTaskId = taskId;
        try {
            task.cancellation.complete(starter.startTask(command.getRequest(), event -> handleEvent(taskId, event)));
        } catch (RuntimeException | Error failure) {
            LOG.warn(
                    "cannot start a task of query {}",
                    command.getRequest().getQuery().getId(),
                    failure);
            disconnectTask(taskId);
        }
    }

    private synchronized void handleEvent(long taskId, TaskEvent event) {
        ServedTask task = tasks.get(taskId);
        if (task == null) {
            return;
        }
        boolean wasStalled = task.stalled;
        task.stalled = event.getProgressCount() == task.progressCount;
        task.progressCount = event.getProgressCount();
        task.missedHeartbeatCount = 0;
        task.unreportedNanos += event.getProcessorNanos();
        task.unreportedBytes += event.getBytesRead();
        if (isHeartbeat(event) && !wasStalled && !task.stalled && task.unreportedNanos < REPORTED_PROCESSOR_NANOS) {
            sendHeartbeatIfDue(event);
            return;
        }
        sender.accept(StreamEvent.newBuilder()
                .setTaskId(taskId)
                .setEvent(event.toBuilder()
                        .setStalled(task.stalled)
                        .setProcessorNanos(task.unreportedNanos)
                        .setBytesRead(task.unreportedBytes))
                .build());
        task.unreportedNanos = 0;
        task.unreportedBytes = 0;
        if (event.getLast()) {
            tasks.remove(taskId);
        }
    }

    private static boolean isHeartbeat(TaskEvent event) {
        return event.getKindCase() == TaskEvent.KindCase.KIND_NOT_SET && !event.getLast();
    }

    private void sendHeartbeatIfDue(TaskEvent event) {
        long nanos = clock.getAsLong();
        if (nanos - heartbeatNanos < HEARTBEAT_INTERVAL_NANOS && (heartbeatHasBacklog || !event.hasBacklogNanos())) {
            return;
        }
        heartbeatNanos = nanos;
        heartbeatHasBacklog = event.hasBacklogNanos();
        StreamHeartbeat.Builder heartbeat = StreamHeartbeat.newBuilder().setLastTaskId(lastTaskId);
        if (heartbeatHasBacklog) {
            heartbeat.setBacklogNanos(event.getBacklogNanos());
        }
        sender.accept(StreamEvent.newBuilder().setHeartbeat(heartbeat).build());
        tasks.forEach((taskId, task) -> {
            if (++task.missedHeartbeatCount > MAXIMUM_MISSED_HEARTBEAT_COUNT) {
                disconnectTask(taskId);
            }
        });
    }

    private void disconnectTask(long taskId) {
        sender.accept(StreamEvent.newBuilder().setTaskId(taskId).build());
        cancelTask(taskId);
    }

    private void cancelTask(long taskId) {
        ServedTask task = tasks.remove(taskId);
        if (task != null) {
            var _ = task.cancellation.thenAcceptAsync(Runnable::run, cancellationExecutor);
        }
    }

    void cancelAllTasks() {
        tasks.keySet().forEach(this::cancelTask);
    }
}
