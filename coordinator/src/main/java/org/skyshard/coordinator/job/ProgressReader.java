package org.skyshard.coordinator.job;

import com.google.common.primitives.Ints;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobProgress;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.protocol.JobProgressServiceGrpc;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.ProgressReport;
import org.skyshard.coordinator.protocol.ProgressRequest;
import org.skyshard.exchange.UnitSets;

/** Reads a job's progress: from its owner while it is active, and otherwise from its record. */
record ProgressReader(Membership membership, RpcChannels channels, ClusterClock clock, JobSupervisor supervisor) {
    JobProgress readProgress(JobRecord record) {
        long unitCount = record.getUnitCount();
        ProgressReport report = JobStore.isActive(record)
                ? fetchProgress(record)
                : ProgressReport.newBuilder()
                        .setCompletedUnitCount(unitCount)
                        .setPlannedUnitCount(unitCount)
                        .putAllCounters(record.getCountersMap())
                        .build();
        return new JobProgress(
                report.getQueuePosition(),
                report.getCompletedUnitCount(),
                report.getPlannedUnitCount(),
                report.getRemainingMillis() == 0
                        ? null
                        : Instant.ofEpochMilli(clock.getMillis() + report.getRemainingMillis()),
                report.getWaitReason(),
                Ints.asList(UnitSets.decode(report.getCompletedChunks()).toArray()),
                report.getCountersMap());
    }

    /** Progress is unknown, not an error, while the job changes owner. */
    private ProgressReport fetchProgress(JobRecord record) {
        if (record.getOwner().equals(supervisor.getOwnerName())) {
            return supervisor.createProgressReport(record.getId());
        }
        try {
            return membership.getCoordinators().stream()
                    .filter(node -> node.getProcessName().equals(record.getOwner()))
                    .findFirst()
                    .map(owner -> RpcErrors.invokeCall(() -> JobProgressServiceGrpc.newBlockingStub(
                                    channels.getChannel(owner, PriorityClass.INTERACTIVE))
                            .withDeadlineAfter(1, TimeUnit.SECONDS)
                            .getProgress(ProgressRequest.newBuilder()
                                    .setJobId(record.getId())
                                    .build())))
                    .orElse(ProgressReport.getDefaultInstance());
        } catch (SkyshardException e) {
            return ProgressReport.getDefaultInstance();
        }
    }
}
