package org.skyshard.coordinator.api;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.protocol.TaskTiming;

/** Where a query has spent its time. For the query's thread, which then hands it to the query log. */
public final class QueryTrace {
    public enum Phase {
        /** Waiting for {@link QueryService#admitQuery}. */
        ADMISSION,
        /** Includes reading the request's parameters and uploads. */
        PLANNING,
        /** Selecting chunks, with any request to the ID index. */
        PRUNING,
        EXECUTION,
        /** Fetching, encoding and sending the result. */
        DELIVERY;

        private final String label = name().toLowerCase(Locale.ROOT);

        public String getLabel() {
            return label;
        }
    }

    /**
     * An interactive task on a worker.
     *
     * @param startNanos from the start of the execution to the task's request: a hedge's delay, or the time of earlier stages
     * @param roundTripNanos from the request to the arrival of the partial result
     */
    public record WorkerTask(String workerId, long startNanos, long roundTripNanos, TaskTiming timing) {}

    private final Map<Phase, Long> phaseNanos = new EnumMap<>(Phase.class);
    private long phaseStartNanos = System.nanoTime();
    private @Nullable WorkerTask lastTask;
    private volatile String runId = "";

    /** Sets the client's label of the query. Any thread may read it. */
    public void setRunId(String newRunId) {
        runId = newRunId;
    }

    public String getRunId() {
        return runId;
    }

    /** Adds the time since the previous call, or since this trace was created, to {@code phase}. */
    public void endPhase(Phase phase) {
        long nanos = System.nanoTime();
        phaseNanos.merge(phase, nanos - phaseStartNanos, Long::sum);
        phaseStartNanos = nanos;
    }

    public Map<Phase, Long> getPhaseNanos() {
        return phaseNanos;
    }

    public void setLastTask(WorkerTask task) {
        lastTask = task;
    }

    /** Returns the task whose answer came last, and therefore decided the query's latency. */
    public @Nullable WorkerTask getLastTask() {
        return lastTask;
    }
}
