package org.skyshard.coordinator.job.table;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.RowRangeSource;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobPolicy;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.coordinator.query.TableChanges;
import org.skyshard.planner.api.TableChange;

/** Runs a synchronous statement that must be durable as a job, which is deleted afterwards. Its result is one row. */
public record SynchronousJobs(JobService jobs, Supplier<JobPolicy> policy) {
    private static final Duration WAIT_INTERVAL = Duration.ofMinutes(1);

    static QueryResult createResult(String release, List<ColumnSchema> columns, Batch rows) {
        return new StreamedResult(
                release,
                columns,
                rows.rowCount(),
                false,
                (firstRow, rowCount) -> new RowRangeSource(BatchSource.of(List.of(rows)), firstRow, rowCount),
                () -> {});
    }

    /** An interrupt aborts the job. */
    public QueryResult runJob(QueryRequest request) {
        Map<String, String> parameters = new HashMap<>(Map.of("QUERY", request.sql()));
        if (!request.defaultRelease().isEmpty()) {
            parameters.put("RELEASE", request.defaultRelease());
        }
        Supplier<JobStatus> creator =
                () -> jobs.createJob(request.user(), request.role(), parameters, request.uploads(), true);
        // DROP TABLE scans and stores nothing, and a user at a quota must be able to free space.
        boolean createsTable = TableChanges.findChange(request.sql())
                .filter(change -> change.kind() == TableChange.Kind.CREATE)
                .isPresent();
        JobStatus job = createsTable ? policy.get().createJobWithinQuota(request.user(), creator) : creator.get();
        String jobId = job.id();
        try {
            while (!job.phase().isFinal()) {
                job = jobs.waitForPhaseChange(jobId, job.phase(), WAIT_INTERVAL);
            }
            if (job.phase() != JobPhase.COMPLETED) {
                throw Objects.requireNonNullElseGet(
                        job.error(), () -> new SkyshardException(ErrorCode.CANCELLED, "job " + jobId + " was aborted"));
            }
            try (QueryResult result = jobs.openResult(jobId);
                    BatchSource rows = result.openRows()) {
                return createResult(
                        result.getRelease(),
                        result.getColumns(),
                        Batches.copy(Objects.requireNonNull(rows.readBatch())));
            }
        } finally {
            if (job.phase().isFinal()) {
                // The job must not count towards the quotas of the user's next statement.
                deleteJob(jobId);
            } else {
                Thread.startVirtualThread(() -> deleteJob(jobId));
            }
        }
    }

    private void deleteJob(String jobId) {
        try {
            jobs.deleteJob(jobId);
        } catch (SkyshardException _) {
            // The job is deleted already, or expires instead.
        }
    }
}
