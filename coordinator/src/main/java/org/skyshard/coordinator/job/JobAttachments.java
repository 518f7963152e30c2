package org.skyshard.coordinator.job;

import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.ErrorCode;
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
        try {
            store.updateCurrentRecord(jobId, record -> {
                Set<String> holderIds = new TreeSet<>(record.getFormerHolderIdsList());
                holderIds.addAll(file.getHolderIdsList());
                record.putAttachments(name, file).clearFormerHolderIds().addAllFormerHolderIds(holderIds);
            });
        } catch (SkyshardException e) {
            // After any other failure the record may refer to the file.
            if (e.getCode() == ErrorCode.NOT_FOUND) {
                files.deleteFile(file);
            }
            throw e;
        }
    }
}
