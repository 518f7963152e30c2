package org.skyshard.coordinator.schedule;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.protocol.Maintenance;
import org.skyshard.exchange.protocol.Partial;

/** The running tasks of one query that check or copy partials. */
final class MaintenanceTasks {
    private final SchedulerContext context;
    private final Map<Task, Consumer<List<Partial>>> handlers = new LinkedHashMap<>();

    MaintenanceTasks(SchedulerContext context) {
        this.context = context;
    }

    /** {@code handler} later receives one result for each partial, or an empty list if the task fails. */
    void startTask(
            StageExecution stage,
            String nodeId,
            Maintenance.Kind kind,
            List<Partial> partials,
            Consumer<List<Partial>> handler) {
        Task task = new Task(
                stage, nodeId, new RoaringBitmap(), context.environment().getNanos());
        handlers.put(task, handler);
        task.cancellation = context.environment()
                .startTask(
                        task,
                        context.createRequest(stage)
                                .setMaintenance(
                                        Maintenance.newBuilder().setKind(kind).addAllPartials(partials))
                                .build());
    }

    boolean containsTask(Task task) {
        return handlers.containsKey(task);
    }

    List<Task> listTasks() {
        return List.copyOf(handlers.keySet());
    }

    void endTask(Task task, List<Partial> results) {
        task.stopTask();
        Objects.requireNonNull(handlers.remove(task)).accept(results);
    }
}
