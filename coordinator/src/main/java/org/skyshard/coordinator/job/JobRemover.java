package org.skyshard.coordinator.job;

import com.google.common.base.Preconditions;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.skyshard.cluster.registry.KnownWorkers;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.ResultPins;
import org.skyshard.coordinator.protocol.JobRecord;

/** The only code that deletes a job's directory. Thread-safe. */
final class JobRemover {
    /** How long a tombstone waits for a worker that holds its files and is down. */
    private static final Duration TOMBSTONE_RETENTION = Duration.ofDays(7);

    private final JobStorage storage;

    JobRemover(JobStorage storage) {
        this.storage = storage;
    }

    /** Returns whether a request or an attempt that did not complete may have left files on any worker. */
    static boolean mayHaveUnlistedFiles(JobRecord record) {
        return record.getMayHaveUnlistedFiles()
                || (record.getStartTime() != 0
                        && (record.getPhase() != JobRecord.Phase.COMPLETED
                                || record.getEpoch() != 1
                                || record.containsCounters("abandoned_tasks")
                                || record.containsCounters("revoked_chunks")));
    }

    /** Returns the workers that are down and not drained. */
    static List<String> listAbsentWorkers(JobStorage storage) {
        return List.copyOf(Sets.difference(
                KnownWorkers.listAbsentIds(
                        storage.metadataStore(), storage.membership().getWorkers()),
                storage.catalog().getDrainingWorkerIds()));
    }

    /** Returns whether a query still reads the result of a job whose tombstone is committed. */
    boolean isPinned(JobRecord tombstone) {
        Preconditions.checkArgument(tombstone.getDeleted(), "job %s is not deleted", tombstone.getId());
        return !new ResultPins(storage.metadataStore()).deleteDirectory(tombstone.getId());
    }

    /** Deletes the files of a job whose tombstone is committed, and then the tombstone. Returns false if the job is pinned. */
    boolean removeJob(JobRecord tombstone) {
        if (isPinned(tombstone)) {
            return false;
        }
        String directory = JobFiles.getDirectory(tombstone.getId());
        Set<String> holderIds = new HashSet<>(tombstone.getCheckpoint().getHolderIdsList());
        holderIds.addAll(tombstone.getFormerHolderIdsList());
        boolean holdersKnown = !mayHaveUnlistedFiles(tombstone);
        List<String> absentIds = holdersKnown ? List.of() : listAbsentWorkers(storage);
        boolean hasListedFiles = true;
        try {
            storage.files().listFiles(tombstone).forEach(file -> holderIds.addAll(file.getHolderIdsList()));
        } catch (SkyshardException e) {
            holdersKnown = false;
            hasListedFiles = false;
        }
        // A drained worker that is down may be gone for good.
        Set<String> drainedIds = storage.catalog().getDrainingWorkerIds();
        holderIds.removeIf(id ->
                drainedIds.contains(id) && storage.membership().findNode(id).isEmpty());
        boolean deleted = holdersKnown
                ? storage.files().getReplicatedFiles().deleteByPrefix(directory, holderIds)
                : storage.files().getReplicatedFiles().deleteByPrefix(directory);
        if (deleted && !absentIds.isEmpty()) {
            // Without these fields, the next removal asks only the recorded holders, and not all workers again.
            addFormerHolders(
                    storage,
                    tombstone.getId(),
                    absentIds,
                    record -> record.clearStartTime().clearMayHaveUnlistedFiles());
        }
        deleted &= absentIds.isEmpty()
                && holderIds.stream()
                        .allMatch(id -> storage.membership().findNode(id).isPresent());
        if (deleted || storage.clock().hasPassed(tombstone.getDestructionTime() + TOMBSTONE_RETENTION.toMillis())) {
            storage.store().deletePath(JobIds.getRecordPath(tombstone.getId()));
        } else if (hasListedFiles && tombstone.hasRequest()) {
            // A waiting tombstone counts towards its user's share of the metadata store.
            addFormerHolders(
                    storage,
                    tombstone.getId(),
                    List.copyOf(holderIds),
                    record -> record.clearRequest().clearResult().clearError());
        }
        return true;
    }

    /** Adds {@code workerIds} to the former holders and applies {@code change}, unless the record is gone. */
    static void addFormerHolders(
            JobStorage storage, String jobId, List<String> workerIds, Consumer<JobRecord.Builder> change) {
        try {
            storage.store().updateRecord(jobId, change.andThen(record -> {
                Set<String> holderIds = new TreeSet<>(record.getFormerHolderIdsList());
                holderIds.addAll(workerIds);
                record.clearFormerHolderIds().addAllFormerHolderIds(holderIds);
            }));
        } catch (SkyshardException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
        }
    }
}
