package org.skyshard.coordinator.api;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.skyshard.common.schema.AttachedTable;

/**
 * Durable asynchronous queries, through any coordinator. Calls block, and each change is on a quorum when its call
 * returns. An unknown ID is NOT_FOUND; a change that the phase forbids is CONFLICT. The caller checks ownership.
 * A job runs its QUERY parameter, limited by its MAXREC parameter.
 */
public interface JobService {
    /** Creates a job in phase PENDING or, if {@code start} is true, QUEUED. */
    JobStatus createJob(String user, Map<String, String> parameters, List<AttachedTable> uploads, boolean start);

    JobStatus getJob(String jobId);

    JobProgress getProgress(String jobId);

    /** Returns when the job's phase differs from {@code phase}, or after the timeout. */
    JobStatus waitForPhaseChange(String jobId, JobPhase phase, Duration timeout);

    /** Returns at most {@code limit} of the user's jobs, newest first. */
    List<JobStatus> listJobs(String user, int limit);

    /** Returns the user's QUEUED and EXECUTING jobs, newest first. The cost need not grow with the retained jobs. */
    default List<JobStatus> listActiveJobs(String user) {
        return listJobs(user, Integer.MAX_VALUE).stream()
                .filter(job -> job.phase() == JobPhase.QUEUED || job.phase() == JobPhase.EXECUTING)
                .toList();
    }

    /** Adds parameters and uploads to a PENDING job. */
    void updateJob(String jobId, Map<String, String> parameters, List<AttachedTable> uploads);

    void setDestructionTime(String jobId, Instant time);

    void setExecutionDuration(String jobId, Duration duration);

    void startJob(String jobId);

    /** Ends a job that is not final with an error: for parameters that are invalid at run time. */
    void failJob(String jobId, String message);

    void abortJob(String jobId);

    void deleteJob(String jobId);

    QueryResult openResult(String jobId);

    /** Sets the listener, which must not block, for the jobs that this coordinator moves to a final phase. */
    void setOutcomeListener(Consumer<JobOutcome> listener);
}
