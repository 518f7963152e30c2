package org.skyshard.coordinator.job.store;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.exchange.protocol.QueryKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The right to change an active job in one epoch. The compare-and-set of each change checks that it still holds. */
public record JobLease(JobStore store, QueryKey key) {
    private static final Logger LOG = LoggerFactory.getLogger(JobLease.class);
    private static final int MAXIMUM_RESUMPTION_COUNT = 50;

    /** The job has ended or has another owner. */
    public static final class LostException extends SkyshardException {
        private static final long serialVersionUID = 1;

        public LostException(QueryKey key) {
            super(ErrorCode.CANCELLED, "job " + key.getId() + " is no longer active in epoch " + key.getEpoch());
        }
    }

    /** Starts a new epoch for {@code owner} unless the job has ended or has left {@code formerOwner} already. */
    public static JobRecord takeOver(JobStore store, String id, String formerOwner, String owner) {
        return takeOver(store, id, formerOwner, owner, true);
    }

    /** {@code hasCrashed} is false if an operator has stopped {@code formerOwner}, which the job then cannot have caused. */
    public static JobRecord takeOver(JobStore store, String id, String formerOwner, String owner, boolean hasCrashed) {
        return store.updateRecord(id, record -> {
            if (JobStore.isActive(record.build()) && record.getOwner().equals(formerOwner)) {
                record.setOwner(owner)
                        .setEpoch(record.getEpoch() + 1)
                        .setCrashCount(record.getCrashCount()
                                + (hasCrashed && record.getPhase() == JobRecord.Phase.EXECUTING ? 1 : 0));
            }
        });
    }

    /** Corrects the count of a takeover from this owner, which was only paused or partitioned. */
    public void withdrawCrash() {
        store.updateRecord(key.getId(), record -> {
            if (record.getEpoch() > key.getEpoch() && record.getCrashCount() > 0) {
                record.setCrashCount(record.getCrashCount() - 1);
            }
        });
    }

    /**
     * Records that the job only waits for its workers again, so it has probably not crashed its former owners. A scan of hours makes
     * progress only every few minutes. The number of these records is limited, since a job might crash its owner after the scan.
     */
    public void recordResumption() {
        updateRecord(record -> {
            if (record.getCrashCount() > 0 && record.getResumptionCount() < MAXIMUM_RESUMPTION_COUNT) {
                record.clearCrashCount().setResumptionCount(record.getResumptionCount() + 1);
            }
        });
    }

    private boolean isValid(JobRecord record) {
        return JobStore.isActive(record) && record.getEpoch() == key.getEpoch();
    }

    /** Ends the job in phase ERROR, without the error's details if the metadata store refuses a record that has them. */
    public void failJob(SkyshardException failure, long endMillis, Map<String, Long> counters) {
        Consumer<JobRecord.Builder> ending =
                record -> record.setPhase(JobRecord.Phase.ERROR).setEndTime(endMillis);
        try {
            updateRecord(ending.andThen(
                    record -> record.setError(JobErrors.createFailure(failure)).putAllCounters(counters)));
        } catch (SkyshardException e) {
            if (e instanceof LostException || e.getCode().isRetryable()) {
                throw e;
            }
            LOG.warn("cannot store the error of job {}: {}", key.getId(), e.getMessage(), failure);
            updateRecord(ending.andThen(record -> record.setError(JobErrors.createFailure(new SkyshardException(
                    failure.getCode(), "the error could not be stored; see the coordinator's log")))));
        }
    }

    public JobRecord updateRecord(Consumer<JobRecord.Builder> change) {
        return updateRecord(change, List::of);
    }

    /** See {@link JobStore#updateRecord(String, Consumer, Supplier)}. */
    public JobRecord updateRecord(
            Consumer<JobRecord.Builder> change, Supplier<List<MetadataOperation>> otherOperations) {
        return store.updateRecord(
                key.getId(),
                record -> {
                    if (!isValid(record.build())) {
                        throw new LostException(key);
                    }
                    change.accept(record);
                },
                otherOperations);
    }
}
