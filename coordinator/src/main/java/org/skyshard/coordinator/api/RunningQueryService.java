package org.skyshard.coordinator.api;

import java.util.List;

/** The queued and executing queries of all coordinators. Calls block. */
public interface RunningQueryService {
    /**
     * @param kind {@code job} or {@code sync}
     * @param phase QUEUED or EXECUTING
     * @param query the start of the query's text
     */
    record RunningQuery(
            String id,
            String kind,
            String user,
            String coordinator,
            JobPhase phase,
            long ageMillis,
            QueryCost cost,
            String query) {}

    /** {@code queries} is sorted by descending age, and lacks those of {@code unreachableCoordinators}. */
    record Listing(List<RunningQuery> queries, List<String> unreachableCoordinators) {}

    Listing listQueries();

    /** Returns the progress, without chunks and counters, of the user's synchronous scans whose RUNID is {@code runId}, which is not empty. */
    List<JobProgress> listProgress(String user, String runId);

    /** Returns false if no reachable coordinator runs a synchronous query with the ID. */
    boolean cancelSynchronousQuery(String queryId);
}
