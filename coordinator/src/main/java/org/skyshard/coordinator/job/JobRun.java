package org.skyshard.coordinator.job;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.TapParameters;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobRequests;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.protocol.ProgressReport;
import org.skyshard.coordinator.query.PreparedQuery;
import org.skyshard.coordinator.query.QueryMemory;
import org.skyshard.coordinator.query.QueryRegistry;
import org.skyshard.coordinator.schedule.UnreachableOwnerException;
import org.skyshard.exchange.protocol.QueryKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one job in one epoch, on its own thread, until the job is final or has another owner. A failure of the cluster
 * is retried from the last checkpoint; only a lasting one fails the job.
 */
final class JobRun implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(JobRun.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration MAXIMUM_RETRY_DURATION = Duration.ofMinutes(5);
    private static final int MAXIMUM_CRASH_COUNT = 8;
    private static final int MAXIMUM_HEAP_ERROR_COUNT = 3;

    /** The batches of an upload, and the rows that are routed from them. */
    private static final int UPLOAD_COPY_COUNT = 2;

    /** How long a new owner waits for a worker that holds the checkpoint. */
    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(2);

    private final JobStorage storage;
    private final ExecutionServices execution;
    private final OutputServices outputServices;
    private final JobLease lease;
    private final JobRecord initialRecord;

    /** Completes when the record exists, and otherwise fails with CANCELLED. */
    private final CompletableFuture<JobRecord> creation;
    /** Until then, workers that are missing may still be starting with this coordinator. */
    private final long startupDeadlineNanos;

    private final ProgressTracker tracker = new ProgressTracker(System::nanoTime);
    private final Checkpointer checkpointer;
    private final SlotReservation reservation;

    /** When the job first got its memory. */
    private @Nullable Long grantNanos;

    JobRun(
            JobStorage storage,
            ExecutionServices execution,
            OutputServices outputServices,
            JobRecord record,
            CompletableFuture<JobRecord> creation,
            long startupDeadlineNanos) {
        this.initialRecord = record;
        this.creation = creation;
        this.storage = storage;
        this.execution = execution;
        this.outputServices = outputServices;
        this.lease = new JobLease(
                storage.store(),
                QueryKey.newBuilder()
                        .setId(record.getId())
                        .setEpoch(record.getEpoch())
                        .build());
        this.startupDeadlineNanos = startupDeadlineNanos;
        this.checkpointer = new Checkpointer(storage, execution.runner(), execution.checkpointPermits(), lease);
        this.reservation = new SlotReservation(execution.runner());
        reservation.reserveIfExecuting(record);
    }

    String getUser() {
        return initialRecord.getUser();
    }

    boolean isBeingCreated() {
        return !creation.isDone();
    }

    JobLease getLease() {
        return lease;
    }

    @Override
    public void run() {
        try (reservation) {
            runAttempts();
        } catch (InterruptedException | JobLease.LostException e) {
            LOG.debug(
                    "job {} stopped in epoch {}",
                    lease.key().getId(),
                    lease.key().getEpoch());
        } catch (SkyshardException e) {
            // The supervisor starts the job again if it is still active here.
            LOG.warn("job {} was interrupted: {}", lease.key().getId(), e.getMessage());
        } finally {
            Thread.interrupted();
            endLeases();
        }
    }

    private void runAttempts() throws InterruptedException {
        long retryDeadlineNanos = 0;
        int heapErrorCount = 0;
        for (int attempt = 0; ; attempt++) {
            long acceptedCount = tracker.getProgress().acceptedUnitCount();
            long attemptStartNanos = System.nanoTime();
            SkyshardException failure;
            try {
                runAttempt();
                return;
            } catch (RuntimeException | Error e) {
                failure = SkyshardException.classify(e);
            }
            // An interrupt precedes the shutdown of this coordinator's threads, whose errors are not the job's.
            if (failure.getCode() == ErrorCode.CANCELLED
                    || Thread.currentThread().isInterrupted()
                    || !creation.handle((_, cause) -> cause == null).join()) {
                throw new JobLease.LostException(lease.key());
            }
            boolean exhaustedHeap = Throwables.getRootCause(failure) instanceof OutOfMemoryError;
            if (exhaustedHeap && ++heapErrorCount == MAXIMUM_HEAP_ERROR_COUNT) {
                failure = new SkyshardException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "job " + lease.key().getId() + " exhausted the heap of its coordinator in " + heapErrorCount
                                + " attempts");
            }
            if (attempt == 0
                    || tracker.getProgress().acceptedUnitCount() > acceptedCount
                    || !storage.membership().isConnected()) {
                retryDeadlineNanos = System.nanoTime() + MAXIMUM_RETRY_DURATION.toNanos();
            }
            boolean retry = failure.getCode() == ErrorCode.CHUNKS_UNAVAILABLE
                    ? System.nanoTime() - startupDeadlineNanos < 0
                            || !storage.membership().isConnected()
                    : failure.getCode().isRetryable() && System.nanoTime() - retryDeadlineNanos < 0;
            // An attempt that finds no room has itself retried for minutes, which count towards the same limit.
            if (!retry
                    || (failure.getCode() == ErrorCode.RESOURCE_EXHAUSTED
                            && !exhaustedHeap
                            && tracker.wouldStallBeyond(MAXIMUM_RETRY_DURATION, attemptStartNanos))) {
                handOverOrFail(failure);
                return;
            }
            if (failure.getCode() == ErrorCode.UNAVAILABLE
                    && storage.membership().isConnected()
                    && (failure instanceof UnreachableOwnerException
                            || execution.runner().hasSilentWorkers())
                    && tryHandOver()) {
                return;
            }
            tracker.recordRetry(failure);
            LOG.info("job {} will be retried: {}", lease.key().getId(), failure.getMessage());
            Thread.sleep(RETRY_DELAY);
        }
    }

    private void runAttempt() throws InterruptedException {
        JobRecord record = readRecord();
        String id = record.getId();
        if (record.getCrashCount() >= MAXIMUM_CRASH_COUNT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "job " + id + " lost its coordinator " + MAXIMUM_CRASH_COUNT + " times without progress");
        }
        try (QueryMemory memory = requestMemory(storage, execution, record)) {
            try {
                executeWithMemory(record, memory);
            } catch (QueryMemory.DeferralException _) {
                executeWithMemory(readRecord(), memory);
            }
        }
    }

    private void executeWithMemory(JobRecord recentRecord, QueryMemory memory) throws InterruptedException {
        boolean waits = !memory.getTicket().isAdmitted();
        if (waits) {
            tracker.setTicket(memory.getTicket());
        }
        memory.awaitAdmission();
        // A repair may have moved the request's files meanwhile.
        JobRecord record = waits ? readRecord() : recentRecord;
        reservation.reserveIfExecuting(record);
        if (grantNanos == null) {
            grantNanos = System.nanoTime();
        }
        Checkpointer.SavedState saved =
                checkpointer.restoreState(record, System.nanoTime() - grantNanos < CHECKPOINT_TIMEOUT.toNanos());
        JobRequest request = storage.files().readRequest(record);
        JobUploads uploads = new JobUploads(storage, record, request);
        executeQuery(record, createQueryRequest(execution, record, request, uploads), uploads, saved, memory);
    }

    private JobRecord readRecord() {
        return isBeingCreated() ? initialRecord : lease.updateRecord(_ -> {});
    }

    static QueryMemory requestMemory(JobStorage storage, ExecutionServices execution, JobRecord record) {
        // Only a scan has pins before it executes.
        QueryMemory.Progress progress = record.getPhase() == JobRecord.Phase.EXECUTING
                ? QueryMemory.Progress.EXECUTING
                : JobStore.getPins(record).isEmpty()
                        ? QueryMemory.Progress.UNPLANNED
                        : QueryMemory.Progress.QUEUED_SCAN;
        Payload payload = record.getRequest();
        long textBytes = payload.hasFile()
                ? payload.getFile().getSizeBytes()
                : payload.getInline().size();
        long uploadBytes =
                UPLOAD_COPY_COUNT * JobRequests.sumUploadBytes(JobRequests.readSummary(storage.files(), record));
        return new QueryMemory(
                execution.planningBudget(),
                execution.memoryBudget(),
                progress,
                record.getUser(),
                textBytes,
                uploadBytes);
    }

    private QueryRegistry.Registration registerJob(JobRecord record, QueryRequest request) {
        long ageMillis = storage.clock().getMillis() - record.getCreationTime();
        return execution.runner().getRegistry().registerJob(record.getId(), request, ageMillis);
    }

    private void executeQuery(
            JobRecord record,
            QueryRequest request,
            JobUploads uploads,
            Checkpointer.@Nullable SavedState saved,
            QueryMemory memory)
            throws InterruptedException {
        try (QueryRegistry.Registration registration = registerJob(record, request);
                PreparedQuery planned = execution
                        .preparer()
                        .prepareQuery(request, record.getId(), JobStore.getPins(record), registration)) {
            if (saved != null && !saved.hasSourcesOf(planned)) {
                LOG.info("job {} starts again, since the data that it reads has changed", record.getId());
                saved = null;
            }
            // A new plan can differ, for example in its partitions after a worker has been removed.
            PreparedQuery query = saved == null ? planned : planned.withPlan(saved.plan());
            try (JobObserver observer = new JobObserver(
                    storage,
                    outputServices,
                    lease,
                    query,
                    checkpointer,
                    tracker,
                    creation,
                    JobStore.getPins(record),
                    memory,
                    uploads,
                    reservation)) {
                execution
                        .runner()
                        .runQuery(
                                lease.key(),
                                query,
                                saved == null ? ExecutionSnapshot.getDefaultInstance() : saved.snapshot(),
                                observer,
                                registration);
            }
        }
    }

    static QueryRequest createQueryRequest(
            ExecutionServices execution, JobRecord record, JobRequest request, JobUploads uploads) {
        Map<String, String> parameters = request.getParametersMap();
        return new QueryRequest(
                record.getUser(),
                execution.policy().get().limitRole(record.getUser(), UserRole.parseName(record.getRole())),
                execution.policy().get().updateGroups(record.getUser(), Set.copyOf(record.getGroupsList())),
                parameters.getOrDefault("QUERY", ""),
                TapParameters.parseRowLimit(parameters),
                uploads.tables,
                parameters.getOrDefault("RELEASE", ""));
    }

    /** If registered workers are unreachable from here, this coordinator may be the isolated one: another tries once. */
    private void handOverOrFail(SkyshardException failure) {
        boolean possiblyIsolated =
                (failure.getCode() == ErrorCode.CHUNKS_UNAVAILABLE || failure.getCode() == ErrorCode.UNAVAILABLE)
                        && execution.runner().hasUnreachableWorkers();
        if (failure.getCode() == ErrorCode.INTERNAL) {
            LOG.error("job {} failed", lease.key().getId(), failure);
        }
        if (!possiblyIsolated || !tryHandOver()) {
            failJob(failure);
        }
    }

    /** Returns false if every other coordinator has tried since the job's last progress. */
    private boolean tryHandOver() {
        List<NodeInfo> others = storage.membership().getCoordinators().stream()
                .filter(node -> !node.id().equals(execution.localNode().id()))
                .toList();
        if (lease.updateRecord(_ -> {}).getHandoverCount() >= others.size()) {
            return false;
        }
        lease.updateRecord(record -> record.setOwner(
                        others.get(record.getHandoverCount() % others.size()).getProcessName())
                .setEpoch(record.getEpoch() + 1)
                .setHandoverCount(record.getHandoverCount() + 1));
        return true;
    }

    private void failJob(SkyshardException failure) {
        lease.failJob(
                failure, storage.clock().getMillis(), tracker.getProgress().counters());
    }

    /** Frees the partial files of a final job, unless its preview needs them; those of an active one pass to its next owner. */
    private void endLeases() {
        try {
            JobRecord record =
                    storage.store().findCachedRecord(lease.key().getId()).orElse(JobRecord.getDefaultInstance());
            if (JobStore.isActive(record)) {
                lease.withdrawCrash();
            } else if (!storage.previews().retainsFiles(record) || !checkpointer.hasSmallCheckpoint()) {
                execution.leases().releaseEndedQuery(lease.key());
            }
        } catch (SkyshardException e) {
            LOG.debug(
                    "the partial files of job {} are left to expire: {}",
                    lease.key().getId(),
                    e.getMessage());
        }
        execution.leases().abandon(lease.key());
    }

    ProgressReport createProgressReport() {
        return tracker.createReport();
    }
}
