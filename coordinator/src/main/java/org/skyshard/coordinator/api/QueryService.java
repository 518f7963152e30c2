package org.skyshard.coordinator.api;

import java.util.Map;

/** Synchronous queries and the counters of their execution. */
public interface QueryService {
    /** Blocks until the result is complete. Interrupting the thread cancels the query. */
    QueryResult executeQuery(QueryRequest request);

    /**
     * Returns each reachable node's cumulative counters by node ID: among others {@code cpu_nanos}, and for workers
     * {@code scan_bytes_read} and {@code chunk_visits}.
     */
    Map<String, Map<String, Long>> getNodeCounters();
}
