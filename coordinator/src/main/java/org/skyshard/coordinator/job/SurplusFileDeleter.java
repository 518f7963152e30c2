package org.skyshard.coordinator.job;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.FileListing;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.ResultPins;
import org.skyshard.coordinator.protocol.JobRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files of ended jobs that their records do not need: replicas that a repair has replaced, and result parts of
 * attempts that did not commit. Each stays for its worker's {@code repair.deletion_delay}, for running queries. Replaced lists of
 * parts stay, because a metadata backup may refer to them. Thread-safe.
 */
final class SurplusFileDeleter {
    private static final Logger LOG = LoggerFactory.getLogger(SurplusFileDeleter.class);
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofMinutes(1);

    /** A shorter job or write had only one attempt. */
    static final Duration MINIMUM_RETRIED_DURATION = Duration.ofSeconds(1);

    /** A new coordinator asks all workers only about jobs that ended within this time, since its predecessor did so for the others. */
    private static final Duration RECENT_JOB_AGE = Duration.ofHours(1);

    /** {@code isDelayed} once the worker's deletion delay has begun. */
    private record Sweep(long dueNanos, boolean isDelayed) {}

    /** A write to a slow worker, which a write to another has replaced. */
    private record OvertakenWrite(String jobId, String workerId, long nanos) {}

    private final Queue<OvertakenWrite> overtakenWrites = new ConcurrentLinkedQueue<>();
    private final JobStorage storage;
    private final Consumer<String> deletionListener;

    /** By job ID and worker ID. Only the task's thread changes an inner map. */
    private final Map<String, Map<String, Sweep>> sweeps = new ConcurrentHashMap<>();

    private final BackgroundTask task = new BackgroundTask("surplus-file-deleter", INTERVAL, this::sweepWorkers);

    /** {@code deletionListener} receives the job's ID, since a concurrent repair may have adopted a deleted replica. */
    SurplusFileDeleter(JobStorage storage, Consumer<String> deletionListener) {
        this.storage = storage;
        this.deletionListener = deletionListener;
    }

    Subscription startTask() {
        task.start();
        Subscription listener = storage.files()
                .getReplicatedFiles()
                .addSurplusListener((name, workerId) -> JobFiles.findJobId(name)
                        .ifPresent(
                                jobId -> overtakenWrites.add(new OvertakenWrite(jobId, workerId, System.nanoTime()))));
        return () -> {
            listener.close();
            task.close();
        };
    }

    /** Waits one interval, in which a cancelled write ends. If this fails, the next run repeats it. */
    private void recordOvertakenWrites() {
        while (!overtakenWrites.isEmpty()
                && System.nanoTime() - overtakenWrites.element().nanos() > INTERVAL.toNanos()) {
            OvertakenWrite write = overtakenWrites.element();
            List<String> workerIds = List.of(write.workerId());
            storage.store().awaitWriteBarrier();
            JobRemover.addFormerHolders(storage, write.jobId(), workerIds, _ -> {});
            if (storage.store()
                    .findRecord(write.jobId())
                    .filter(new ResultPins(storage.metadataStore())::needsFiles)
                    .isEmpty()) {
                Thread.startVirtualThread(() -> storage.files()
                        .getReplicatedFiles()
                        .deleteByPrefix(JobFiles.getDirectory(write.jobId()), workerIds));
            }
            overtakenWrites.remove();
        }
    }

    /** Receives the complete repair of a job whose files are new or have changed. */
    void trackJob(RecordRepair repair) {
        trackJob(repair.getRecord(), repair.getReplacedHolderIds(), repair.listRetainedHolders());
    }

    /** Receives a job whose record names no file, and which therefore has no repair. */
    void trackJobWithoutFiles(JobRecord record) {
        trackJob(record, Set.of(), Set.of());
    }

    private void trackJob(JobRecord record, Set<String> replacedHolderIds, Set<String> retainedHolderIds) {
        if (!hasEnded(record)) {
            return;
        }
        Set<String> workerIds = new HashSet<>(record.getFormerHolderIdsList());
        workerIds.addAll(replacedHolderIds);
        if (!workerIds.isEmpty()) {
            workerIds.addAll(retainedHolderIds);
        }
        if (record.getStartTime() != 0 && !storage.clock().hasPassed(record.getEndTime() + RECENT_JOB_AGE.toMillis())) {
            if (!record.getHasOnlyListedParts()
                    && record.getEndTime() - record.getStartTime() >= MINIMUM_RETRIED_DURATION.toMillis()) {
                storage.membership().getWorkers().forEach(worker -> workerIds.add(worker.id()));
            }
            if (JobRemover.mayHaveUnlistedFiles(record)) {
                workerIds.addAll(recordAbsentWorkers(record));
            }
        }
        if (!workerIds.isEmpty()) {
            sweeps.put(record.getId(), new HashMap<>(Maps.toMap(workerIds, _ -> new Sweep(System.nanoTime(), false))));
        }
    }

    /** Returns the workers that are down. They become former holders, which every later maintainer of the job sweeps. */
    private List<String> recordAbsentWorkers(JobRecord record) {
        List<String> absentIds = JobRemover.listAbsentWorkers(storage);
        if (!record.getFormerHolderIdsList().containsAll(absentIds)) {
            JobRemover.addFormerHolders(storage, record.getId(), absentIds, _ -> {});
        }
        return absentIds;
    }

    private static boolean hasEnded(JobRecord record) {
        return record.getEndTime() != 0 && !JobStore.isActive(record) && !record.getDeleted();
    }

    private void sweepWorkers() {
        recordOvertakenWrites();
        Set<String> drainingIds = storage.catalog().getDrainingWorkerIds();
        sweeps.forEach((jobId, sweepsByWorker) -> {
            sweepsByWorker
                    .keySet()
                    .removeIf(id -> drainingIds.contains(id)
                            && storage.membership().findNode(id).isEmpty());
            List<NodeInfo> dueWorkers = sweepsByWorker.entrySet().stream()
                    .filter(entry -> System.nanoTime() - entry.getValue().dueNanos() >= 0)
                    .flatMap(entry -> storage.membership().findNode(entry.getKey()).stream())
                    .toList();
            if (!dueWorkers.isEmpty()) {
                sweepJob(jobId, dueWorkers, sweepsByWorker);
            }
            if (sweepsByWorker.isEmpty()) {
                sweeps.remove(jobId, sweepsByWorker);
            }
        });
    }

    private void sweepJob(String jobId, List<NodeInfo> workers, Map<String, Sweep> sweepsByWorker) {
        JobRecord record = storage.store()
                .findRecord(jobId)
                .filter(SurplusFileDeleter::hasEnded)
                .orElse(null);
        if (record == null) {
            sweepsByWorker.clear();
            return;
        }
        Supplier<Map<String, FileReferenceMessage>> references =
                Suppliers.memoize(() -> storage.files().listFiles(record).stream()
                        .collect(Collectors.toMap(FileReferenceMessage::getName, file -> file, (first, _) -> first)));
        for (NodeInfo worker : workers) {
            Sweep sweep = requireNonNull(sweepsByWorker.remove(worker.id()));
            try {
                FileListing listing =
                        storage.files().getReplicatedFiles().listFiles(worker, JobFiles.getDirectory(jobId));
                List<String> surplusNames = listing.getNamesList().stream()
                        .filter(name -> isSurplus(jobId, name, references.get().get(name), worker))
                        .toList();
                if (sweep.isDelayed()) {
                    surplusNames.forEach(
                            name -> deleteFile(record, name, references.get().get(name), worker));
                } else if (!surplusNames.isEmpty()) {
                    sweepsByWorker.put(
                            worker.id(),
                            new Sweep(
                                    System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(listing.getDeletionDelayMillis()),
                                    true));
                }
            } catch (SkyshardException e) {
                if (e.getCode() == ErrorCode.CANCELLED) {
                    throw e;
                }
                LOG.debug("cannot delete the surplus files of job {} on {}: {}", jobId, worker.id(), e.getMessage());
                sweepsByWorker.put(worker.id(), new Sweep(System.nanoTime() + RETRY_DELAY.toNanos(), false));
            }
        }
    }

    /** The names of an ended job's result parts never change, so a part that the record lacks is never needed. */
    private static boolean isSurplus(
            String jobId, String name, @Nullable FileReferenceMessage reference, NodeInfo worker) {
        return reference == null
                ? name.startsWith(JobFiles.getDirectory(jobId) + "/" + ResultWriter.DIRECTORY_PREFIX)
                : !reference.getHolderIdsList().contains(worker.id());
    }

    /** Deletes a replica only if the record's own replicas have just matched their checksums. */
    private void deleteFile(JobRecord record, String name, @Nullable FileReferenceMessage reference, NodeInfo worker) {
        ReplicatedFiles files = storage.files().getReplicatedFiles();
        if (reference != null) {
            List<String> intactIds = reference.getHolderIdsList().stream()
                    .filter(id -> files.scrubReplica(FileInfo.fromMessage(reference), id))
                    .toList();
            if (!storage.catalog()
                    .createReplicaPolicy()
                    .isSafe(intactIds, storage.files().getReplicaCount())) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "file " + name + " has too few intact replicas");
            }
        }
        storage.store().awaitWriteBarrier();
        if (storage.store()
                .findRecord(record.getId())
                .filter(current -> hasEnded(current) && JobRepairer.hasSamePayloads(current, record))
                .isEmpty()) {
            throw new SkyshardException(ErrorCode.CONFLICT, "the files of the job have changed");
        }
        var _ = files.deleteByPrefix(name, List.of(worker.id()));
        deletionListener.accept(record.getId());
    }
}
