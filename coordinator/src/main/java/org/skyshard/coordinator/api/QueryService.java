package org.skyshard.coordinator.api;

import java.util.Map;
import java.util.Optional;

/** Synchronous queries and the counters of their execution. */
public interface QueryService {
    /**
     * Waits for the user's turn, and returns false if this coordinator is overloaded. Call it once for each request, before any
     * other work for it.
     */
    default boolean admitQuery(String user) {
        return true;
    }

    /** Blocks until the result is complete. Interrupting the thread cancels the query. */
    QueryResult executeQuery(QueryRequest request);

    /** Like {@link #executeQuery}, but throws a {@link RedirectException} instead of waiting while {@link #isIsolated}. */
    default QueryResult executeOrRedirect(QueryRequest request) {
        return executeQuery(request);
    }

    /** Opens a job's result through another coordinator if this one is cut off from the workers, and otherwise returns nothing. */
    default Optional<QueryResult> openResultOnPeer(String jobId) {
        return Optional.empty();
    }

    /** Returns whether {@link #openResultOnPeer} now uses a peer. */
    default boolean isForwarding() {
        return false;
    }

    /** Returns whether the cluster has other coordinators, but no node answers this one. */
    default boolean isIsolated() {
        return false;
    }

    /**
     * Returns each reachable node's cumulative counters by node ID: among others {@code cpu_nanos}, and for workers
     * {@code scan_bytes_read} and {@code chunk_visits}.
     */
    Map<String, Map<String, Long>> getNodeCounters();
}
