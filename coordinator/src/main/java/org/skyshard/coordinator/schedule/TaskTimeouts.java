package org.skyshard.coordinator.schedule;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.skyshard.exchange.stream.OwnedTasks;

/** Decides which tasks of one execution are abandoned because their node is lost, silent or stalled. */
final class TaskTimeouts {
    /** Failovers from fewer workers cannot overload a coordinator. */
    private static final int MINIMUM_OVERLOADED_WORKER_COUNT = 16;

    /** With this many tasks, a scan checks them only at the earliest possible timeout, or after the maximum interval. */
    private static final int MINIMUM_DEFERRED_TASK_COUNT = 128;

    private static final long MAXIMUM_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final QuerySpecification query;
    private final SchedulerSettings settings;
    private final SchedulerEnvironment environment;
    private final ChunkBalancer balancer;
    private final List<StageExecution> stages;
    private final long shortestTimeoutNanos;
    private long checkNanos;
    private long nextCheckNanos;
    private boolean wasPaused;
    private boolean overloadEvaluated;
    private boolean overloaded;

    TaskTimeouts(SchedulerContext context, ChunkBalancer balancer, List<StageExecution> stages) {
        this.query = context.query();
        this.settings = context.settings();
        this.environment = context.environment();
        this.balancer = balancer;
        this.stages = stages;
        this.shortestTimeoutNanos = Math.min(
                settings.heartbeatTimeout().toNanos(),
                settings.progressTimeout().toNanos());
        this.checkNanos = environment.getNanos();
    }

    /** Returns false if no check is due. Otherwise the caller must call {@link #hasTimedOut} for every task. */
    boolean tryBeginCheck() {
        long nanos = environment.getNanos();
        // A pause of this process is not the workers' silence.
        wasPaused = nanos - checkNanos > settings.heartbeatTimeout().toNanos() / 2;
        checkNanos = nanos;
        if (!wasPaused
                && !query.interactive()
                && nanos - nextCheckNanos < 0
                && stages.stream().anyMatch(stage -> stage.tasks.size() >= MINIMUM_DEFERRED_TASK_COUNT)) {
            return false;
        }
        nextCheckNanos = nanos + Math.min(MAXIMUM_CHECK_INTERVAL_NANOS, shortestTimeoutNanos);
        overloadEvaluated = false;
        return true;
    }

    boolean hasTimedOut(Task task) {
        applyStreamHeartbeat(task);
        if (wasPaused) {
            task.eventNanos = checkNanos;
            task.progressNanos = checkNanos;
        }
        // progressNanos is never later than eventNanos.
        nextCheckNanos += Math.min(0, task.progressNanos + shortestTimeoutNanos - nextCheckNanos);
        return environment.isLost(task.getNodeId())
                || checkNanos - task.eventNanos > settings.heartbeatTimeout().toNanos()
                        && (task.awaitsIsolation || !isClusterOverloaded())
                || !task.awaitsIsolation
                        && (checkNanos - task.progressNanos
                                        > settings.progressTimeout().toNanos()
                                || hasStalledSinceStart(task, checkNanos));
    }

    /**
     * Returns true if most reachable workers are late with their heartbeats. A silent worker's peers are then no better, and a
     * failover would add load. The workers are probed instead, so that the unreachable ones count as lost.
     */
    private boolean isClusterOverloaded() {
        if (!overloadEvaluated && !query.interactive()) {
            overloadEvaluated = true;
            Set<String> lateWorkerIds = listLateWorkers();
            overloaded = lateWorkerIds.size() >= MINIMUM_OVERLOADED_WORKER_COUNT
                    && lateWorkerIds.size() > environment.getReachableWorkers().size() / 2;
            if (overloaded && environment.getWorkerLoads().tryStartProbes(checkNanos)) {
                environment.getReachableWorkers().forEach(environment::requestProbe);
            }
        }
        return overloaded;
    }

    private Set<String> listLateWorkers() {
        Set<String> workerIds = new TreeSet<>();
        for (StageExecution stage : stages) {
            for (Task task : stage.tasks) {
                applyStreamHeartbeat(task);
                if (checkNanos - task.eventNanos > settings.heartbeatTimeout().toNanos() / 2
                        && environment.isReachable(task.getNodeId())) {
                    workerIds.add(task.getNodeId());
                }
            }
        }
        return workerIds;
    }

    private void applyStreamHeartbeat(Task task) {
        OwnedTasks.Heartbeat heartbeat = task.streamHandle == null ? null : task.streamHandle.findHeartbeat();
        if (heartbeat != null && heartbeat.arrivalNanos() - task.eventNanos > 0) {
            task.eventNanos = heartbeat.arrivalNanos();
            task.progressNanos = task.stalled ? task.progressNanos : task.eventNanos;
            if (heartbeat.message().hasBacklogNanos()) {
                balancer.recordBacklog(task, heartbeat.message().getBacklogNanos());
            }
        }
    }

    /** Whether a scan has found the task's worker stalled meanwhile, so that this one need not wait for its own timeout. */
    private boolean hasStalledSinceStart(Task task, long nanos) {
        if (query.interactive()
                || nanos - task.progressNanos < settings.heartbeatTimeout().toNanos()) {
            return false;
        }
        long stallNanos = environment.getStallNanos(task.getNodeId());
        return stallNanos >= 0 && stallNanos < nanos - task.startNanos;
    }
}
