package org.skyshard.coordinator.job;

import java.util.Optional;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobStore;

/** Stores data derived from a result with its job, for all coordinators. A lost attachment is absent. Thread-safe. */
record JobAttachments(JobStore store, JobFiles files) {
    Optional<byte[]> readAttachment(String jobId, String name) {
        FileReferenceMessage file =
                store.getRecentRecord(jobId).getAttachmentsMap().get(name);
        try {
            return Optional.ofNullable(file).map(FileReference::fromMessage).map(files.getReplicatedFiles()::readFile);
        } catch (SkyshardException e) {
            if (!e.getCode().isRetryable()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    void writeAttachment(String jobId, String name, byte[] data) {
        FileReferenceMessage file = files.getReplicatedFiles()
                .writeOutsideReserve(JobFiles.createName(jobId, "attachment"), data, files.getReplicaCount())
                .toMessage();
        store.updateCurrentRecord(
                jobId, record -> JobFiles.addFormerHolders(record.putAttachments(name, file), file.getHolderIdsList()));
    }
}
