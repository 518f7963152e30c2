package org.skyshard.coordinator.job;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.DrainProgress;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.ResultPins;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.Payload;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Expires jobs, deletes the files of deleted ones, and repairs those of the rest. Each coordinator sweeps its share of
 * the directories. It reads them once into a {@link MaintenanceIndex}, which a watch then keeps current, so the requests
 * of a sweep do not grow with the number of retained jobs. One thread sweeps.
 */
final class JobSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(JobSweeper.class);
    /** How long a tombstone waits for a worker that holds its files and is down. */
    private static final Duration TOMBSTONE_RETENTION = Duration.ofDays(7);

    private static final int LOADED_DIRECTORIES_PER_SWEEP = 10_000;
    private static final long NEVER_MILLIS = Long.MAX_VALUE / 2;
    private static final int WARNINGS_PER_SWEEP = 10;
    /** Stands for the files of a job whose list of files cannot be read, and makes it under-replicated. */
    private static final List<FileReferenceMessage> UNKNOWN_FILES = List.of(FileReferenceMessage.getDefaultInstance());

    private record Share(int coordinatorIndex, int coordinatorCount) {
        boolean containsDirectory(String path) {
            return Math.floorMod(path.hashCode(), coordinatorCount) == coordinatorIndex;
        }

        boolean containsJob(String id) {
            return containsDirectory(JobIds.getDirectoryPath(id));
        }
    }

    /** {@code coordinatorCount} is 0 unless the sweep had read its whole share. Only {@code eligibleIds} could get files. */
    private record SweepSummary(
            int coordinatorCount, Set<String> eligibleIds, Map<String, Integer> jobCountsByHolder) {}

    private final JobContext context;
    private final JobRepairer repairer;
    private final MissingReplicaWriter missingReplicas;
    private final MaintenanceIndex index;
    private final Deque<String> unloadedDirectories = new ArrayDeque<>();
    private final Set<String> changedIds = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean changesMissed = new AtomicBoolean();
    private @Nullable Share listedShare;
    private volatile SweepSummary summary = new SweepSummary(0, Set.of(), Map.of());

    JobSweeper(JobContext context) {
        this.context = context;
        this.repairer = new JobRepairer(context);
        this.missingReplicas = new MissingReplicaWriter(context, repairer);
        this.index = new MaintenanceIndex(context.files().getReplicaCount());
    }

    /** Returns the jobs of this coordinator's share that have a file on {@code holderId}. Thread-safe. */
    List<String> listJobsOfHolder(String holderId) {
        return index.listJobsOfHolder(holderId);
    }

    /** Call this before the first sweep. */
    Subscription watchJobs() {
        Subscription reads = repairer.watchReads();
        Subscription workers = missingReplicas.watchWorkers();
        context.store()
                .addEndListener(record -> Thread.startVirtualThread(
                        () -> missingReplicas.trackJob(record.getId(), listFilesOrUnknown(record))));
        Subscription records = context.metadataStore().watchSubtree(JobIds.ROOT, path -> {
            if (path.equals(JobIds.ROOT)) {
                changesMissed.set(true);
            } else if (JobIds.isValid(JobIds.getId(path))) {
                changedIds.add(JobIds.getId(path));
            }
        });
        return () -> {
            records.close();
            workers.close();
            reads.close();
        };
    }

    /** Thread-safe. */
    DrainProgress getDrainProgress(String workerId) {
        SweepSummary last = summary;
        return DrainProgress.newBuilder()
                .setCoordinatorCount(last.eligibleIds().contains(workerId) ? 0 : last.coordinatorCount())
                .setJobCount(last.jobCountsByHolder().getOrDefault(workerId, 0))
                .build();
    }

    void sweepJobs() {
        List<String> coordinators = context.membership().getCoordinators().stream()
                .map(NodeInfo::id)
                .toList();
        int localIndex = coordinators.indexOf(context.localNode().id());
        if (localIndex < 0) {
            return;
        }
        List<NodeInfo> eligibleWorkers = context.catalog().getPlacementWorkers();
        index.beginSweep(eligibleWorkers);
        updateIndex(new Share(localIndex, coordinators.size()));
        int failureCount = 0;
        for (String id : index.selectJobs(context.clock()::hasPassed)) {
            try {
                context.store().findRecord(id).ifPresentOrElse(this::sweepJob, () -> index.removeJob(id));
            } catch (SkyshardException e) {
                if (e.getCode() == ErrorCode.CANCELLED || !context.membership().isConnected()) {
                    throw e;
                }
                LOG.atLevel(++failureCount <= WARNINGS_PER_SWEEP ? Level.WARN : Level.DEBUG)
                        .log("cannot maintain job {}: {}", id, e.getMessage());
            }
        }
        summary = new SweepSummary(
                unloadedDirectories.isEmpty() ? coordinators.size() : 0,
                eligibleWorkers.stream().map(NodeInfo::id).collect(Collectors.toSet()),
                index.countJobsOfIneligibleHolders());
    }

    /** If the metadata store fails, the next sweep continues the update. */
    private void updateIndex(Share share) {
        if (changesMissed.getAndSet(false) || !share.equals(listedShare)) {
            listedShare = null;
            index.removeJobs(id -> !share.containsJob(id));
            unloadedDirectories.clear();
            for (String userPath : context.store().listPaths(JobIds.ROOT)) {
                context.store().listPaths(userPath).stream()
                        .filter(share::containsDirectory)
                        .forEach(unloadedDirectories::add);
            }
            listedShare = share;
        }
        for (String id : List.copyOf(changedIds)) {
            // Removed first, so that a change during the read is seen by the next sweep.
            changedIds.remove(id);
            try {
                if (share.containsJob(id) && !loadJob(id)) {
                    var _ = listOrDeleteDirectory(JobIds.getDirectoryPath(id));
                }
            } catch (SkyshardException e) {
                changedIds.add(id);
                throw e;
            }
        }
        for (int count = 0; count < LOADED_DIRECTORIES_PER_SWEEP && !unloadedDirectories.isEmpty(); count++) {
            listOrDeleteDirectory(unloadedDirectories.element()).forEach(path -> loadJob(JobIds.getId(path)));
            unloadedDirectories.remove();
        }
    }

    /** Returns the paths of a directory's records, and deletes the directory if it has none. */
    private List<String> listOrDeleteDirectory(String path) {
        List<String> recordPaths = context.store().listPaths(path);
        if (recordPaths.isEmpty()) {
            context.store().deletePath(path);
        }
        return recordPaths;
    }

    /** Returns false if the job has no readable record. */
    private boolean loadJob(String id) {
        JobRecord record = null;
        try {
            record = context.store().findRecord(id).orElse(null);
        } catch (SkyshardException e) {
            if (e.getCode() != ErrorCode.CORRUPT_DATA && e.getCode() != ErrorCode.CONFLICT) {
                throw e;
            }
            LOG.warn("cannot maintain job {}: {}", id, e.getMessage());
        }
        if (record == null) {
            index.removeJob(id);
        } else {
            indexJob(record);
        }
        return record != null;
    }

    private void indexJob(JobRecord record) {
        if (record.getDeleted()) {
            index.putJob(record.getId(), 0, List.of());
        } else {
            List<FileReferenceMessage> files = listFilesOrUnknown(record);
            index.putJob(record.getId(), record.getDestructionTime(), files);
            missingReplicas.trackJob(record.getId(), files);
        }
    }

    private List<FileReferenceMessage> listFilesOrUnknown(JobRecord record) {
        try {
            return context.files().listFiles(record);
        } catch (SkyshardException e) {
            return UNKNOWN_FILES;
        }
    }

    private void sweepJob(JobRecord record) {
        if (record.getDeleted()) {
            removeJob(record);
        } else if (context.clock().hasPassed(record.getDestructionTime())) {
            JobRecord updated = context.store().updateRecord(record.getId(), current -> {
                if (context.clock().hasPassed(current.getDestructionTime())) {
                    markDeleted(current);
                }
            });
            if (updated.getDeleted()) {
                removeJob(updated);
            }
        } else {
            repairJob(record);
        }
    }

    private void repairJob(JobRecord record) {
        JobRecord verified = repairer.repairJob(record);
        if (verified != null) {
            indexJob(verified);
            index.recordVerification(record.getId());
        }
    }

    /** A job's table outlasts it, and is maintained like a result that never expires. */
    void markDeleted(JobRecord.Builder record) {
        if (TableDirectory.holdsTable(record.build())) {
            record.setUnlisted(true)
                    .setDestructionTime(NEVER_MILLIS)
                    .setRequest(Payload.newBuilder().setInline(ByteString.EMPTY))
                    .clearCounters();
            return;
        }
        record.setDeleted(true)
                .setDestructionTime(context.clock().getMillis())
                .setPhase(JobStore.isActive(record.build()) ? JobRecord.Phase.ABORTED : record.getPhase());
    }

    /** Deletes the files of a job whose tombstone is committed, and then the tombstone, unless a query still reads its result. */
    void removeJob(JobRecord tombstone) {
        Preconditions.checkArgument(tombstone.getDeleted(), "job %s is not deleted", tombstone.getId());
        if (!new ResultPins(context.metadataStore()).deleteDirectory(tombstone.getId())) {
            return;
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
            holderIds.addAll(repairer.listHolderIds(tombstone));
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
    }
}
