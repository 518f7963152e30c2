package org.skyshard.coordinator.job.store;

import java.time.Duration;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.exchange.protocol.Partial;

/** Decides which aborted jobs keep their checkpoint and partial results, from which their previews are computed. */
public record PreviewRetention(ClusterClock clock, Duration duration) {
    /** A job with more is often aborted to free its space. */
    public static final long MAXIMUM_BYTES_PER_WORKER = 64L << 20;

    public boolean retainsFiles(JobRecord record) {
        return record.getPhase() == JobRecord.Phase.ABORTED
                && !record.getDeleted()
                && record.hasCheckpoint()
                && clock.getMillis() < record.getEndTime() + duration.toMillis();
    }

    public static boolean isSmall(ExecutionSnapshot snapshot, int workerCount) {
        return snapshot.getStagesList().stream()
                        .flatMap(stage -> stage.getPartialsList().stream())
                        .mapToLong(Partial::getByteCount)
                        .sum()
                <= MAXIMUM_BYTES_PER_WORKER * workerCount;
    }
}
