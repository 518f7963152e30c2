package org.skyshard.coordinator.job;

import com.google.common.base.Preconditions;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.ResultPins;
import org.skyshard.coordinator.job.store.StoreGeneration;
import org.skyshard.coordinator.protocol.JobRecord;

/**
 * Removes a tombstone once the recorded holders have confirmed the deletion of the job's directory. Every other file of a job is
 * deleted by its worker's collector, which asks the {@link JobFileClassifier}. Thread-safe.
 */
final class JobRemover {
    /** How long a tombstone waits for a worker that holds its files and is down. */
    private static final Duration TOMBSTONE_RETENTION = Duration.ofDays(7);

    /** The time after the end of a job within which live workers collect its unlisted files. */
    private static final Duration COLLECTION_TIME = Duration.ofHours(1);

    private final JobStorage storage;

    JobRemover(JobStorage storage) {
        this.storage = storage;
    }

    /** Without its record, no collector deletes the unlisted files of a job from an earlier {@link StoreGeneration}. */
    private boolean mayLeaveUnlistedFiles(JobRecord tombstone) {
        return (tombstone.getEndTime() == 0
                        || tombstone.getDestructionTime() - tombstone.getEndTime() < COLLECTION_TIME.toMillis())
                && !tombstone.getAwaitsOnlyHolders()
                && tombstone.getOriginalJobId().isEmpty()
                && !JobIds.hasGeneration(
                        tombstone.getId(), storage.store().getGeneration().getRecentToken());
    }

    /** Returns whether a query still reads the result of a job whose tombstone is committed. */
    boolean isPinned(JobRecord tombstone) {
        Preconditions.checkArgument(tombstone.getDeleted(), "job %s is not deleted", tombstone.getId());
        return !new ResultPins(storage.metadataStore()).deleteDirectory(tombstone.getId());
    }

    /** Returns whether the files stay for newer metadata; see {@link ExpiryGuard#fetchFileRetentionEndTime}. */
    boolean retainsFiles(JobRecord tombstone) {
        return tombstone.getFileRetentionEndTime() != 0
                && !storage.clock().hasPassed(tombstone.getFileRetentionEndTime());
    }

    /** Deletes the files of a job whose tombstone is committed, and then the tombstone, unless it retains them. Returns false if the job is pinned. */
    boolean removeJob(JobRecord tombstone) {
        if (isPinned(tombstone)) {
            return false;
        }
        String directory = JobFiles.getDirectory(tombstone.getId());
        Set<String> holderIds = new HashSet<>(tombstone.getCheckpoint().getHolderIdsList());
        holderIds.addAll(tombstone.getFormerHolderIdsList());
        boolean holdersKnown = !mayLeaveUnlistedFiles(tombstone);
        boolean hasListedFiles = true;
        try {
            storage.files().listFiles(tombstone).forEach(file -> holderIds.addAll(file.getHolderIdsList()));
        } catch (SkyshardException e) {
            holdersKnown = false;
            hasListedFiles = false;
        }
        if (retainsFiles(tombstone)) {
            if (holdersKnown && !tombstone.getAwaitsOnlyHolders()) {
                shrinkTombstone(tombstone.getId(), holderIds);
            }
            return true;
        }
        // A drained worker that is down may be gone for good.
        Set<String> drainedIds = storage.catalog().getDrainingWorkerIds();
        holderIds.removeIf(id ->
                drainedIds.contains(id) && storage.membership().findNode(id).isEmpty());
        boolean deleted = holdersKnown
                ? storage.files().getReplicatedFiles().deleteByPrefix(directory, holderIds)
                : storage.files().getReplicatedFiles().deleteByPrefix(directory);
        deleted &= holderIds.stream()
                .allMatch(id -> storage.membership().findNode(id).isPresent());
        long firstAttemptMillis = Math.max(tombstone.getDestructionTime(), tombstone.getFileRetentionEndTime());
        if (deleted || storage.clock().hasPassed(firstAttemptMillis + TOMBSTONE_RETENTION.toMillis())) {
            storage.store().deletePath(JobIds.getRecordPath(tombstone.getId()));
        } else if (hasListedFiles && !tombstone.getAwaitsOnlyHolders()) {
            shrinkTombstone(tombstone.getId(), holderIds);
        }
        return true;
    }

    /** A waiting tombstone counts towards its user's share of the metadata store. Its next removal asks only {@code holderIds}. */
    private void shrinkTombstone(String jobId, Set<String> holderIds) {
        try {
            storage.store()
                    .updateRecord(
                            jobId,
                            record -> JobFiles.addFormerHolders(
                                    record.clearRequest()
                                            .clearResult()
                                            .clearError()
                                            .setAwaitsOnlyHolders(true),
                                    holderIds));
        } catch (SkyshardException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
        }
    }
}
