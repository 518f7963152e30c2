package org.skyshard.cli.query;

import java.time.Duration;
import org.skyshard.cli.terminal.StatusLine;
import org.skyshard.common.client.JobSummary;
import org.skyshard.common.client.RequestRepeater;
import org.skyshard.common.client.TapClient;

/** Waits for a job while showing its progress. */
public final class JobWaiter {
    private JobWaiter() {}

    /** Returns once the job is COMPLETED, and throws if it ends in another phase. A PENDING job is an error too. */
    public static void waitForCompletion(TapClient client, String jobId) {
        try (StatusLine status = new StatusLine()) {
            JobSummary job = RequestRepeater.readWithRetries(() -> client.getJob(jobId));
            while (!job.isFinal() && !job.phase().equals("PENDING")) {
                status.showText(describeProgress(job));
                job = RequestRepeater.readWithRetries(() -> client.waitForPhaseChange(jobId, Duration.ofSeconds(1)));
            }
            job.checkCompleted();
        }
    }

    /** Returns the phase, with the cause of a wait, the queue position or the completed share where there is one. */
    public static String describeProgress(JobSummary job) {
        if (!job.waitReason().isEmpty()) {
            return job.phase() + ", waiting: " + job.waitReason();
        } else if (job.queuePosition() > 0) {
            return job.phase() + ", position " + job.queuePosition();
        } else if (job.plannedUnitCount() == 0) {
            return job.phase();
        }
        return job.phase() + ", " + 100 * job.completedUnitCount() / job.plannedUnitCount() + "%"
                + (job.estimatedCompletion().isEmpty() ? "" : ", estimated completion " + job.estimatedCompletion());
    }
}
