package org.skyshard.coordinator.schedule;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.TransferOffer;
import org.skyshard.exchange.protocol.YieldRequest;

/** The clock, the membership and the network as the scheduler sees them. No method blocks. */
public interface SchedulerEnvironment {
    /** Returns the time of a monotonic clock. */
    long getNanos();

    String getLocalNodeId();

    /** Returns the workers for which {@link #isReachable} is true, ordered by ID. */
    List<String> getReachableWorkers();

    /** Returns true if the node is registered and has answered since its last reported failure. */
    boolean isReachable(String nodeId);

    /** Returns true if the node is not registered, or has been unreachable for so long that its work is given up. */
    boolean isLost(String nodeId);

    /** Returns true if the node is lost, or has restarted since it had this incarnation. */
    boolean isLost(String nodeId, long incarnation);

    /** Reports that a task's connection to the node failed or fell silent. */
    void reportFailure(String nodeId);

    /** Probes the node, which becomes unreachable only if it does not answer. */
    default void requestProbe(String nodeId) {}

    /** Reports that a worker sent heartbeats for a scan, but made no progress within the timeout. */
    void reportStall(String workerId);

    /** Returns the time since any query first reported the worker's current stall, or -1 if it is not stalled. */
    long getStallNanos(String workerId);

    List<String> listStalledWorkers();

    /** Lets a stalled worker run a task whose output is discarded. Its completion ends the stall. */
    void startTrial(String workerId, Supplier<TaskRequest> request, Duration timeout);

    /** Returns true if interactive tasks should prefer another replica, because this one is loaded or answers no probe. */
    default boolean isSlow(String nodeId) {
        return false;
    }

    /** Reports a slow interactive task, and returns true if the hedging budget allows a duplicate. */
    boolean reportSlowTask(String nodeId);

    /**
     * Starts a task and returns the action that cancels it. Its events and its end are delivered later, in order, to
     * {@link QueryExecution#handleEvent} and {@link QueryExecution#handleDisconnect}.
     */
    Runnable startTask(Task task, TaskRequest request);

    /** Nothing depends on the request's effect. */
    void requestYield(String workerId, YieldRequest request);

    /** Nothing depends on the offer's effect. */
    default void offerTransfer(String workerId, TransferOffer offer) {}

    WorkerLoads getWorkerLoads();

    InlineBudget getInlineBudget();

    /** Returns false while the membership cannot change. */
    boolean hasQuorum();

    String getFailureDomain(String nodeId);
}
