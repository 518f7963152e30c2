package org.skyshard.coordinator.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.job.store.WatchMarkers;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.query.QueryRunner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Expires jobs, deletes the files of deleted ones, and repairs those of the rest. Each coordinator sweeps its share of
 * the directories. It reads them once into a {@link MaintenanceIndex}, which a watch then keeps current, so the requests
 * of a sweep do not grow with the number of retained jobs. One thread runs the sweeps.
 */
final class JobSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(JobSweeper.class);
    private static final int LOADED_DIRECTORIES_PER_SWEEP = 10_000;
    private static final long NEVER_MILLIS = Long.MAX_VALUE / 2;
    private static final int WARNINGS_PER_SWEEP = 10;
    private static final int CONCURRENT_JOB_COUNT = 16;
    private static final int MAXIMUM_REPAIR_ATTEMPT_COUNT = 3;
    private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(3);

    private record Share(int coordinatorIndex, int coordinatorCount) {
        boolean containsDirectory(String path) {
            return Math.floorMod(path.hashCode(), coordinatorCount) == coordinatorIndex;
        }

        boolean containsJob(String id) {
            return containsDirectory(JobIds.getDirectoryPath(id));
        }
    }

    /** {@code coordinatorCount} is 0 unless the sweep had read its whole share. It knew of the drains of {@code drainingIds}. */
    record SweepSummary(int coordinatorCount, int coordinatorIndex, Set<String> drainingIds) {}

    private final JobStorage storage;
    private final JobRetention retention;
    private final NodeInfo localNode;
    private final JobRemover remover;
    private final JobRepairer repairer;
    private final MissingReplicaWriter missingReplicas;
    private final MaintenanceIndex index;
    private final Deque<String> unloadedDirectories = new ArrayDeque<>();
    private final Set<String> changedIds = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean changesMissed = new AtomicBoolean();
    private @Nullable Share listedShare;
    private final WatchMarkers markers;
    private final AtomicBoolean sampleRequested = new AtomicBoolean();
    private final AtomicReference<CompletableFuture<SweepSummary>> nextSweep =
            new AtomicReference<>(new CompletableFuture<>());
    private Set<NodeInfo> liveDrainingWorkers = Set.of();

    JobSweeper(JobStorage storage, JobRetention retention, NodeInfo localNode, RpcServer server, QueryRunner runner) {
        this.retention = retention;
        this.storage = storage;
        this.localNode = localNode;
        this.markers = new WatchMarkers(storage.metadataStore());
        this.index = new MaintenanceIndex(storage.files().getReplicaCount());
        this.remover = new JobRemover(storage);
        this.repairer = new JobRepairer(storage, server, remover, index::clearVerification);
        this.missingReplicas = new MissingReplicaWriter(storage, runner, repairer);
    }

    JobStorage getStorage() {
        return storage;
    }

    MaintenanceIndex getIndex() {
        return index;
    }

    /** Returns the jobs of this coordinator's share that have a file on {@code holderId}. Thread-safe. */
    List<String> listJobsOfHolder(String holderId) {
        return index.listJobsOfHolder(holderId);
    }

    long estimateHolderBytes(String holderId) {
        return index.estimateHolderBytes(holderId);
    }

    /** Call this before the first sweep. */
    Subscription watchJobs() {
        Subscription reads = repairer.watchReads();
        Subscription workers = missingReplicas.watchWorkers();
        storage.store()
                .addEndListener(record -> Thread.startVirtualThread(
                        () -> findFiles(record).ifPresent(files -> missingReplicas.trackJob(record.getId(), files))));
        Subscription records = storage.metadataStore().watchSubtree(JobIds.ROOT, path -> {
            if (path.equals(JobIds.ROOT)) {
                changesMissed.set(true);
            } else if (JobIds.isValid(JobIds.getId(path))) {
                changedIds.add(JobIds.getId(path));
            } else {
                markers.handleChange(path);
            }
        });
        return () -> {
            records.close();
            workers.close();
            reads.close();
        };
    }

    /**
     * Returns the summary of the next sweep, which knows of every record that was committed before this call.  Thread-safe.
     *
     * @param includesSample whether the sweep also verifies jobs that have no reason for it
     */
    CompletableFuture<SweepSummary> subscribeToSweep(boolean includesSample) throws InterruptedException {
        markers.awaitMarker();
        sampleRequested.compareAndSet(false, includesSample);
        return requireNonNull(nextSweep.get());
    }

    /** Sweeps again without a pause while that shortens a backlog, so that only the disks limit the rate of a repair. */
    void sweepJobs() {
        // After a forced start, new jobs must get the new token.
        var _ = storage.store().getGeneration().fetchCurrentToken();
        // A clock that no other has confirmed must not start the period.
        if (storage.clock().hasPassed(0)) {
            var _ = fetchUndoEndTime();
            storage.store().getGeneration().limitPeriods(storage.clock().estimateLatestMillis());
        }
        int previousDeferredCount = Integer.MAX_VALUE;
        while (true) {
            CompletableFuture<SweepSummary> sweep = requireNonNull(nextSweep.getAndSet(new CompletableFuture<>()));
            try {
                sweep.complete(runSweep());
            } finally {
                sweep.complete(new SweepSummary(0, 0, Set.of()));
            }
            int deferredCount = index.getDeferredJobCount();
            boolean isLoading = findShare().isPresent() && !unloadedDirectories.isEmpty();
            if (!isLoading && (deferredCount == 0 || deferredCount >= previousDeferredCount)) {
                return;
            }
            previousDeferredCount = isLoading ? Integer.MAX_VALUE : deferredCount;
        }
    }

    private Optional<Share> findShare() {
        List<String> coordinators =
                storage.catalog().listMaintainers().stream().map(NodeInfo::id).toList();
        int localIndex = coordinators.indexOf(localNode.id());
        return localIndex < 0 ? Optional.empty() : Optional.of(new Share(localIndex, coordinators.size()));
    }

    private SweepSummary runSweep() {
        Share share = findShare().orElse(null);
        if (share == null) {
            return new SweepSummary(0, 0, Set.of());
        }
        Set<String> drainingIds = storage.catalog().getDrainingWorkerIds();
        index.beginSweep(storage.catalog().getPlacementWorkers());
        Set<NodeInfo> drainingWorkers = storage.membership().getWorkers().stream()
                .filter(worker -> drainingIds.contains(worker.id()))
                .collect(Collectors.toSet());
        Sets.difference(drainingWorkers, liveDrainingWorkers).forEach(worker -> index.clearLosses(worker.id()));
        liveDrainingWorkers = drainingWorkers;
        updateIndex(share);
        maintainJobs(index.selectJobs(storage.clock()::hasPassed).stream());
        if (sampleRequested.getAndSet(false)) {
            long deadlineNanos = System.nanoTime() + SAMPLE_TIMEOUT.toNanos();
            maintainJobs(index.selectSample().stream().takeWhile(_ -> System.nanoTime() - deadlineNanos < 0));
        }
        return new SweepSummary(
                unloadedDirectories.isEmpty() && !changesMissed.get() ? share.coordinatorCount() : 0,
                share.coordinatorIndex(),
                drainingIds);
    }

    private void maintainJobs(Stream<String> ids) {
        AtomicInteger failureCount = new AtomicInteger();
        var _ = ids.gather(Gatherers.mapConcurrent(CONCURRENT_JOB_COUNT, id -> {
                    try {
                        sweepJob(id);
                    } catch (SkyshardException e) {
                        index.clearVerification(id);
                        if (e.getCode() == ErrorCode.CANCELLED
                                || !storage.membership().isConnected()) {
                            throw e;
                        }
                        LOG.atLevel(failureCount.incrementAndGet() <= WARNINGS_PER_SWEEP ? Level.WARN : Level.DEBUG)
                                .log("cannot maintain job {}: {}", id, e.getMessage());
                    }
                    return id;
                }))
                .toList();
    }

    /** If the metadata store fails, the next sweep continues the update. */
    private void updateIndex(Share share) {
        if (changesMissed.getAndSet(false) || !share.equals(listedShare)) {
            listedShare = null;
            index.removeJobs(id -> !share.containsJob(id));
            // No sweep selects a lost job, and the listing does not show that its record is gone.
            changedIds.addAll(index.listLostJobs());
            unloadedDirectories.clear();
            for (String userPath : storage.store().listPaths(JobIds.ROOT)) {
                storage.store().listPaths(userPath).stream()
                        .filter(share::containsDirectory)
                        .forEach(unloadedDirectories::add);
            }
            listedShare = share;
        }
        List.copyOf(changedIds).stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_JOB_COUNT, id -> reloadJob(share, id)))
                .flatMap(Optional::stream)
                .distinct()
                .toList()
                .forEach(this::listOrDeleteDirectory);
        List<String> paths =
                unloadedDirectories.stream().limit(LOADED_DIRECTORIES_PER_SWEEP).toList();
        paths.stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_JOB_COUNT, directory -> {
                    listOrDeleteDirectory(directory).forEach(path -> loadJob(JobIds.getId(path)));
                    return directory;
                }))
                .forEachOrdered(_ -> unloadedDirectories.remove());
    }

    /** Returns the job's directory if the job belongs to {@code share} and has no readable record. */
    private Optional<String> reloadJob(Share share, String id) {
        // Removed first, so that a change during the read is seen by the next sweep.
        changedIds.remove(id);
        try {
            return share.containsJob(id) && !loadJob(id) ? Optional.of(JobIds.getDirectoryPath(id)) : Optional.empty();
        } catch (SkyshardException e) {
            changedIds.add(id);
            throw e;
        }
    }

    /** Returns the paths of a directory's records, and deletes the directory if it has none. */
    private List<String> listOrDeleteDirectory(String path) {
        List<String> recordPaths = storage.store().listPaths(path);
        if (recordPaths.isEmpty()) {
            storage.store().deletePath(path);
        }
        return recordPaths;
    }

    /** Returns false if the job has no readable record. */
    private boolean loadJob(String id) {
        JobRecord record = null;
        try {
            record = storage.store().findRecord(id).orElse(null);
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
        if (record.getDeleted() && !remover.isPinned(record)) {
            index.putJob(record.getId(), record.getFileRetentionEndTime(), List.of());
            return;
        }
        long destructionMillis = record.getDeleted() ? 0 : record.getDestructionTime();
        findFiles(record)
                .ifPresentOrElse(
                        files -> {
                            index.putJob(record.getId(), destructionMillis, files);
                            missingReplicas.trackJob(record.getId(), files);
                        },
                        () -> index.putJob(record.getId(), destructionMillis, JobFiles.listPayloadFiles(record), true));
    }

    /** Returns nothing if the list of files cannot be read. */
    private Optional<List<FileReferenceMessage>> findFiles(JobRecord record) {
        try {
            return Optional.of(storage.files().listFiles(record));
        } catch (SkyshardException e) {
            return Optional.empty();
        }
    }

    /** Starts again if the job changes during its repair. */
    private void sweepJob(String id) {
        for (int attempt = 0; attempt < MAXIMUM_REPAIR_ATTEMPT_COUNT; attempt++) {
            JobRecord record =
                    storage.store().findRecord(id).map(this::expireJob).orElse(null);
            if (record == null) {
                index.removeJob(id);
                return;
            }
            if (record.getDeleted() && remover.removeJob(record)) {
                index.putJob(id, record.getFileRetentionEndTime(), List.of());
                return;
            }
            RecordRepair repair = repairer.repairJob(record);
            if (repair != null) {
                recordRepair(repair);
                return;
            }
        }
        index.clearVerification(id);
    }

    /** After a recovery, an earlier job expires late, once: the replaced metadata may have extended it, or made it a table. */
    private JobRecord expireJob(JobRecord record) {
        if (record.getDeleted() || !storage.clock().hasPassed(record.getDestructionTime())) {
            return record;
        }
        long undoEndMillis = JobIds.hasGeneration(
                                record.getId(), storage.store().getGeneration().getRecentToken())
                        || isExpiryPostponed(record)
                ? 0
                : storage.store()
                        .getGeneration()
                        .fetchExpiryEndTime(storage.clock().getMillis(), record.getDestructionTime());
        long earliestMillis = storage.clock().hasPassed(undoEndMillis)
                ? new ExpiryGuard(storage).fetchEarliestExpiryTime(record)
                : undoEndMillis;
        return storage.store().updateRecord(record.getId(), current -> {
            if (!storage.clock().hasPassed(current.getDestructionTime())) {
                return;
            }
            if (storage.clock().hasPassed(earliestMillis)) {
                markExpired(current);
            } else {
                current.setDestructionTime(earliestMillis);
            }
        });
    }

    private boolean isExpiryPostponed(JobRecord record) {
        return storage.store().getGeneration().isUndoEndTime(record.getDestructionTime());
    }

    private long fetchUndoEndTime() {
        return storage.store().getGeneration().fetchUndoEndTime(storage.clock().estimateLatestMillis());
    }

    private void recordRepair(RecordRepair repair) {
        String id = repair.getRecord().getId();
        repair.listDamagedHolders().forEach(holderId -> index.recordDamage(id, holderId));
        indexJob(repair.getRecord());
        if (!repair.isComplete()) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "its files lack replicas, because too few failure domains have a usable worker");
        }
        if (repair.hasLostFiles()
                && isExpiryPostponed(repair.getRecord())
                && !TableDirectory.holdsTable(repair.getRecord())
                && storage.clock().hasPassed(new ExpiryGuard(storage).fetchEarliestExpiryTime(repair.getRecord()))) {
            // It had expired before the recovery too.
            indexJob(storage.store().updateRecord(id, this::markExpired));
        } else if (repair.hasLostFiles()) {
            LOG.warn(
                    "job {} of user {} has files of which no replica is left",
                    id,
                    repair.getRecord().getUser());
            index.recordLoss(id, repair.listRetainedHolders());
        } else {
            index.recordVerification(id);
        }
    }

    private void markExpired(JobRecord.Builder record) {
        if (!record.getDeleted()) {
            long endMillis = new ExpiryGuard(storage).fetchFileRetentionEndTime(record.build(), retention.period());
            markDeleted(record.setFileRetentionEndTime(storage.clock().hasPassed(endMillis) ? 0 : endMillis));
        }
    }

    /** A job's table outlasts it, and is maintained like a result that never expires. */
    void markDeleted(JobRecord.Builder record) {
        if (TableDirectory.holdsTable(record.build())) {
            record.setUnlisted(true)
                    .setDestructionTime(NEVER_MILLIS)
                    .setRequest(Payload.newBuilder().setInline(ByteString.EMPTY))
                    .clearKeyHash()
                    .clearCounters();
            return;
        }
        record.setDeleted(true)
                .setDestructionTime(storage.clock().getMillis())
                .setPhase(JobStore.isActive(record.build()) ? JobRecord.Phase.ABORTED : record.getPhase());
    }

    /** See {@link JobRemover#removeJob}. Thread-safe. */
    void removeJob(JobRecord tombstone) {
        var _ = remover.removeJob(tombstone);
    }
}
