package org.skyshard.coordinator.api;

import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.exchange.protocol.MeasuredRowGroup;

/**
 * Durable asynchronous queries, through any coordinator. Calls block, and each change is on a quorum when its call
 * returns. An unknown ID is NOT_FOUND; a change that the phase forbids is CONFLICT. The caller checks ownership.
 * A job runs its QUERY parameter, limited by its MAXREC parameter.
 */
public interface JobService {
    /**
     * Creates a job in phase PENDING or QUEUED, within the quotas of the {@link JobPolicy}. If the user's idempotency key has a job
     * already, returns that job, or throws CONFLICT if it came from a different request.
     */
    JobStatus createJob(JobSubmission submission);

    /** Returns the status with every change that was acknowledged before this call. */
    JobStatus getJob(String jobId);

    /**
     * Like {@link #getJob} without its quorum write, so the status may lack the latest changes made through other
     * coordinators. It suffices for what never changes, such as the user.
     */
    default JobStatus getRecentJob(String jobId) {
        return getJob(jobId);
    }

    /** Returns the unabbreviated parameters. Throws a retryable exception if a long request is unreachable. */
    Map<String, String> readParameters(String jobId);

    /** Returns the stored size of the unabbreviated parameters. */
    long getParameterBytes(String jobId);

    JobProgress getProgress(String jobId);

    /**
     * Returns the status as {@link #getJob} does, when the phase is final or differs from {@code phase}, or after the timeout.
     *
     * @param phase null for the phase at this call
     */
    JobStatus waitForPhaseChange(String jobId, @Nullable JobPhase phase, Duration timeout);

    /** Returns at most {@code limit} of the user's jobs with an accepted phase and a creation time later than {@code after}, newest first. */
    List<JobStatus> listJobs(String user, Predicate<JobPhase> acceptsPhase, Instant after, int limit);

    /** Includes every change that was acknowledged before this call. The cost does not grow with the retained jobs. */
    StoredJobTotals sumJobs(String user);

    /** Returns the user's QUEUED and EXECUTING jobs, newest first. The cost need not grow with the retained jobs. */
    default List<JobStatus> listActiveJobs(String user) {
        return listJobs(
                user, phase -> phase == JobPhase.QUEUED || phase == JobPhase.EXECUTING, Instant.MIN, Integer.MAX_VALUE);
    }

    /** Returns the user's personal tables with unqualified names, and then those that others have shared, as {@code user_OWNER.NAME}. */
    List<TableSchema> listPersonalTables(String user, UserRole role, Set<String> groups);

    /** Adds parameters and uploads to a PENDING job, replacing those of the same name. */
    void updateJob(String jobId, Map<String, String> parameters, List<AttachedTable> uploads);

    void setDestructionTime(String jobId, Instant time);

    void setExecutionDuration(String jobId, Duration duration);

    /** {@code role} and {@code groups} are the caller's present ones, which replace those of the job's creation. */
    void startJob(String jobId, UserRole role, Set<String> groups);

    /** Ends a job that is not final with an error: for parameters that are invalid at run time. */
    void failJob(String jobId, String message);

    void abortJob(String jobId);

    void deleteJob(String jobId);

    QueryResult openResult(String jobId);

    /**
     * Computes the answer over the chunks that an active or aborted job has completed. Throws INVALID_INPUT, with the reason, if there is none.
     * Interrupting the thread cancels it.
     */
    QueryResult openPreview(String jobId);

    /** Returns whether the metadata may have lost writes since the job was created, and with them another of its results. */
    boolean mayHaveEarlierResult(String jobId);

    /** Returns whether a coordinator of an earlier version, whose files can have other bytes, may have sent a completed job's result. */
    boolean mayHaveEarlierEncoding(String jobId);

    /**
     * Has the workers that hold a range of the result's rows encode it as Parquet, and returns the row groups in order. Throws a
     * retryable exception, also from the iterator, if they cannot.
     *
     * @param sectionRowCount see {@link org.skyshard.exchange.partial.SegmentReader}
     */
    Iterator<MeasuredRowGroup> measureRowGroups(
            String jobId, long firstRow, long rowCount, int segmentBytes, long sectionRowCount);

    /** Stores data that is derived from a job's result, until the job is deleted. */
    void writeAttachment(String jobId, String name, byte[] data);

    /** Returns the data of {@link #writeAttachment}, unless it is lost or unreachable. */
    Optional<byte[]> readAttachment(String jobId, String name);

    /** Sets each user's limits on the bytes of stored results and of personal tables. A running job that exceeds one fails. */
    void setByteQuotas(Function<String, OptionalLong> limitsByUser, Function<String, OptionalLong> tableLimitsByUser);

    void setPolicy(JobPolicy policy);

    /** Sets the listener, which must not block, for the jobs that this coordinator moves to a final phase. */
    void setOutcomeListener(Consumer<JobOutcome> listener);
}
