package org.skyshard.coordinator.job.store;

import java.util.function.Consumer;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.exchange.protocol.QueryKey;

/** The right to change an active job in one epoch. The compare-and-set of each change checks that it still holds. */
public record JobLease(JobStore store, QueryKey key) {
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
        return store.updateRecord(id, record -> {
            if (JobStore.isActive(record.build()) && record.getOwner().equals(formerOwner)) {
                record.setOwner(owner)
                        .setEpoch(record.getEpoch() + 1)
                        .setCrashCount(
                                record.getCrashCount() + (record.getPhase() == JobRecord.Phase.EXECUTING ? 1 : 0));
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

    public JobRecord updateRecord(Consumer<JobRecord.Builder> change) {
        return store.updateRecord(key.getId(), record -> {
            if (!isValid(record.build())) {
                throw new LostException(key);
            }
            change.accept(record);
        });
    }
}
