package org.skyshard.coordinator.job;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.ReplicaState;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.JobRepairServiceGrpc;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.protocol.JobRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the replicas of a job's files: for the sweeper, and at once when a read or the scrub finds one damaged. That
 * includes a deleted job that a query has pinned. Several coordinators may repair one job concurrently. Thread-safe.
 */
final class JobRepairer extends JobRepairServiceGrpc.JobRepairServiceImplBase {
    private static final Logger LOG = LoggerFactory.getLogger(JobRepairer.class);
    private static final int MAXIMUM_SUSPECT_COUNT = 100_000;

    private final JobStorage storage;
    private final RpcServer server;
    private final JobRemover remover;
    private final Consumer<String> damagedJobListener;

    /** The reports of damage that are not processed yet. */
    private final Set<String> damagedNames = ConcurrentHashMap.newKeySet();

    /** The reported files that are not safe again yet. Every repair checksums them, since their sizes may be right. */
    private final Set<String> suspectNames = Collections.newSetFromMap(Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAXIMUM_SUSPECT_COUNT)
            .<String, Boolean>build()
            .asMap());

    private final BackgroundTask task = new BackgroundTask("job repair", Duration.ofDays(1), this::repairDamagedJobs);

    /** {@code damagedJobListener} receives the ID of each job in which damage is reported. */
    JobRepairer(JobStorage storage, RpcServer server, JobRemover remover, Consumer<String> damagedJobListener) {
        this.storage = storage;
        this.server = server;
        this.remover = remover;
        this.damagedJobListener = damagedJobListener;
    }

    Subscription watchReads() {
        server.addService(this);
        Subscription listener = storage.files().getReplicatedFiles().addDamageListener(this::reportDamage);
        task.start();
        return () -> {
            listener.close();
            task.close();
        };
    }

    @Override
    public void reportDamagedFile(FileReferenceMessage file, StreamObserver<EmptyMessage> observer) {
        reportDamage(file.getName());
        RpcErrors.sendResponse(observer, EmptyMessage::getDefaultInstance);
    }

    private void reportDamage(String fileName) {
        if (JobFiles.findJobId(fileName).isPresent() && damagedNames.add(fileName)) {
            task.requestRun();
        }
    }

    /** A name stays in the set during its repair, whose own reads would otherwise report it again and again. */
    private void repairDamagedJobs() {
        Map<String, Set<String>> namesById = damagedNames.stream()
                .collect(Collectors.groupingBy(name -> JobFiles.findJobId(name).orElseThrow(), Collectors.toSet()));
        namesById.forEach((id, names) -> {
            try {
                if (suspectNames.addAll(names)) {
                    damagedJobListener.accept(id);
                }
                storage.store().findRecord(id).filter(this::needsFiles).ifPresent(this::repairJob);
            } catch (SkyshardException e) {
                LOG.warn("cannot repair job {}: {}", id, e.getMessage());
            } finally {
                damagedNames.removeAll(names);
            }
        });
    }

    /** Returns the repair of the files that the stored record refers to, or null if those have changed meanwhile. */
    @Nullable
    RecordRepair repairJob(JobRecord record) {
        try (Subscription _ = storage.files()
                .getPendingWrites()
                .registerWrite(storage.catalog().getDrainingWorkerIds())) {
            RecordRepair repair = new RecordRepair(storage.files(), record, suspectNames);
            if (!repair.getRecord().equals(record)) {
                if (!commitRepair(record, repair)) {
                    return null;
                }
            } else if ((repair.hasLostFiles() || !repair.listDamagedHolders().isEmpty()) && !isCurrent(record)) {
                return null;
            }
            suspectNames.removeAll(repair.listFileNames(ReplicaState.SAFE));
            return repair;
        }
    }

    /** The files of an outdated record may have been deleted rather than lost. */
    private boolean isCurrent(JobRecord record) {
        storage.store().awaitWriteBarrier();
        JobRecord current = storage.store().findRecord(record.getId()).orElse(null);
        return current != null && needsFiles(current) && hasSamePayloads(current, record);
    }

    /** Returns whether the stored record refers to the repaired files, and still needs them. */
    private boolean commitRepair(JobRecord record, RecordRepair repair) {
        JobRecord repaired = repair.getRecord();
        try {
            JobRecord updated = storage.store().updateRecord(record.getId(), current -> {
                if (hasSamePayloads(current.build(), record)) {
                    current.setRequest(repaired.getRequest());
                    if (repaired.hasResult()) {
                        current.setResult(repaired.getResult());
                    }
                    JobFiles.addFormerHolders(current, repair.getReplacedHolderIds());
                } else {
                    // Another change has won, so the record does not name the new copies.
                    JobFiles.addFormerHolders(current, repair.listRetainedHolders());
                }
            });
            return needsFiles(updated) && hasSamePayloads(updated, repaired);
        } catch (SkyshardException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }

    private boolean needsFiles(JobRecord record) {
        return !record.getDeleted() || remover.isPinned(record);
    }

    static boolean hasSamePayloads(JobRecord first, JobRecord second) {
        return first.getRequest().equals(second.getRequest())
                && first.getResult().equals(second.getResult());
    }
}
