package org.skyshard.exchange.task;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.executor.api.MemoryBudget;

/** Starts tasks as {@link TaskExecutor} does, through the production {@link AdoptableTasks}, for simulations in other packages. */
public final class SimulatedTaskExecutor {
    private final BiFunction<TaskRequest, Consumer<TaskEvent>, Runnable> starter;
    private final AdoptableTasks adoptableTasks;

    public SimulatedTaskExecutor(
            BiFunction<TaskRequest, Consumer<TaskEvent>, Runnable> starter,
            Executor cancellationExecutor,
            LongAdder adoptedChunkCount) {
        this.starter = starter;
        adoptableTasks =
                new AdoptableTasks(starter, new MemoryBudget(1 << 20, null), cancellationExecutor, adoptedChunkCount);
    }

    /** Returns the action that ends the call. */
    public Runnable startTask(TaskRequest request, Consumer<TaskEvent> listener) {
        return request.getOutputKey().isEmpty()
                ? starter.apply(request, listener)
                : adoptableTasks.startTask(request, listener);
    }
}
