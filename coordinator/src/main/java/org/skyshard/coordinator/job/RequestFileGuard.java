package org.skyshard.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.registry.NodeRegistration;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.Payload;

/** Keeps a drain from losing the files that a request is writing. Thread-safe. */
record RequestFileGuard(JobFiles files, ReleaseCatalog catalog, MetadataStore metadataStore) {
    /** The workers before a request writes its files, and how often each had been undrained. */
    record WorkerSnapshot(List<NodeInfo> workers, Map<String, Integer> undrainCounts) {}

    /** Reads the metadata store only if the request {@code mayWriteFiles}. */
    WorkerSnapshot takeSnapshot(List<NodeInfo> workers, boolean mayWriteFiles) {
        return new WorkerSnapshot(workers, mayWriteFiles ? readCatalog().getUndrainCountsMap() : Map.of());
    }

    private CatalogRecord readCatalog() {
        return new CatalogStore(metadataStore).readCatalog().catalog();
    }

    /** Makes a drain wait for the files of a request. */
    Subscription registerWrite() {
        return files.getPendingWrites().registerWrite(catalog.getDrainingWorkerIds());
    }

    /**
     * Fails if an upload of {@code request} or the file of {@code payload} is only on draining workers, which may be destroyed
     * already: a drain does not wait for the writes of a coordinator that has left the membership. Call this before the commit, and
     * again after it; a later drain finds the record.
     *
     * @param before the workers before the write; one that has stopped or has been undrained since may have been emptied
     */
    void checkHolders(JobRequest request, Payload payload, WorkerSnapshot before) {
        List<FileReferenceMessage> references = listRequestFiles(request, payload);
        if (references.isEmpty()) {
            return;
        }
        CatalogRecord current = readCatalog();
        Predicate<String> wasDrained = id -> current.getDrainingWorkerIdsList().contains(id)
                || current.getUndrainCountsOrDefault(id, 0)
                        != before.undrainCounts().getOrDefault(id, 0);
        for (FileReferenceMessage file : references) {
            if (file.getHolderIdsList().stream().allMatch(wasDrained.or(id -> hasStopped(id, before.workers())))) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "the holders of file " + file.getName() + ", " + file.getHolderIdsList()
                                + ", were drained or stopped during the request; send it again");
            }
        }
    }

    /**
     * Fails unless each file of the job that a repeated request has found has an intact replica. The first request may have committed
     * the job and then failed {@link #checkHolders}.
     */
    void checkRepeatedRequest(JobRecord record) {
        if (record.getEndTime() != 0 || record.getDeleted()) {
            return;
        }
        List<String> drainingIds = readCatalog().getDrainingWorkerIdsList();
        for (FileReferenceMessage file : listRequestFiles(files.readRequest(record), record.getRequest())) {
            if (file.getHolderIdsList().stream()
                    .noneMatch(id -> !drainingIds.contains(id) && hasIntactReplica(id, file))) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "the holders of file " + file.getName() + ", " + file.getHolderIdsList()
                                + ", were drained or stopped during the request that first had this Idempotency-Key, or since;"
                                + " send it again later, or with a new key");
            }
        }
    }

    private boolean hasIntactReplica(String workerId, FileReferenceMessage file) {
        try {
            return files.getReplicatedFiles().scrubReplica(FileInfo.fromMessage(file), workerId);
        } catch (SkyshardException _) {
            return false;
        }
    }

    private static List<FileReferenceMessage> listRequestFiles(JobRequest request, Payload payload) {
        List<FileReferenceMessage> references = new ArrayList<>(request.getUploadsList());
        if (payload.hasFile()) {
            references.add(payload.getFile());
        }
        return references;
    }

    private boolean hasStopped(String workerId, List<NodeInfo> formerWorkers) {
        return NodeRegistration.readNode(metadataStore, workerId)
                .filter(current -> formerWorkers.stream()
                        .noneMatch(former ->
                                former.id().equals(workerId) && former.incarnation() != current.incarnation()))
                .isEmpty();
    }
}
