package org.skyshard.coordinator.job;

import java.time.Duration;
import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.protocol.JobRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unlisted record that a submission commits before it writes any file. A compare-and-set replaces it either by the job or by a
 * tombstone, so the files of a submission that fails at any step are deleted like those of any job.
 */
record SubmissionPlaceholder(JobStore store, ClusterClock clock, JobSweeper sweeper, String jobId) {
    private static final Logger LOG = LoggerFactory.getLogger(SubmissionPlaceholder.class);

    /** The time after which a sweep deletes the placeholder of a coordinator that has crashed. */
    private static final Duration LIFETIME = Duration.ofHours(1);

    /** Fails as the creation of {@code job} would if its user has no quota. */
    void createRecord(JobRecord job) {
        store.createRecord(job.toBuilder()
                .clearPhase()
                .clearOwner()
                .clearKeyHash()
                .setUnlisted(true)
                .setDestructionTime(clock.getLatestMillis() + LIFETIME.toMillis())
                .build());
    }

    /** Returns once a quorum has {@code job}. Fails with UNAVAILABLE if the placeholder has expired. */
    void replaceRecord(JobRecord job) {
        try {
            store.updateRecord(jobId, record -> {
                if (record.getDeleted()) {
                    throw createExpiryError();
                }
                if (isPlaceholder(record)) {
                    List<String> formerHolderIds = List.copyOf(record.getFormerHolderIdsList());
                    record.clear().mergeFrom(job).addAllFormerHolderIds(formerHolderIds);
                }
            });
        } catch (SkyshardException failure) {
            throw failure.getCode() == ErrorCode.NOT_FOUND ? createExpiryError() : failure;
        }
    }

    /** Deletes the placeholder and the files, unless a commit with an unknown outcome has created the job. */
    void deleteRecord() {
        try {
            JobRecord updated = store.updateRecord(jobId, record -> {
                if (isPlaceholder(record)) {
                    sweeper.markDeleted(record);
                }
            });
            if (updated.getDeleted()) {
                sweeper.removeJob(updated);
            }
        } catch (SkyshardException failure) {
            LOG.info("the files of the failed submission {} are left to a sweep: {}", jobId, failure.getMessage());
        }
    }

    private static boolean isPlaceholder(JobRecord.Builder record) {
        return record.getUnlisted() && record.getTableName().isEmpty();
    }

    private static SkyshardException createExpiryError() {
        return new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "the files of the job were not stored within " + LIFETIME.toMinutes() + " minutes; submit it again");
    }
}
