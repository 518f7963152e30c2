package org.skyshard.coordinator.job;

import com.google.common.collect.Maps;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.placement.ReplicaPolicy;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.JobFileReport;
import org.skyshard.cluster.proto.JobFileServiceGrpc;
import org.skyshard.cluster.proto.JobFileVerdict;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.FileRetention;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.ResultPins;
import org.skyshard.coordinator.job.store.StoreGeneration;
import org.skyshard.coordinator.protocol.JobRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a worker's collector which of its files to delete. It keeps no state, so any coordinator can answer. A record is committed
 * before its job's first file is written, and is read here after the worker has listed the file. Thread-safe.
 */
final class JobFileClassifier extends JobFileServiceGrpc.JobFileServiceImplBase {
    private static final Logger LOG = LoggerFactory.getLogger(JobFileClassifier.class);

    /** After this time, the remaining surplus replicas of a report are left to the next. */
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(10);

    private final JobStorage storage;

    JobFileClassifier(JobStorage storage) {
        this.storage = storage;
    }

    @Override
    public void classifyFiles(JobFileReport report, StreamObserver<JobFileVerdict> observer) {
        RpcErrors.sendResponse(observer, () -> new Classification(report).createVerdict());
    }

    private final class Classification {
        private final JobFileReport report;
        private final Set<String> expiredNames;
        private final JobFileVerdict.Builder verdict = JobFileVerdict.newBuilder();
        private final Map<String, List<String>> unlistedNamesById = new HashMap<>();
        private final Map<String, List<String>> replacedNamesById = new HashMap<>();
        private final long deadlineNanos = System.nanoTime() + VERIFICATION_TIMEOUT.toNanos();

        Classification(JobFileReport report) {
            this.report = report;
            this.expiredNames = Set.copyOf(report.getExpiredNamesList());
        }

        JobFileVerdict createVerdict() {
            Map<String, List<String>> namesById = report.getNamesList().stream()
                    .collect(Collectors.groupingBy(
                            name -> JobFiles.findJobId(name).orElse("")));
            Map<String, List<String>> namesByAbsentId = new HashMap<>();
            verdict.setReceipt(storage.store().getGeneration().recordReport(report.getWorkerId(), report.getReceipt()));
            namesById.forEach((id, names) -> {
                try {
                    storage.store()
                            .findRecord(id)
                            .ifPresentOrElse(
                                    record -> classifyJob(record, names), () -> namesByAbsentId.put(id, names));
                } catch (SkyshardException failure) {
                    if (failure.getCode() == ErrorCode.CANCELLED
                            || !storage.membership().isConnected()) {
                        throw failure;
                    }
                    LOG.debug("cannot classify the files of job {}: {}", id, failure.getMessage());
                    verdict.addAllPendingNames(names);
                }
            });
            if (!namesByAbsentId.isEmpty() || !unlistedNamesById.isEmpty() || !replacedNamesById.isEmpty()) {
                applyGeneration(namesByAbsentId);
            }
            return verdict.build();
        }

        /** For a job of an earlier generation, newer metadata that a recovery has replaced may list what its record does not. */
        private void applyGeneration(Map<String, List<String>> namesByAbsentId) {
            StoreGeneration generation = storage.store().getGeneration();
            // Read after the records, so that it reflects any recovery that has lost one of their versions.
            String token = generation.fetchCurrentToken();
            Maps.filterKeys(namesByAbsentId, id -> JobIds.hasGeneration(id, token))
                    .values()
                    .forEach(verdict::addAllObsoleteNames);
            unlistedNamesById.forEach((id, names) -> {
                if (JobIds.hasGeneration(id, token)) {
                    verdict.addAllObsoleteNames(names);
                } else if (!retainUntilDeletion(id)) {
                    verdict.addAllPendingNames(names);
                }
            });
            replacedNamesById.forEach((id, names) -> {
                if (JobIds.hasGeneration(id, token)
                        || storage.clock()
                                .hasPassed(generation.fetchUndoEndTime(
                                        storage.clock().getMillis()))) {
                    verdict.addAllObsoleteNames(names);
                } else {
                    verdict.addAllPendingNames(names);
                }
            });
        }

        /** Makes the deletion of the job include the reporting worker. Returns false if that has failed. */
        private boolean retainUntilDeletion(String jobId) {
            try {
                var _ = storage.store()
                        .updateRecord(
                                jobId, record -> JobFiles.addFormerHolders(record, List.of(report.getWorkerId())));
                return true;
            } catch (SkyshardException failure) {
                LOG.debug("cannot add holder {} to job {}: {}", report.getWorkerId(), jobId, failure.getMessage());
                return false;
            }
        }

        private void classifyJob(JobRecord record, List<String> names) {
            if (!new ResultPins(storage.metadataStore()).needsFiles(record)) {
                if (!new JobRemover(storage).retainsFiles(record)) {
                    verdict.addAllObsoleteNames(names);
                } else if (!retainUntilDeletion(record.getId())) {
                    verdict.addAllPendingNames(names);
                }
                return;
            }
            FileRetention retention = new FileRetention(record, storage.files().listFiles(record));
            boolean retainsCheckpoint = storage.previews().retainsFiles(record);
            for (String name : names) {
                switch (retention.classifyFile(name, report.getWorkerId(), retainsCheckpoint)) {
                    case OBSOLETE ->
                        unlistedNamesById
                                .computeIfAbsent(record.getId(), _ -> new ArrayList<>())
                                .add(name);
                    case SURPLUS -> {
                        if (canDeleteReplica(retention, name)) {
                            replacedNamesById
                                    .computeIfAbsent(record.getId(), _ -> new ArrayList<>())
                                    .add(name);
                        } else {
                            verdict.addSurplusNames(name);
                        }
                    }
                    case PENDING -> verdict.addPendingNames(name);
                    case RETAINED -> {}
                }
            }
        }

        /** Returns true only after the delay for readers, and if the record's own replicas have just matched their checksums. */
        private boolean canDeleteReplica(FileRetention retention, String name) {
            FileReferenceMessage reference = retention.getReference(name);
            if (!expiredNames.contains(name) || System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            ReplicaPolicy policy = storage.catalog().createReplicaPolicy();
            int replicaCount = storage.files().getReplicaCount();
            if (!policy.isSafe(reference.getHolderIdsList(), replicaCount)) {
                return false;
            }
            Set<String> intactIds = reference.getHolderIdsList().stream()
                    .filter(id ->
                            storage.files().getReplicatedFiles().scrubReplica(FileInfo.fromMessage(reference), id))
                    .collect(Collectors.toCollection(HashSet::new));
            storage.store().awaitWriteBarrier();
            // The replica may be the uncommitted copy for a drain that this coordinator's catalog does not show yet.
            new CatalogStore(storage.metadataStore())
                    .readCatalog()
                    .catalog()
                    .getDrainingWorkerIdsList()
                    .forEach(intactIds::remove);
            return storage.catalog().createReplicaPolicy().isSafe(intactIds, replicaCount)
                    && storage.store()
                            .findRecord(retention.getRecord().getId())
                            .equals(Optional.of(retention.getRecord()));
        }
    }
}
