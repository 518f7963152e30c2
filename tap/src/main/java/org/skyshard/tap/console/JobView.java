package org.skyshard.tap.console;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobProgress;
import org.skyshard.coordinator.api.JobStatus;

/** The JSON form of a job. */
record JobView(
        String id,
        JobPhase phase,
        String query,
        boolean abbreviated,
        String release,
        Instant creationTime,
        @Nullable Instant startTime,
        @Nullable Instant endTime,
        long rowCount,
        @Nullable String error,
        @Nullable JobProgress progress) {
    static JobView describeJob(JobStatus job, @Nullable JobProgress progress) {
        return new JobView(
                job.id(),
                job.phase(),
                job.parameters().getOrDefault("QUERY", ""),
                job.abbreviated(),
                job.release(),
                job.creationTime(),
                job.startTime(),
                job.endTime(),
                job.rowCount(),
                job.error() == null ? null : job.error().getMessage(),
                progress);
    }
}
