package org.skyshard.exchange.stream;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.protocol.StreamEvent;
import org.skyshard.exchange.protocol.StreamHeartbeat;
import org.skyshard.exchange.protocol.TaskCommand;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;

/** A coordinator's end of a task stream. Thread-safe. */
public final class OwnedTasks {
    /** A heartbeat of the stream, and the time of its arrival. */
    public record Heartbeat(StreamHeartbeat message, long arrivalNanos) {}

    private final Consumer<TaskCommand> sender;
    private final LongSupplier clock;
    private final Map<Long, Consumer<@Nullable TaskEvent>> listeners = new ConcurrentHashMap<>();
    private volatile Heartbeat heartbeat = new Heartbeat(StreamHeartbeat.getDefaultInstance(), 0);
    private volatile boolean disconnected;
    private long lastTaskId;

    /** One task of the stream. */
    public final class Handle {
        private final long taskId;

        private Handle(long taskId) {
            this.taskId = taskId;
        }

        /** Returns the latest heartbeat, unless the worker sent it before it had received the task. */
        public @Nullable Heartbeat findHeartbeat() {
            Heartbeat latest = heartbeat;
            return latest.message().getLastTaskId() >= taskId ? latest : null;
        }

        public void cancelTask() {
            if (listeners.remove(taskId) != null) {
                sender.accept(TaskCommand.newBuilder().setTaskId(taskId).build());
            }
        }
    }

    public OwnedTasks(Consumer<TaskCommand> sender, LongSupplier clock) {
        this.sender = sender;
        this.clock = clock;
    }

    /**
     * Returns false for a task that needs a call of its own. Neither a lookup nor the report that an isolated task has started may wait for a batch,
     * and a large request would delay the others.
     */
    public static boolean canShareStream(TaskRequest request) {
        return !request.getInteractive()
                && !request.getIsolated()
                && request.getSerializedSize() < MessageBatcher.MAXIMUM_SMALL_BYTES / 2;
    }

    int getTaskCount() {
        return listeners.size();
    }

    /** {@code listener} must not block. It receives null if the task ends before its last event. */
    public synchronized Handle startTask(TaskRequest request, Consumer<@Nullable TaskEvent> listener) {
        long taskId = ++lastTaskId;
        listeners.put(taskId, listener);
        if (disconnected) {
            disconnectTask(taskId);
        } else {
            sender.accept(TaskCommand.newBuilder()
                    .setTaskId(taskId)
                    .setRequest(request)
                    .build());
        }
        return new Handle(taskId);
    }

    public void handleEvent(StreamEvent event) {
        if (event.hasHeartbeat()) {
            heartbeat = new Heartbeat(event.getHeartbeat(), clock.getAsLong());
        } else if (event.hasEvent()) {
            var listener =
                    event.getEvent().getLast() ? listeners.remove(event.getTaskId()) : listeners.get(event.getTaskId());
            if (listener != null) {
                listener.accept(event.getEvent());
            }
        } else {
            disconnectTask(event.getTaskId());
        }
    }

    void disconnectAllTasks() {
        disconnected = true;
        listeners.keySet().forEach(this::disconnectTask);
    }

    private void disconnectTask(long taskId) {
        var listener = listeners.remove(taskId);
        if (listener != null) {
            listener.accept(null);
        }
    }
}
