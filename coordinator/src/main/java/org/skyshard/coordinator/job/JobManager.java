package org.skyshard.coordinator.job;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.Concurrency;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.Settings;
import org.skyshard.cluster.Subscription;
import org.skyshard.cluster.rpc.Lane;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.coordinator.api.JobOutcome;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobProgress;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.node.PeriodicTask;
import org.skyshard.coordinator.protocol.JobProgressServiceGrpc;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.protocol.ProgressReport;
import org.skyshard.coordinator.protocol.ProgressRequest;
import org.skyshard.coordinator.query.PartialLeases;
import org.skyshard.coordinator.query.QueryPreparer;
import org.skyshard.coordinator.query.QueryRunner;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.PartialFetcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The job operations that users call. The transitions are PENDING to QUEUED to EXECUTING to COMPLETED, and from any of
 * the first three to ERROR or ABORTED.
 */
public final class JobManager implements JobService, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JobManager.class);
    /** An owner's directory in the metadata store must stay listable. */
    private static final int MAXIMUM_ACTIVE_JOB_COUNT = 10_000;

    private static final int CONCURRENT_DIRECTORY_COUNT = 16;

    private final JobContext context;
    private final JobStore store;
    private final JobFiles files;
    private final Duration retention;
    private final JobSupervisor supervisor;
    private final JobSweeper sweeper;
    private final PeriodicTask sweeping;
    private Subscription jobWatch = () -> {};

    public JobManager(
            NodeRuntime runtime,
            ClusterClock clock,
            QueryPreparer preparer,
            QueryRunner runner,
            PartialLeases leases,
            PartialFetcher fetcher) {
        Settings settings = runtime.getConfiguration().settings();
        this.store = new JobStore(runtime.getMetadataStore(), runtime.getReleaseCatalog());
        this.files = new JobFiles(runtime.getReplicatedFiles(), Math.max(2, settings.getInt("job.replication", 3)));
        this.context = new JobContext(runtime, store, files, clock, preparer, runner, leases, fetcher);
        this.retention = settings.getDuration("job.retention", Duration.ofDays(7));
        this.supervisor = new JobSupervisor(context);
        Duration sweepInterval = settings.getDuration("job.sweep_interval", Duration.ofSeconds(15));
        Duration verificationInterval = settings.getDuration("job.verification_interval", Duration.ofMinutes(30));
        this.sweeper = new JobSweeper(context, Math.max(1, verificationInterval.dividedBy(sweepInterval)));
        this.sweeping = new PeriodicTask("job sweep", sweepInterval, sweeper::sweepJobs);
    }

    public void start() {
        context.runtime().addService(supervisor);
        context.runtime().getCounters().registerGauge("active_jobs", supervisor::getRunningCount);
        supervisor.start();
        jobWatch = sweeper.watchJobs();
        context.runtime().addService(new DrainReporter(sweeper, sweeping::requestRun));
        sweeping.start();
    }

    @Override
    public JobStatus createJob(
            String user, Map<String, String> parameters, List<AttachedTable> uploads, boolean start) {
        long destructionMillis = context.clock().getLatestMillis() + retention.toMillis();
        long millis = context.clock().getMillis();
        String id = JobIds.createId(user, millis);
        JobRecord.Builder builder = JobRecord.newBuilder()
                .setFormatVersion(JobStore.FORMAT_VERSION)
                .setId(id)
                .setUser(user)
                .setCreationTime(millis)
                .setDestructionTime(destructionMillis);
        if (start) {
            enqueueJob(builder);
        }
        JobRecord record = builder.setRequest(writeRequest(id, JobRequest.getDefaultInstance(), parameters, uploads))
                .build();
        store.createRecord(record);
        if (start) {
            supervisor.startJob(record);
        }
        return toStatus(record);
    }

    private Payload writeRequest(
            String id, JobRequest earlier, Map<String, String> parameters, List<AttachedTable> uploads) {
        JobRequest.Builder request = earlier.toBuilder().putAllParameters(parameters);
        uploads.forEach(table -> request.addUploads(files.writeMessage(id, "upload", StoredTables.encodeTable(table))));
        return files.writePayload(id, request.build());
    }

    private void enqueueJob(JobRecord.Builder record) {
        if (supervisor.getRunningCount() >= MAXIMUM_ACTIVE_JOB_COUNT) {
            throw new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "this coordinator already has the maximum of " + MAXIMUM_ACTIVE_JOB_COUNT
                            + " queued and executing jobs");
        }
        record.setPhase(JobRecord.Phase.QUEUED)
                .setOwner(context.getLocalOwnerName())
                .setEpoch(1);
    }

    @Override
    public JobStatus getJob(String jobId) {
        return toStatus(store.getCurrentRecord(jobId));
    }

    @Override
    public JobProgress getProgress(String jobId) {
        JobRecord record = store.getCurrentRecord(jobId);
        long unitCount = record.getCountersOrDefault("units", 0);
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
                        : Instant.ofEpochMilli(context.clock().getMillis() + report.getRemainingMillis()),
                report.getCompletedChunks().isEmpty()
                        ? List.of()
                        : UnitSets.decode(report.getCompletedChunks()).stream()
                                .boxed()
                                .toList(),
                report.getCountersMap());
    }

    /** Progress is unknown, not an error, while the job changes owner. */
    private ProgressReport fetchProgress(JobRecord record) {
        if (record.getOwner().equals(context.getLocalOwnerName())) {
            return supervisor.createProgressReport(record.getId());
        }
        try {
            return context.runtime().getMembership().getCoordinators().stream()
                    .filter(node -> JobContext.getOwnerName(node).equals(record.getOwner()))
                    .findFirst()
                    .map(owner -> RpcErrors.invokeCall(() -> JobProgressServiceGrpc.newBlockingStub(
                                    context.runtime().getChannels().getChannel(owner, Lane.INTERACTIVE))
                            .withDeadlineAfter(1, TimeUnit.SECONDS)
                            .getProgress(ProgressRequest.newBuilder()
                                    .setJobId(record.getId())
                                    .build())))
                    .orElse(ProgressReport.getDefaultInstance());
        } catch (SkyshardException e) {
            return ProgressReport.getDefaultInstance();
        }
    }

    @Override
    public JobStatus waitForPhaseChange(String jobId, JobPhase phase, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        if (!JobIds.isValid(jobId)) {
            throw JobStore.createNotFound(jobId);
        }
        Semaphore changes = new Semaphore(0);
        try (Subscription _ = context.runtime()
                .getMetadataStore()
                .watchSubtree(JobIds.getRecordPath(jobId), _ -> changes.release())) {
            JobRecord record = store.getCurrentRecord(jobId);
            while (toPhase(record) == phase && deadlineNanos - System.nanoTime() > 0) {
                var _ = changes.tryAcquire(
                        Math.min(deadlineNanos - System.nanoTime(), TimeUnit.SECONDS.toNanos(2)), TimeUnit.NANOSECONDS);
                record = store.findRecord(jobId)
                        .filter(found -> !found.getDeleted())
                        .orElseThrow(() -> JobStore.createNotFound(jobId));
            }
            return toStatus(record);
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
    }

    @Override
    public List<JobStatus> listJobs(String user, int limit) {
        context.runtime().getMetadataStore().awaitWriteBarrier();
        List<JobRecord> records = new ArrayList<>();
        for (List<String> minutePaths :
                Lists.partition(store.listPaths(JobIds.getUserPath(user)), CONCURRENT_DIRECTORY_COUNT)) {
            if (records.size() >= limit) {
                break;
            }
            Concurrency.mapInParallel(
                            minutePaths,
                            path -> readRecords(
                                    user, store.listPaths(path).stream().map(JobIds::getId)))
                    .forEach(records::addAll);
        }
        return toNewestStatuses(records.stream(), limit);
    }

    @Override
    public List<JobStatus> listActiveJobs(String user) {
        context.runtime().getMetadataStore().awaitWriteBarrier();
        // One pass over the owners can miss a job that moves to an owner that it has already listed.
        Stream<String> ids = Stream.generate(store::listOwners)
                .limit(2)
                .flatMap(List::stream)
                .flatMap(owner -> store.listOwnedJobs(owner).stream())
                .distinct();
        String userPath = JobIds.getUserPath(user);
        return toNewestStatuses(
                readRecords(user, ids.filter(id -> JobIds.getRecordPath(id).startsWith(userPath))).stream()
                        .filter(JobStore::isActive),
                Integer.MAX_VALUE);
    }

    private List<JobRecord> readRecords(String user, Stream<String> ids) {
        return ids.flatMap(id -> store.findRecord(id).stream())
                .filter(record -> !record.getDeleted() && record.getUser().equals(user))
                .toList();
    }

    private List<JobStatus> toNewestStatuses(Stream<JobRecord> records, int limit) {
        return records.sorted(
                        Comparator.comparingLong(JobRecord::getCreationTime).reversed())
                .limit(limit)
                .map(this::toStatus)
                .toList();
    }

    @Override
    public void updateJob(String jobId, Map<String, String> parameters, List<AttachedTable> uploads) {
        changeJob(jobId, record -> {
            checkPending(record, "change the parameters of");
            record.setRequest(writeRequest(jobId, files.readRequest(record.build()), parameters, uploads));
        });
    }

    @Override
    public void setDestructionTime(String jobId, Instant time) {
        long latestMillis = context.clock().getLatestMillis() + retention.toMillis();
        changeJob(
                jobId,
                record -> record.setDestructionTime(
                        time.isAfter(Instant.ofEpochMilli(latestMillis))
                                ? latestMillis
                                : Math.max(1, time.getEpochSecond()) * 1000));
    }

    @Override
    public void setExecutionDuration(String jobId, Duration duration) {
        changeJob(jobId, record -> {
            checkPending(record, "change the execution duration of");
            record.setExecutionDurationMillis((duration.compareTo(retention) > 0 ? retention : duration).toMillis());
        });
    }

    @Override
    public void startJob(String jobId) {
        JobRecord started = changeJob(jobId, record -> {
            if (!JobStore.isActive(record.build())) {
                checkPending(record, "start");
                enqueueJob(record);
            }
        });
        if (started.getOwner().equals(context.getLocalOwnerName())) {
            supervisor.startJob(started);
        }
    }

    @Override
    public void failJob(String jobId, String message) {
        changeJob(jobId, record -> {
            checkPending(record, "fail");
            record.setPhase(JobRecord.Phase.ERROR)
                    .setEndTime(context.clock().getMillis())
                    .setError(Failures.toMessage(new SkyshardException(ErrorCode.INVALID_INPUT, message)));
        });
    }

    @Override
    public void abortJob(String jobId) {
        changeJob(jobId, record -> {
            if (record.getPhase() == JobRecord.Phase.COMPLETED || record.getPhase() == JobRecord.Phase.ERROR) {
                throw createPhaseConflict(record.build(), "abort");
            }
            record.setPhase(JobRecord.Phase.ABORTED)
                    .setEndTime(record.getEndTime() == 0 ? context.clock().getMillis() : record.getEndTime());
        });
    }

    @Override
    public void deleteJob(String jobId) {
        JobRecord tombstone = changeJob(jobId, sweeper::markDeleted);
        Thread.startVirtualThread(() -> {
            try {
                sweeper.removeJob(tombstone);
            } catch (SkyshardException e) {
                LOG.info("the files of job {} are left to the next sweep: {}", jobId, e.getMessage());
            }
        });
    }

    @Override
    public QueryResult openResult(String jobId) {
        JobRecord record = store.getCurrentRecord(jobId);
        if (record.getPhase() != JobRecord.Phase.COMPLETED) {
            throw createPhaseConflict(record, "read the result of");
        }
        JobResult result = files.readResult(record);
        return new StreamedResult(
                record.getRelease(),
                StoredTables.decodeColumns(result.getColumnsList()),
                record.getRowCount(),
                result.getOverflow(),
                () -> new ResultReader(files.getReplicatedFiles(), result.getPartsList()),
                () -> {});
    }

    @Override
    public void setOutcomeListener(Consumer<JobOutcome> listener) {
        store.setEndListener(record -> listener.accept(new JobOutcome(
                record.getId(),
                record.getUser(),
                record.getRelease(),
                record.getRowCount(),
                Duration.ofMillis(Math.max(0, record.getEndTime() - record.getCreationTime())),
                switch (record.getPhase()) {
                    case COMPLETED -> null;
                    case ERROR -> Failures.toException(record.getError());
                    default -> new SkyshardException(ErrorCode.CANCELLED, "the job was aborted");
                })));
    }

    private JobRecord changeJob(String jobId, Consumer<JobRecord.Builder> change) {
        store.getCurrentRecord(jobId);
        return store.updateRecord(jobId, record -> {
            if (record.getDeleted()) {
                throw JobStore.createNotFound(jobId);
            }
            change.accept(record);
        });
    }

    private static void checkPending(JobRecord.Builder record, String action) {
        if (record.getPhase() != JobRecord.Phase.PENDING) {
            throw createPhaseConflict(record.build(), action);
        }
    }

    private static SkyshardException createPhaseConflict(JobRecord record, String action) {
        return new SkyshardException(
                ErrorCode.CONFLICT, "cannot " + action + " job " + record.getId() + " in phase " + record.getPhase());
    }

    private JobStatus toStatus(JobRecord record) {
        return new JobStatus(
                record.getId(),
                record.getUser(),
                toPhase(record),
                files.readRequest(record).getParametersMap(),
                Instant.ofEpochMilli(record.getCreationTime()),
                toInstant(record.getStartTime()),
                toInstant(record.getEndTime()),
                Instant.ofEpochMilli(record.getDestructionTime()),
                Duration.ofMillis(record.getExecutionDurationMillis()),
                record.getRelease(),
                record.getRowCount(),
                record.hasError() ? Failures.toException(record.getError()) : null);
    }

    private static JobPhase toPhase(JobRecord record) {
        return JobPhase.valueOf(record.getPhase().name());
    }

    private static @Nullable Instant toInstant(long millis) {
        return millis == 0 ? null : Instant.ofEpochMilli(millis);
    }

    @Override
    public void close() {
        sweeping.close();
        jobWatch.close();
        supervisor.close();
    }
}
