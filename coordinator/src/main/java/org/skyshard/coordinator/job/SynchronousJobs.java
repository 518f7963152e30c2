package org.skyshard.coordinator.job;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobSubmission;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.JobViews;
import org.skyshard.coordinator.job.store.PhaseWaiter;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.query.TableChanges;
import org.skyshard.exchange.Failures;

/** Runs a synchronous statement that changes {@code mydb} as a job, which is deleted afterwards. Thread-safe. */
record SynchronousJobs(JobSubmitter submitter, JobUpdater updater, PhaseWaiter phaseWaiter) {
    private static final Duration WAIT_INTERVAL = Duration.ofMinutes(1);

    /** An interrupt aborts the job. */
    QueryResult runJob(QueryRequest request) {
        Map<String, String> parameters = new HashMap<>(Map.of("QUERY", request.sql()));
        if (!request.defaultRelease().isEmpty()) {
            parameters.put("RELEASE", request.defaultRelease());
        }
        JobSubmission submission = new JobSubmission(
                request.user(),
                request.role(),
                request.groups(),
                parameters,
                request.uploads(),
                JobSubmission.Mode.SYNCHRONOUS,
                null,
                Duration.ZERO,
                request.idempotencyKey());
        JobRecord record = submitAndWait(submission);
        if (record.getPhase() != JobRecord.Phase.COMPLETED) {
            throw record.hasError()
                    ? Failures.toException(record.getError())
                    : new SkyshardException(ErrorCode.CANCELLED, "the job of the statement was aborted");
        }
        String createdName = TableDirectory.getCreatedName(record);
        return createdName.isEmpty()
                ? StatementResults.describeName(
                        record, TableChanges.findChange(request.sql()).orElseThrow())
                : StatementResults.describeCreation(record, createdName);
    }

    /** Returns the job in its final phase, or its outcome record. */
    private JobRecord submitAndWait(JobSubmission submission) {
        while (true) {
            JobRecord record = submitter.submitJob(submission);
            try {
                return record.getOriginalJobId().isEmpty() ? waitAndDelete(record) : record;
            } catch (SkyshardException failure) {
                // A concurrent repeat has deleted the job, which leaves an outcome record or a free key.
                if (failure.getCode() != ErrorCode.NOT_FOUND
                        || submission.idempotencyKey().isEmpty()) {
                    throw failure;
                }
            }
        }
    }

    private JobRecord waitAndDelete(JobRecord submitted) {
        String jobId = submitted.getId();
        JobRecord record = submitted;
        try {
            while (JobStore.isActive(record)) {
                record = phaseWaiter.waitForPhaseChange(jobId, JobViews.getPhase(record), WAIT_INTERVAL);
            }
            return record;
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        } finally {
            if (JobStore.isActive(record)) {
                Thread.startVirtualThread(() -> deleteJob(jobId));
            } else {
                // The job must not count towards the quotas of the user's next statement.
                deleteJob(jobId);
            }
        }
    }

    private void deleteJob(String jobId) {
        try {
            updater.deleteSynchronousJob(jobId);
        } catch (SkyshardException _) {
            // The job is deleted already, or expires instead.
        }
    }
}
