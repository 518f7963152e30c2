package org.skyshard.coordinator.job.store;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobUsageChange;
import org.skyshard.coordinator.protocol.JobUsageMessage;
import org.skyshard.coordinator.protocol.UserUsage;

/** Creates and sums the entries of the {@link UsageLedger}. */
final class UsageChanges {
    private static final String ROOT = "/job-usage";

    private UsageChanges() {}

    static String getUserPath(String user) {
        return ROOT + "/" + Hashing.sha256().hashString(user, StandardCharsets.UTF_8);
    }

    static String getChangePath(String user, JobUsageChange change) {
        return getUserPath(user) + "/" + change.getJobId() + "-" + change.getRecordVersion();
    }

    static JobUsageChange describeChange(JobRecord before, JobRecord after, int recordVersion) {
        JobUsageChange.Builder change =
                JobUsageChange.newBuilder().setJobId(after.getId()).setRecordVersion(recordVersion);
        describeJob(before).ifPresent(change::setBefore);
        describeJob(after).ifPresent(change::setAfter);
        return change.build();
    }

    /** An executing job counts like a queued one, so its start needs no entry. */
    private static Optional<JobUsageMessage> describeJob(JobRecord record) {
        return record.getId().isEmpty() || !JobStore.isVisible(record)
                ? Optional.empty()
                : Optional.of(JobUsageMessage.newBuilder()
                        .setPhase(JobStore.isActive(record) ? JobRecord.Phase.QUEUED : record.getPhase())
                        .setRowCount(JobViews.getRowCount(record))
                        .setByteCount(JobViews.getStoredBytes(record))
                        .setCreationTime(record.getCreationTime())
                        .build());
    }

    /** The changes of each job must be in the order of their versions. */
    static UserUsage applyChanges(UserUsage usage, List<JobUsageChange> changes) {
        UserUsage.Builder sum = usage.toBuilder();
        for (JobUsageChange change : changes) {
            if (change.hasBefore()) {
                addJob(sum, change.getBefore(), -1);
            }
            sum.removeActiveJobs(change.getJobId());
            if (change.hasAfter()) {
                JobUsageMessage job = change.getAfter();
                addJob(sum, job, 1);
                if (job.getPhase() == JobRecord.Phase.QUEUED && job.getByteCount() > 0) {
                    sum.putActiveJobs(change.getJobId(), job);
                }
            }
        }
        return sum.build();
    }

    /**
     * Returns the totals that preceded {@code changes}, which must be in the order of their versions, and read after the records.
     *
     * @param recordsAsChanges the result of {@link #describeChange} for each record, from no record
     */
    static UserUsage computeBase(List<JobUsageChange> recordsAsChanges, List<JobUsageChange> changes) {
        Map<String, JobUsageChange> additionsById = new HashMap<>();
        recordsAsChanges.forEach(addition -> additionsById.put(addition.getJobId(), addition));
        for (JobUsageChange change : changes.reversed()) {
            additionsById.compute(
                    change.getJobId(),
                    (_, _) -> change.hasBefore()
                            ? change.toBuilder()
                                    .clearBefore()
                                    .setAfter(change.getBefore())
                                    .build()
                            : null);
        }
        return applyChanges(UserUsage.getDefaultInstance(), List.copyOf(additionsById.values()));
    }

    private static void addJob(UserUsage.Builder sum, JobUsageMessage job, int sign) {
        sum.setJobCount(sum.getJobCount() + sign)
                .setUnfinishedJobCount(sum.getUnfinishedJobCount()
                        + (JobPhase.valueOf(job.getPhase().name()).isFinal() ? 0 : sign))
                .setRowCount(sum.getRowCount() + sign * job.getRowCount())
                .setByteCount(sum.getByteCount() + sign * job.getByteCount());
    }
}
