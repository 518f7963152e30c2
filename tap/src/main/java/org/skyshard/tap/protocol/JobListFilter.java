package org.skyshard.tap.protocol;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.TapParameters;
import org.skyshard.tap.http.RequestParameters;

/** The UWS filters PHASE, AFTER and LAST of a job list. An empty list of phases accepts all. */
record JobListFilter(List<String> phases, Instant after, int limit) {
    /** The length of the longest list. */
    static final int MAX_JOB_COUNT = 100_000;

    private static final Set<String> UWS_PHASES = Set.of(
            "PENDING",
            "QUEUED",
            "EXECUTING",
            "COMPLETED",
            "ERROR",
            "ABORTED",
            "UNKNOWN",
            "HELD",
            "SUSPENDED",
            "ARCHIVED");

    static JobListFilter parseFilter(RequestParameters parameters) {
        List<String> phases = parameters.getValues("PHASE").stream()
                .map(phase -> phase.toUpperCase(Locale.ROOT))
                .toList();
        if (!UWS_PHASES.containsAll(phases)) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "PHASE must name UWS phases, but is " + phases);
        }
        String after = parameters.getValue("AFTER");
        String last = parameters.getValue("LAST");
        return new JobListFilter(
                phases,
                after == null ? Instant.MIN : UwsTimes.parseTime("AFTER", after),
                last == null
                        ? MAX_JOB_COUNT
                        : Math.clamp(TapParameters.parseInteger("LAST", last, 1), 1, MAX_JOB_COUNT));
    }

    private boolean acceptsPhase(JobPhase phase) {
        return phases.isEmpty() || phases.contains(phase.name());
    }

    /** Returns the user's matching jobs, newest first. */
    List<JobStatus> listJobs(JobService jobService, String user) {
        List<JobStatus> jobs =
                !phases.isEmpty() && Set.of("QUEUED", "EXECUTING").containsAll(phases)
                        ? jobService.listActiveJobs(user)
                        : jobService.listJobs(user, this::acceptsPhase, after, limit);
        return jobs.stream()
                .filter(job -> acceptsPhase(job.phase()))
                .filter(job -> job.creationTime().isAfter(after))
                .limit(limit)
                .toList();
    }
}
