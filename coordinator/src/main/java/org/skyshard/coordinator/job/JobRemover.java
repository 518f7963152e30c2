package org.skyshard.coordinator.job;

import com.google.common.base.Preconditions;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.ResultPins;
import org.skyshard.coordinator.protocol.JobRecord;

/** The only code that deletes a job's directory. Thread-safe. */
final class JobRemover {
    /** How long a tombstone waits for a worker that holds its files and is down. */
    private static final Duration TOMBSTONE_RETENTION = Duration.ofDays(7);

    private final JobContext context;

    JobRemover(JobContext context) {
        this.context = context;
    }

    /** Returns whether a query still reads the result of a job whose tombstone is committed. */
    boolean isPinned(JobRecord tombstone) {
        Preconditions.checkArgument(tombstone.getDeleted(), "job %s is not deleted", tombstone.getId());
        return !new ResultPins(context.metadataStore()).deleteDirectory(tombstone.getId());
    }

    /** Deletes the files of a job whose tombstone is committed, and then the tombstone. Returns false if the job is pinned. */
    boolean removeJob(JobRecord tombstone) {
        if (isPinned(tombstone)) {
            return false;
        }
        String directory = JobFiles.getDirectory(tombstone.getId());
        Set<String> holderIds = new HashSet<>(tombstone.getCheckpoint().getHolderIdsList());
        holderIds.addAll(tombstone.getFormerHolderIdsList());
        // Attempts that did not complete may have left files that the record does not name.
        boolean holdersKnown = tombstone.getStartTime() == 0
                || tombstone.getPhase() == JobRecord.Phase.COMPLETED
                        && tombstone.getEpoch() == 1
                        && !tombstone.containsCounters("abandoned_tasks")
                        && !tombstone.containsCounters("revoked_chunks");
        try {
            context.files().listFiles(tombstone).forEach(file -> holderIds.addAll(file.getHolderIdsList()));
        } catch (SkyshardException e) {
            holdersKnown = false;
        }
        boolean deleted = holdersKnown
                ? context.files().getReplicatedFiles().deleteByPrefix(directory, holderIds)
                : context.files().getReplicatedFiles().deleteByPrefix(directory);
        deleted &= holderIds.stream()
                .allMatch(id -> context.membership().findNode(id).isPresent());
        if (deleted || context.clock().hasPassed(tombstone.getDestructionTime() + TOMBSTONE_RETENTION.toMillis())) {
            context.store().deletePath(JobIds.getRecordPath(tombstone.getId()));
        }
        return true;
    }
}
