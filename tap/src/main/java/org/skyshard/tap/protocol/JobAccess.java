package org.skyshard.tap.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobProgress;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.tap.http.HttpCall;

/** Reads jobs on behalf of a caller, who sees only their own. */
public record JobAccess(JobService jobService) {
    /** Returns the job named by the path parameter {@code id}. */
    public JobStatus getOwnJob(HttpCall call) {
        return getOwnJob(call, call.getPathParameter("id"));
    }

    JobStatus getOwnJob(HttpCall call, String jobId) {
        return checkOwner(call, jobService.getJob(jobId));
    }

    /** Like {@link #getOwnJob(HttpCall)}, with the guarantees of {@link JobService#getRecentJob}. */
    JobStatus getRecentOwnJob(HttpCall call) {
        return checkOwner(call, jobService.getRecentJob(call.getPathParameter("id")));
    }

    private static JobStatus checkOwner(HttpCall call, JobStatus job) {
        if (!job.user().equals(call.getUser().name())) {
            throw new SkyshardException(
                    call.getUserRole() == UserRole.ANONYMOUS ? ErrorCode.UNAUTHENTICATED : ErrorCode.FORBIDDEN,
                    "job " + job.id() + " belongs to another user");
        }
        return job;
    }

    /** Returns the job with its unabbreviated parameters. */
    public JobStatus completeParameters(JobStatus job) {
        return job.abbreviated() ? job.withParameters(jobService.readParameters(job.id())) : job;
    }

    /** Returns the job with all parameters, of which QUERY may be abbreviated. */
    JobStatus completeOptions(JobStatus job) {
        return job.parameters().isEmpty() ? completeParameters(job) : job;
    }

    /** Like {@link #completeParameters}, but leaves them abbreviated if the request is unreachable. */
    JobStatus tryCompleteParameters(JobStatus job) {
        try {
            return completeParameters(job);
        } catch (SkyshardException e) {
            if (!e.getCode().isRetryable()) {
                throw e;
            }
            return job;
        }
    }

    /** Applies the request's UWS filters. Anonymous callers of a shared server have one name, so they can list nothing. */
    public List<JobStatus> listOwnJobs(HttpCall call) {
        JobListFilter filter = JobListFilter.parseFilter(call.getParameters());
        return call.getUser().isAnonymous() && !call.getUser().operator()
                ? List.of()
                : filter.listJobs(jobService, call.getUser().name());
    }

    /** Returns the progress of a QUEUED or EXECUTING job, or null. A job's status does not depend on its owner's node. */
    public @Nullable JobProgress findProgress(JobStatus job) {
        if (job.phase() != JobPhase.QUEUED && job.phase() != JobPhase.EXECUTING) {
            return null;
        }
        try {
            return jobService.getProgress(job.id());
        } catch (SkyshardException _) {
            return null;
        }
    }

    public List<TableSchema> listPersonalTables(HttpCall call) {
        return jobService.listPersonalTables(
                call.getUser().name(), call.getUserRole(), call.getUser().groups());
    }
}
