package org.skyshard.coordinator.job;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.job.store.JobErrors;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobRequests;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.WriteSequences;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The changes that users make to existing jobs. The transitions are PENDING to QUEUED to EXECUTING to COMPLETED, and from any of
 * the first three to ERROR or ABORTED. Thread-safe.
 */
record JobUpdater(
        JobStore store,
        JobFiles files,
        Membership membership,
        ClusterClock clock,
        JobRetention retention,
        RequestFileGuard fileGuard,
        JobSupervisor supervisor,
        JobSweeper sweeper,
        JobSubmitter submitter,
        ProgressReader progressReader,
        long uploadByteLimit) {
    private static final Logger LOG = LoggerFactory.getLogger(JobUpdater.class);
    private static final String UPDATE_ACTION = "change the parameters of";

    void updateJob(String jobId, Map<String, String> parameters, List<AttachedTable> uploads) {
        AtomicLong sequence = new AtomicLong(WriteSequences.NONE);
        store.updateCurrentRecord(jobId, record -> {
            checkPending(record, UPDATE_ACTION);
            if (!uploads.isEmpty()) {
                WriteSequences.openSequence(record);
                sequence.set(record.getLastWriteSequence());
            }
        });
        try (Subscription _ = fileGuard.registerWrite()) {
            RequestFileGuard.WorkerSnapshot workers = fileGuard.takeSnapshot(membership.getWorkers(), true);
            mergeRequest(
                    jobId,
                    sequence.get(),
                    JobRequests.createRequest(files, jobId, sequence.get(), parameters, uploads),
                    workers);
        } catch (RuntimeException failure) {
            Thread.startVirtualThread(() -> abandonUploads(jobId, sequence.get()));
            throw failure;
        }
    }

    private void abandonUploads(String jobId, long sequence) {
        try {
            store.updateRecord(jobId, record -> WriteSequences.closeSequence(record, sequence));
        } catch (SkyshardException failure) {
            LOG.debug("the refused uploads of job {} stay until it starts: {}", jobId, failure.getMessage());
        }
    }

    private void mergeRequest(String jobId, long sequence, JobRequest update, RequestFileGuard.WorkerSnapshot workers) {
        JobRecord updated = store.updateCurrentRecord(jobId, record -> {
            checkPending(record, UPDATE_ACTION);
            JobRequest earlier = files.readRequest(record.build());
            // An attempt with an unknown outcome may have been applied.
            if (!Collections.disjoint(
                    earlier.getUploadFileNamesMap().values(),
                    update.getUploadFileNamesMap().values())) {
                return;
            }
            if (sequence != WriteSequences.NONE && !WriteSequences.closeSequence(record, sequence)) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "the uploads for job " + jobId + " were discarded during the request; send it again");
            }
            JobRequest merged = JobRequests.mergeRequests(earlier, update);
            checkUploadBytes(jobId, merged, update);
            JobFiles.addFormerHolders(record, record.getRequest().getFile().getHolderIdsList());
            record.setRequest(files.writePayload(jobId, merged));
            fileGuard.checkHolders(update, record.getRequest(), workers);
        });
        fileGuard.checkHolders(update, updated.getRequest(), workers);
    }

    /** The uploads of several requests together get the limit that the HTTP layer applies to those of one. */
    private void checkUploadBytes(String jobId, JobRequest merged, JobRequest update) {
        long byteCount = JobRequests.sumUploadBytes(merged);
        if (update.getUploadsCount() > 0
                && merged.getUploadsCount() > update.getUploadsCount()
                && byteCount > uploadByteLimit) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the uploads of job " + jobId + " would have " + byteCount + " bytes; the limit is "
                            + uploadByteLimit + ", a quarter of the coordinator's heap");
        }
    }

    void setDestructionTime(String jobId, Instant time) {
        long destructionMillis = retention.limitDestructionTime(time);
        store.updateCurrentRecord(
                jobId, record -> new ExpiryGuard(sweeper.getStorage()).setDestructionTime(record, destructionMillis));
    }

    void setExecutionDuration(String jobId, Duration duration) {
        store.updateCurrentRecord(jobId, record -> {
            checkPending(record, "change the execution duration of");
            record.setExecutionDurationMillis(retention.limitExecutionDuration(duration));
        });
    }

    void startJob(String jobId, UserRole role, Set<String> groups) {
        JobRecord started = store.updateCurrentRecord(jobId, record -> {
            if (!JobStore.isActive(record.build())) {
                checkPending(record, "start");
                submitter.enqueueJob(
                        record.setRole(role.name()).clearGroups().addAllGroups(groups),
                        files.readRequest(record.build()).getParametersMap());
            }
        });
        if (started.getOwner().equals(supervisor.getOwnerName())) {
            supervisor.startJob(started);
        }
    }

    void failJob(String jobId, String message) {
        store.updateCurrentRecord(jobId, record -> {
            checkPending(record, "fail");
            record.setPhase(JobRecord.Phase.ERROR)
                    .setEndTime(clock.getMillis())
                    .setError(JobErrors.createFailure(new SkyshardException(ErrorCode.INVALID_INPUT, message)));
        });
    }

    void abortJob(String jobId) {
        Map<String, Long> counters = fetchCounters(jobId);
        store.updateCurrentRecord(jobId, record -> {
            if (record.getPhase() == JobRecord.Phase.COMPLETED || record.getPhase() == JobRecord.Phase.ERROR) {
                throw createPhaseConflict(record.build(), "abort");
            }
            record.setPhase(JobRecord.Phase.ABORTED)
                    .putAllCounters(counters)
                    .setEndTime(record.getEndTime() == 0 ? clock.getMillis() : record.getEndTime());
        });
    }

    /** Returns no counters if the job's owner is unreachable, which must not prevent an abort. */
    private Map<String, Long> fetchCounters(String jobId) {
        try {
            return progressReader.readProgress(store.getRecentRecord(jobId)).counters();
        } catch (SkyshardException _) {
            return Map.of();
        }
    }

    void deleteJob(String jobId) {
        removeFiles(store.updateCurrentRecord(jobId, sweeper::markDeleted));
    }

    /** A statement that is still active has had no effect, so its key becomes free, and a repeat runs it again. */
    void deleteSynchronousJob(String jobId) {
        removeFiles(store.updateCurrentRecord(jobId, record -> {
            if (JobStore.isActive(record.build())) {
                record.clearRetainsOutcome();
            }
            sweeper.markDeleted(record);
        }));
    }

    private void removeFiles(JobRecord tombstone) {
        if (!tombstone.getDeleted()) {
            return;
        }
        Thread.startVirtualThread(() -> {
            try {
                sweeper.removeJob(tombstone);
            } catch (SkyshardException e) {
                LOG.info("the files of job {} are left to the next sweep: {}", tombstone.getId(), e.getMessage());
            }
        });
    }

    private static void checkPending(JobRecord.Builder record, String action) {
        if (record.getPhase() != JobRecord.Phase.PENDING) {
            throw createPhaseConflict(record.build(), action);
        }
    }

    static SkyshardException createPhaseConflict(JobRecord record, String action) {
        return new SkyshardException(
                ErrorCode.CONFLICT, "cannot " + action + " job " + record.getId() + " in phase " + record.getPhase());
    }
}
