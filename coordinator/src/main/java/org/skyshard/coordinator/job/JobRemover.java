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

    private final JobContext context;

    JobRemover(JobContext context) {
        this.context = context;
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
    static List<String> listAbsentWorkers(JobContext context) {
        return List.copyOf(Sets.difference(
                KnownWorkers.listAbsentIds(
                        context.metadataStore(), context.membership().getWorkers()),
                context.catalog().getDrainingWorkerIds()));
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
        boolean holdersKnown = !mayHaveUnlistedFiles(tombstone);
        List<String> absentIds = holdersKnown ? List.of() : listAbsentWorkers(context);
        boolean hasListedFiles = true;
        try {
            context.files().listFiles(tombstone).forEach(file -> holderIds.addAll(file.getHolderIdsList()));
        } catch (SkyshardException e) {
            holdersKnown = false;
            hasListedFiles = false;
        }
        // A drained worker that is down may be gone for good.
        Set<String> drainedIds = context.catalog().getDrainingWorkerIds();
        holderIds.removeIf(id ->
                drainedIds.contains(id) && context.membership().findNode(id).isEmpty());
        boolean deleted = holdersKnown
                ? context.files().getReplicatedFiles().deleteByPrefix(directory, holderIds)
                : context.files().getReplicatedFiles().deleteByPrefix(directory);
        if (deleted && !absentIds.isEmpty()) {
            // Without these fields, the next removal asks only the recorded holders, and not all workers again.
            addFormerHolders(
                    context,
                    tombstone.getId(),
                    absentIds,
                    record -> record.clearStartTime().clearMayHaveUnlistedFiles());
        }
        deleted &= absentIds.isEmpty()
                && holderIds.stream()
                        .allMatch(id -> context.membership().findNode(id).isPresent());
        if (deleted || context.clock().hasPassed(tombstone.getDestructionTime() + TOMBSTONE_RETENTION.toMillis())) {
            context.store().deletePath(JobIds.getRecordPath(tombstone.getId()));
        } else if (hasListedFiles && tombstone.hasRequest()) {
            // A waiting tombstone counts towards its user's share of the metadata store.
            addFormerHolders(
                    context,
                    tombstone.getId(),
                    List.copyOf(holderIds),
                    record -> record.clearRequest().clearResult().clearError());
        }
        return true;
    }

    /** Adds {@code workerIds} to the former holders and applies {@code change}, unless the record is gone. */
    static void addFormerHolders(
            JobContext context, String jobId, List<String> workerIds, Consumer<JobRecord.Builder> change) {
        try {
            context.store().updateRecord(jobId, change.andThen(record -> {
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
