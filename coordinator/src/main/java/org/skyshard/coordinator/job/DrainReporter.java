package org.skyshard.coordinator.job;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.DrainProgress;
import org.skyshard.cluster.proto.DrainRequest;
import org.skyshard.cluster.proto.DrainServiceGrpc;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.FileListing;
import org.skyshard.cluster.proto.JobReplication;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.coordinator.job.store.JobFiles;

/**
 * Tells an operator which jobs lack replicas, and how many still have files on a draining worker. It never answers from an
 * earlier sweep, because the operator acts on the answer by destroying a disk.
 */
final class DrainReporter extends DrainServiceGrpc.DrainServiceImplBase {
    private static final Duration SWEEP_TIMEOUT = Duration.ofSeconds(10);
    private static final JobSweeper.SweepSummary INCOMPLETE = new JobSweeper.SweepSummary(0, 0, Set.of());

    private final JobSweeper sweeper;
    private final JobStorage storage;
    private final NodeInfo localNode;
    private final Runnable sweepRequest;

    DrainReporter(NodeInfo localNode, JobSweeper sweeper, Runnable sweepRequest) {
        this.sweeper = sweeper;
        this.storage = sweeper.getStorage();
        this.localNode = localNode;
        this.sweepRequest = sweepRequest;
    }

    @Override
    public void getDrainProgress(DrainRequest request, StreamObserver<DrainProgress> observer) {
        String workerId = request.getWorkerId();
        RpcErrors.sendResponse(observer, () -> {
            // Counted before the sweep, which then reads the records of the writes that have ended.
            boolean knowsDrain = storage.catalog().getDrainingWorkerIds().contains(workerId);
            int writeCount = storage.files().getPendingWrites().countWrites(workerId);
            if (storage.catalog().listMaintainers().stream()
                    .noneMatch(node -> node.id().equals(localNode.id()))) {
                return DrainProgress.newBuilder()
                        .setHasNoShare(knowsDrain)
                        .setJobCount(writeCount)
                        .build();
            }
            JobSweeper.SweepSummary summary = awaitSweep(false, System.nanoTime() + SWEEP_TIMEOUT.toNanos());
            boolean isLive = storage.membership().findNode(workerId).isPresent();
            return DrainProgress.newBuilder()
                    .setCoordinatorCount(
                            knowsDrain && summary.drainingIds().contains(workerId) ? summary.coordinatorCount() : 0)
                    .setShareIndex(summary.coordinatorIndex())
                    .setJobCount(writeCount + countDependentJobs(workerId))
                    .setLostJobCount(isLive ? 0 : sweeper.getIndex().countLostJobs(workerId))
                    .build();
        });
    }

    /** A job whose list of files is unreadable counts unless the worker confirms that it has none of them. */
    private int countDependentJobs(String workerId) {
        // Read in this order, a job whose list becomes readable meanwhile is counted.
        List<String> possibleIds = sweeper.getIndex().listPossiblyDependentJobs(workerId);
        int knownCount = sweeper.getIndex().countDependentJobs(workerId);
        NodeInfo worker = storage.membership().findNode(workerId).orElse(null);
        return knownCount
                + (int) possibleIds.stream()
                        .filter(id -> worker == null || mayHoldFiles(worker, id))
                        .count();
    }

    private boolean mayHoldFiles(NodeInfo worker, String jobId) {
        FileListing listing = storage.files().getReplicatedFiles().listFiles(worker, JobFiles.getDirectory(jobId));
        return listing.getNamesCount() > 0 || listing.getHasFailedDisk();
    }

    /** Waits for further sweeps while they reduce the number of unsafe jobs. */
    @Override
    public void getJobReplication(EmptyMessage request, StreamObserver<JobReplication> observer) {
        RpcErrors.sendResponse(observer, () -> {
            long deadlineNanos = System.nanoTime() + SWEEP_TIMEOUT.toNanos();
            JobReplication report = createReport(true, deadlineNanos);
            int previousCount = Integer.MAX_VALUE;
            while (report.getCoordinatorCount() > 0
                    && report.getUnsafeJobCount() > 0
                    && report.getUnsafeJobCount() < previousCount) {
                previousCount = report.getUnsafeJobCount();
                JobReplication next = createReport(false, deadlineNanos);
                report = next.getCoordinatorCount() > 0 ? next : report;
            }
            return report;
        });
    }

    private JobReplication createReport(boolean includesSample, long deadlineNanos)
            throws InterruptedException, ExecutionException {
        int coordinatorCount = awaitSweep(includesSample, deadlineNanos).coordinatorCount();
        return sweeper.getIndex()
                .describeReplication()
                .setCoordinatorCount(coordinatorCount)
                .build();
    }

    private JobSweeper.SweepSummary awaitSweep(boolean includesSample, long deadlineNanos)
            throws InterruptedException, ExecutionException {
        CompletableFuture<JobSweeper.SweepSummary> sweep = sweeper.subscribeToSweep(includesSample);
        sweepRequest.run();
        try {
            return sweep.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            return INCOMPLETE;
        }
    }
}
