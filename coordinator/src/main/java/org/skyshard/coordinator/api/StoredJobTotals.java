package org.skyshard.coordinator.api;

/** The sums over a user's jobs that quotas limit. A job is unfinished while it is pending, queued or executing. */
public record StoredJobTotals(long jobCount, long unfinishedJobCount, long rowCount, long byteCount) {
    public static final StoredJobTotals ZERO = new StoredJobTotals(0, 0, 0, 0);

    public static StoredJobTotals describeJob(JobPhase phase, long rowCount, long byteCount) {
        return new StoredJobTotals(1, phase.isFinal() ? 0 : 1, rowCount, byteCount);
    }

    public StoredJobTotals addTotals(StoredJobTotals other) {
        return addMultiple(other, 1);
    }

    public StoredJobTotals subtractTotals(StoredJobTotals other) {
        return addMultiple(other, -1);
    }

    private StoredJobTotals addMultiple(StoredJobTotals other, int factor) {
        return new StoredJobTotals(
                jobCount + factor * other.jobCount,
                unfinishedJobCount + factor * other.unfinishedJobCount,
                rowCount + factor * other.rowCount,
                byteCount + factor * other.byteCount);
    }
}
