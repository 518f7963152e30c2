package org.skyshard.coordinator.job.store;

import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.coordinator.protocol.JobRecord;

/**
 * The queries that read each job's result. A reader adds its pin before it checks for a tombstone, and the sweeper checks for
 * pins after it has read the tombstone, so a result that a query reads is never deleted.
 */
public record ResultPins(MetadataStore metadata) {
    private static final String ROOT = "/result-pins";

    /** The hash of the user, with which a job ID starts, keeps directories small. */
    private static String getDirectoryPath(String jobId) {
        return ROOT + "/" + jobId.replaceFirst("-", "/");
    }

    /** Returns the path of an active job's durable pin. */
    static String getPinPath(String jobId, String readerId) {
        return getDirectoryPath(jobId) + "/" + readerId;
    }

    /** Adds a pin that lasts until it is closed, or until this coordinator stops. */
    public Subscription addEphemeralPin(String jobId) {
        return metadata.holdEphemeralChild(getDirectoryPath(jobId));
    }

    /** Returns whether the job's files are still needed: it is not deleted, or a query reads its result. */
    public boolean needsFiles(JobRecord record) {
        return !record.getDeleted()
                || !metadata.listChildren(getDirectoryPath(record.getId())).isEmpty();
    }

    /** Returns false if the result is pinned. Call it only for a job that is deleted. */
    public boolean deleteDirectory(String jobId) {
        try {
            if (metadata.getValue(getDirectoryPath(jobId)).isPresent()) {
                metadata.commit(new MetadataOperation.Delete(getDirectoryPath(jobId), MetadataOperation.ANY_VERSION));
            }
            return true;
        } catch (CommitConflictException _) {
            return false;
        }
    }
}
