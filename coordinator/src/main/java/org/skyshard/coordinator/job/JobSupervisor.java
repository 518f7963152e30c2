package org.skyshard.coordinator.job;

import com.google.common.collect.Maps;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.registry.PlannedShutdowns;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.protocol.JobProgressServiceGrpc;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.ProgressReport;
import org.skyshard.coordinator.protocol.ProgressRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the jobs that run on this coordinator equal to those that the metadata store assigns to it, and takes over its
 * share of the jobs of coordinators that are gone. Starting, aborting and handing over all work by changing a record.
 */
final class JobSupervisor extends JobProgressServiceGrpc.JobProgressServiceImplBase implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JobSupervisor.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration STARTUP_GRACE = Duration.ofSeconds(45);

    /** The start and the end of every job request a reconciliation, which lists all active jobs. */
    private static final Duration MINIMUM_INTERVAL = Duration.ofMillis(100);

    private record RunningJob(JobRun run, Thread thread) {}

    private final JobStorage storage;
    private final ExecutionServices execution;
    private final OutputServices outputServices;
    private final Counters counters;
    private final String owner;
    private final long startupDeadlineNanos = System.nanoTime() + STARTUP_GRACE.toNanos();
    private final Map<String, RunningJob> runningJobs = new ConcurrentHashMap<>();
    private final BackgroundTask reconciliation = new BackgroundTask("job reconciliation", INTERVAL, () -> {
        reconcileJobs();
        Concurrency.sleepFor(MINIMUM_INTERVAL);
    });
    private final BackgroundTask takeover = new BackgroundTask("job takeover", INTERVAL, this::takeOverJobs);
    private List<Subscription> subscriptions = List.of();

    JobSupervisor(JobStorage storage, ExecutionServices execution, OutputServices outputServices, Counters counters) {
        this.storage = storage;
        this.execution = execution;
        this.outputServices = outputServices;
        this.counters = counters;
        this.owner = execution.localNode().getProcessName();
    }

    void start() {
        subscriptions = List.of(
                storage.metadataStore().watchSubtree(JobStore.getOwnerPath(owner), _ -> reconciliation.requestRun()),
                storage.membership().addListener(takeover::requestRun));
        reconciliation.startWithRun();
        takeover.startWithRun();
    }

    String getOwnerName() {
        return owner;
    }

    int getRunningCount() {
        return runningJobs.size();
    }

    long countJobs(String user) {
        return runningJobs.values().stream()
                .filter(job -> job.run().getUser().equals(user))
                .count();
    }

    /** Runs a job that has just become active here, without waiting for the watch. */
    void startJob(JobRecord record) {
        startRun(record, CompletableFuture.completedFuture(record));
    }

    /** Returns once {@code commit} has stored the record. The query is meanwhile planned, but it starts no task before that. */
    void createAndStartJob(JobRecord record, Consumer<JobRecord> commit) {
        CompletableFuture<JobRecord> creation = new CompletableFuture<>();
        try {
            startRun(record, creation);
            commit.accept(record);
            creation.complete(record);
        } catch (RuntimeException | Error e) {
            creation.completeExceptionally(
                    new SkyshardException(ErrorCode.CANCELLED, "job " + record.getId() + " was not created", e));
            throw e;
        }
    }

    private void startRun(JobRecord record, CompletableFuture<JobRecord> creation) {
        runningJobs.computeIfAbsent(record.getId(), id -> {
            // Only a job from before this process started can have workers that are still starting.
            JobRun run = new JobRun(
                    storage,
                    execution,
                    outputServices,
                    record,
                    creation,
                    record.getEpoch() > 1 ? startupDeadlineNanos : System.nanoTime());
            return new RunningJob(run, Thread.ofVirtual().name("job-" + id).start(() -> {
                try {
                    run.run();
                } finally {
                    runningJobs.remove(id);
                }
            }));
        });
    }

    private void reconcileJobs() {
        // A job that is being created may be missing from the list below.
        Map<String, RunningJob> running =
                Map.copyOf(Maps.filterValues(runningJobs, job -> !job.run().isBeingCreated()));
        Set<String> ownedIds = new HashSet<>(storage.store().listOwnedJobs(owner));
        for (String id : ownedIds) {
            if (!runningJobs.containsKey(id)) {
                storage.store()
                        .findRecord(id)
                        .filter(record ->
                                JobStore.isActive(record) && record.getOwner().equals(owner))
                        .ifPresent(this::startJob);
            }
        }
        running.forEach((id, job) -> {
            // A job that ended by itself is left to clean up.
            if (!ownedIds.contains(id)
                    && storage.store()
                            .findRecord(id)
                            .filter(record -> record.getEpoch()
                                            == job.run().getLease().key().getEpoch()
                                    && record.getPhase() != JobRecord.Phase.ABORTED
                                    && !record.getDeleted()
                                    && record.getOwner().equals(owner))
                            .isEmpty()) {
                job.thread().interrupt();
            }
        });
    }

    private void takeOverJobs() {
        List<String> liveOwners = listLiveOwners();
        int localIndex = liveOwners.indexOf(owner);
        if (localIndex < 0 || !storage.membership().isConnected()) {
            return;
        }
        List<Runnable> laterTakeovers = new ArrayList<>();
        for (String formerOwner : storage.store().listOwners()) {
            if (listLiveOwners().contains(formerOwner)) {
                continue;
            }
            List<String> ids = storage.store().listOwnedJobs(formerOwner);
            boolean hasCrashed = !new PlannedShutdowns(storage.metadataStore()).wasStopped(formerOwner);
            for (String id : ids) {
                if (Math.floorMod(id.hashCode(), liveOwners.size()) != localIndex) {
                    continue;
                }
                if (isExecuting(id)) {
                    takeOverJob(id, formerOwner, hasCrashed);
                } else {
                    laterTakeovers.add(() -> takeOverJob(id, formerOwner, hasCrashed));
                }
            }
            if (ids.isEmpty()) {
                storage.store().deletePath(JobStore.getOwnerPath(formerOwner));
            }
        }
        // The executing jobs have reserved their scan slots by now.
        laterTakeovers.forEach(Runnable::run);
    }

    private boolean isExecuting(String id) {
        return storage.store()
                .findRecord(id)
                .filter(record -> record.getPhase() == JobRecord.Phase.EXECUTING)
                .isPresent();
    }

    private List<String> listLiveOwners() {
        return storage.membership().getCoordinators().stream()
                .map(NodeInfo::getProcessName)
                .toList();
    }

    private void takeOverJob(String id, String formerOwner, boolean hasCrashed) {
        JobRecord updated = JobLease.takeOver(storage.store(), id, formerOwner, owner, hasCrashed);
        if (JobStore.isActive(updated) && updated.getOwner().equals(owner)) {
            LOG.info("took over job {} from {} in epoch {}", id, formerOwner, updated.getEpoch());
            counters.getCounter("resumed_jobs").increment();
            startJob(updated);
        }
    }

    ProgressReport createProgressReport(String id) {
        return Optional.ofNullable(runningJobs.get(id))
                .map(job -> job.run().createProgressReport())
                .orElse(ProgressReport.getDefaultInstance());
    }

    @Override
    public void getProgress(ProgressRequest request, StreamObserver<ProgressReport> observer) {
        RpcErrors.sendResponse(observer, () -> createProgressReport(request.getJobId()));
    }

    @Override
    public void close() {
        subscriptions.forEach(Subscription::close);
        reconciliation.close();
        takeover.close();
        runningJobs.values().forEach(job -> job.thread().interrupt());
    }
}
