package org.skyshard.coordinator.job;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.file.WholeFileAccess;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.registry.NodeRegistration;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.JobOutcome;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobPolicy;
import org.skyshard.coordinator.api.JobProgress;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.job.store.JobErrors;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobLister;
import org.skyshard.coordinator.job.store.JobRequests;
import org.skyshard.coordinator.job.store.JobStateReporter;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.JobViews;
import org.skyshard.coordinator.job.store.PhaseWaiter;
import org.skyshard.coordinator.job.store.ResultBlocks;
import org.skyshard.coordinator.job.store.ResultLocations;
import org.skyshard.coordinator.job.store.SectionRequests;
import org.skyshard.coordinator.job.store.StoredTables;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.job.table.PersonalTables;
import org.skyshard.coordinator.job.table.SynchronousJobs;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.query.PartialLeases;
import org.skyshard.coordinator.query.QueryMemoryBudget;
import org.skyshard.coordinator.query.QueryPreparer;
import org.skyshard.coordinator.query.QueryRunner;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.coordinator.query.TableChanges;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.protocol.MeasuredRowGroup;
import org.skyshard.planner.api.TableChange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The job operations that users call. The transitions are PENDING to QUEUED to EXECUTING to COMPLETED, and from any of
 * the first three to ERROR or ABORTED.
 */
public final class JobManager implements JobService, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JobManager.class);
    private static final String UPDATE_ACTION = "change the parameters of";
    private static final Duration MINIMUM_SCRUB_INTERVAL = Duration.ofMillis(100);

    private final JobContext context;
    private final JobStore store;
    private final JobFiles files;
    private final Duration retention;
    private final long uploadByteLimit;
    private final JobSupervisor supervisor;
    private final JobSweeper sweeper;
    private final BackgroundTask sweeping;
    private final ResultScrubber scrubber;
    private final BackgroundTask scrubbing;
    private final JobAttachments attachments;
    private final JobViews views;
    private final JobLister lister;
    private final PhaseWaiter phaseWaiter;
    private final ProgressReader progressReader;
    private volatile JobPolicy policy = JobPolicy.UNRESTRICTED;
    private List<Subscription> watches = List.of();

    public JobManager(
            NodeConfiguration configuration,
            NodeInfo localNode,
            Counters counters,
            Membership membership,
            RpcChannels channels,
            RpcServer server,
            MetadataStore metadataStore,
            ReplicatedFiles replicatedFiles,
            WholeFileAccess requestFiles,
            ReleaseCatalog catalog,
            ClusterClock clock,
            QueryPreparer preparer,
            QueryRunner runner,
            PartialLeases leases,
            PartialFetcher fetcher) {
        Settings settings = configuration.settings();
        TableDirectory directory = new TableDirectory(metadataStore, settings);
        this.store = new JobStore(metadataStore, catalog, directory);
        this.files = new JobFiles(
                replicatedFiles, requestFiles, Math.max(2, settings.getValue(NodeSettings.JOB_REPLICATION)));
        this.lister = new JobLister(metadataStore, store);
        this.attachments = new JobAttachments(store, files);
        this.context = new JobContext(
                localNode,
                counters,
                membership,
                channels,
                server,
                metadataStore,
                catalog,
                store,
                files,
                clock,
                preparer,
                runner,
                leases,
                fetcher,
                new Semaphore(Checkpointer.CONCURRENT_WRITE_COUNT, true),
                new QueryMemoryBudget(configuration.memoryBytes() / 3),
                new QueryMemoryBudget(configuration.memoryBytes() / 8),
                new PartPacker(configuration.memoryBytes() / 4),
                () -> policy,
                new ByteQuotas(lister),
                new PersonalTables(
                        configuration,
                        membership,
                        metadataStore,
                        store,
                        files,
                        directory,
                        new SynchronousJobs(this, () -> policy)::runJob));
        preparer.setUserTables(context.tables());
        this.retention = settings.getValue(NodeSettings.JOB_RETENTION);
        this.uploadByteLimit = configuration.memoryBytes() / 4;
        this.supervisor = new JobSupervisor(context);
        this.views = new JobViews(files);
        this.phaseWaiter = new PhaseWaiter(store);
        this.progressReader = new ProgressReader(context, supervisor);
        Duration sweepInterval = settings.getValue(NodeSettings.JOB_SWEEP_INTERVAL);
        Duration verificationInterval = settings.getValue(NodeSettings.JOB_VERIFICATION_INTERVAL);
        this.sweeper = new JobSweeper(context);
        this.scrubber = new ResultScrubber(
                context,
                sweeper::listJobsOfHolder,
                Math.max(1, settings.getValue(NodeSettings.JOB_SCRUB_BYTES_PER_SECOND)));
        this.scrubbing = new BackgroundTask(
                "result scrub", Comparators.max(verificationInterval, MINIMUM_SCRUB_INTERVAL), scrubber::startPasses);
        this.sweeping = new BackgroundTask("job sweep", sweepInterval, sweeper::sweepJobs);
    }

    public void start() {
        context.server().addService(supervisor);
        context.server().addService(new JobStateReporter(context.metadataStore(), store));
        context.counters().registerGauge("active_jobs", supervisor::getRunningCount);
        supervisor.start();
        context.server().addService(new DrainReporter(sweeper, sweeping::requestRun));
        watches = List.of(
                sweeper.watchJobs(),
                watchCoordinators(),
                context.metadataStore().watchSubtree(JobIds.ROOT, phaseWaiter::handleChange));
        sweeping.startWithRun();
        scrubbing.start();
    }

    /** A coordinator that leaves may have tracked jobs with missing replicas, which a sweep of the new shares finds. */
    private Subscription watchCoordinators() {
        Membership membership = context.membership();
        AtomicReference<List<NodeInfo>> known = new AtomicReference<>(membership.getCoordinators());
        return membership.addListener(() -> {
            List<NodeInfo> coordinators = membership.getCoordinators();
            if (!coordinators.equals(known.getAndSet(coordinators))) {
                sweeping.requestRun();
            }
        });
    }

    @Override
    public JobStatus createJob(
            String user, UserRole role, Map<String, String> parameters, List<AttachedTable> uploads, boolean start) {
        long destructionMillis = context.clock().getLatestMillis() + retention.toMillis();
        long millis = context.clock().getMillis();
        String id = JobIds.createId(user, millis);
        JobRecord.Builder builder = JobRecord.newBuilder()
                .setFormatVersion(JobStore.FORMAT_VERSION)
                .setId(id)
                .setUser(user)
                .setRole(role.name())
                .setCreationTime(millis)
                .setDestructionTime(destructionMillis);
        if (start) {
            enqueueJob(builder, parameters);
        }
        SubmissionPlaceholder placeholder = new SubmissionPlaceholder(context, sweeper, id);
        boolean needsFiles = JobFiles.needsRequestFiles(Payload.getDefaultInstance(), parameters, uploads);
        if (needsFiles) {
            placeholder.createRecord(builder.build());
        }
        try (Subscription _ = registerWrite()) {
            List<NodeInfo> workers = context.membership().getWorkers();
            JobRequest request = JobRequests.createRequest(files, id, parameters, uploads);
            JobRecord record =
                    builder.setRequest(files.writePayload(id, request)).build();
            checkHolders(request, record.getRequest(), workers);
            Consumer<JobRecord> commit = needsFiles ? placeholder::replaceRecord : store::createRecord;
            commit = commit.andThen(_ -> checkHolders(request, record.getRequest(), workers));
            if (start) {
                supervisor.createAndStartJob(record, commit);
            } else {
                commit.accept(record);
            }
            return views.createStatus(record);
        } catch (RuntimeException failure) {
            if (needsFiles) {
                Thread.startVirtualThread(placeholder::deleteRecord);
            }
            throw failure;
        }
    }

    /** Makes a drain wait for the files of a request. */
    private Subscription registerWrite() {
        return files.getPendingWrites().registerWrite(context.catalog().getDrainingWorkerIds());
    }

    /**
     * Fails if an upload of {@code request} or the file of {@code payload} is only on draining workers, which may be destroyed
     * already: a drain does not wait for the writes of a coordinator that has left the membership. Call this before the commit, and
     * again after it; a later drain finds the record.
     *
     * @param workers the workers before the write; one that has stopped since may have been drained, emptied and undrained
     */
    private void checkHolders(JobRequest request, Payload payload, List<NodeInfo> workers) {
        List<FileReferenceMessage> references = new ArrayList<>(request.getUploadsList());
        if (payload.hasFile()) {
            references.add(payload.getFile());
        }
        if (references.isEmpty()) {
            return;
        }
        List<String> drainingIds = new CatalogStore(context.metadataStore())
                .readCatalog()
                .catalog()
                .getDrainingWorkerIdsList();
        for (FileReferenceMessage file : references) {
            if (file.getHolderIdsList().stream().allMatch(id -> drainingIds.contains(id) || hasStopped(id, workers))) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "the holders of file " + file.getName() + ", " + file.getHolderIdsList()
                                + ", were drained or stopped during the request; send it again");
            }
        }
    }

    private boolean hasStopped(String workerId, List<NodeInfo> formerWorkers) {
        return NodeRegistration.readNode(context.metadataStore(), workerId)
                .filter(current -> formerWorkers.stream()
                        .noneMatch(former ->
                                former.id().equals(workerId) && former.incarnation() != current.incarnation()))
                .isEmpty();
    }

    private void enqueueJob(JobRecord.Builder record, Map<String, String> parameters) {
        ActiveJobLimit.checkSubmission(
                supervisor.getRunningCount(),
                () -> supervisor.countJobs(record.getUser()),
                TableChanges.dropsTable(parameters.getOrDefault("QUERY", "")));
        record.setPhase(JobRecord.Phase.QUEUED)
                .setOwner(context.getLocalOwnerName())
                .setEpoch(1);
        // The job may run long after its submission has failed with an unknown outcome, when the name has been reused.
        TableChanges.findChange(parameters.getOrDefault("QUERY", ""))
                .filter(change -> change.kind() != TableChange.Kind.CREATE)
                .ifPresent(change -> record.setDroppedJobId(TableDirectory.getDroppedJobId(
                        context.tables().listCurrentEntries(record.getUser()), change.tableName())));
    }

    @Override
    public JobStatus getJob(String jobId) {
        return views.createStatus(store.getCurrentRecord(jobId));
    }

    @Override
    public JobStatus getRecentJob(String jobId) {
        return views.createStatus(store.getRecentRecord(jobId));
    }

    @Override
    public Map<String, String> readParameters(String jobId) {
        return files.readRequest(store.getRecentRecord(jobId)).getParametersMap();
    }

    @Override
    public long getParameterBytes(String jobId) {
        Payload request = store.getRecentRecord(jobId).getRequest();
        return request.getFile().getSizeBytes() + request.getInline().size();
    }

    @Override
    public JobProgress getProgress(String jobId) {
        return progressReader.readProgress(store.getRecentRecord(jobId));
    }

    @Override
    public JobStatus waitForPhaseChange(String jobId, @Nullable JobPhase phase, Duration timeout) {
        try {
            return views.createStatus(phaseWaiter.waitForPhaseChange(jobId, phase, timeout));
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
    }

    @Override
    public List<JobStatus> listJobs(String user, int limit) {
        return lister.listJobs(user, limit).stream().map(views::createStatus).toList();
    }

    @Override
    public List<JobStatus> listActiveJobs(String user) {
        return lister.listActiveJobs(user).stream().map(views::createStatus).toList();
    }

    @Override
    public List<TableSchema> listPersonalTables(String user, UserRole role) {
        return context.tables().listPersonalTables(user, role, false);
    }

    @Override
    public void updateJob(String jobId, Map<String, String> parameters, List<AttachedTable> uploads) {
        store.updateCurrentRecord(jobId, record -> {
            checkPending(record, UPDATE_ACTION);
            if (JobFiles.needsRequestFiles(record.getRequest(), parameters, uploads)) {
                record.setMayHaveUnlistedFiles(true);
            }
        });
        try (Subscription _ = registerWrite()) {
            List<NodeInfo> workers = context.membership().getWorkers();
            mergeRequest(jobId, JobRequests.createRequest(files, jobId, parameters, uploads), workers);
        }
    }

    private void mergeRequest(String jobId, JobRequest update, List<NodeInfo> workers) {
        List<FileReferenceMessage> replacedFiles = new ArrayList<>();
        try {
            JobRecord updated = store.updateCurrentRecord(jobId, record -> {
                checkPending(record, UPDATE_ACTION);
                JobRequest earlier = files.readRequest(record.build());
                // An attempt with an unknown outcome may have been applied.
                if (!Collections.disjoint(
                        earlier.getUploadFileNamesMap().values(),
                        update.getUploadFileNamesMap().values())) {
                    return;
                }
                JobRequest merged = JobRequests.mergeRequests(earlier, update);
                checkUploadBytes(jobId, merged, update);
                replacedFiles.clear();
                replacedFiles.addAll(earlier.getUploadsList());
                replacedFiles.removeAll(merged.getUploadsList());
                Set<String> holderIds = new TreeSet<>(record.getFormerHolderIdsList());
                holderIds.addAll(record.getRequest().getFile().getHolderIdsList());
                replacedFiles.forEach(file -> holderIds.addAll(file.getHolderIdsList()));
                record.setRequest(files.writePayload(jobId, merged))
                        .clearFormerHolderIds()
                        .addAllFormerHolderIds(holderIds);
                checkHolders(update, record.getRequest(), workers);
            });
            checkHolders(update, updated.getRequest(), workers);
        } catch (SkyshardException e) {
            if (e.getCode() == ErrorCode.LIMIT_EXCEEDED || e.getCode() == ErrorCode.NOT_FOUND) {
                update.getUploadsList().forEach(files::deleteFile);
            }
            throw e;
        }
        Thread.startVirtualThread(() -> replacedFiles.forEach(files::deleteFile));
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

    @Override
    public void setDestructionTime(String jobId, Instant time) {
        long latestMillis = context.clock().getLatestMillis() + retention.toMillis();
        store.updateCurrentRecord(
                jobId,
                record -> record.setDestructionTime(
                        time.isAfter(Instant.ofEpochMilli(latestMillis))
                                ? latestMillis
                                : Math.max(1, time.getEpochSecond()) * 1000));
    }

    @Override
    public void setExecutionDuration(String jobId, Duration duration) {
        store.updateCurrentRecord(jobId, record -> {
            checkPending(record, "change the execution duration of");
            record.setExecutionDurationMillis((duration.compareTo(retention) > 0 ? retention : duration).toMillis());
        });
    }

    @Override
    public void startJob(String jobId, UserRole role) {
        JobRecord started = store.updateCurrentRecord(jobId, record -> {
            if (!JobStore.isActive(record.build())) {
                checkPending(record, "start");
                enqueueJob(
                        record.setRole(role.name()),
                        files.readRequest(record.build()).getParametersMap());
            }
        });
        if (started.getOwner().equals(context.getLocalOwnerName())) {
            supervisor.startJob(started);
        }
    }

    @Override
    public void failJob(String jobId, String message) {
        store.updateCurrentRecord(jobId, record -> {
            checkPending(record, "fail");
            record.setPhase(JobRecord.Phase.ERROR)
                    .setEndTime(context.clock().getMillis())
                    .setError(JobErrors.createFailure(new SkyshardException(ErrorCode.INVALID_INPUT, message)));
        });
    }

    @Override
    public void abortJob(String jobId) {
        Map<String, Long> counters = fetchCounters(jobId);
        store.updateCurrentRecord(jobId, record -> {
            if (record.getPhase() == JobRecord.Phase.COMPLETED || record.getPhase() == JobRecord.Phase.ERROR) {
                throw createPhaseConflict(record.build(), "abort");
            }
            record.setPhase(JobRecord.Phase.ABORTED)
                    .putAllCounters(counters)
                    .setEndTime(record.getEndTime() == 0 ? context.clock().getMillis() : record.getEndTime());
        });
    }

    /** Returns no counters if the job's owner is unreachable, which must not prevent an abort. */
    private Map<String, Long> fetchCounters(String jobId) {
        try {
            return getProgress(jobId).counters();
        } catch (SkyshardException _) {
            return Map.of();
        }
    }

    @Override
    public void deleteJob(String jobId) {
        JobRecord tombstone = store.updateCurrentRecord(jobId, sweeper::markDeleted);
        if (!tombstone.getDeleted()) {
            return;
        }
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
        JobRecord recent = store.getRecentRecord(jobId);
        JobRecord record = recent.getPhase() == JobRecord.Phase.COMPLETED ? recent : store.getCurrentRecord(jobId);
        if (record.getPhase() != JobRecord.Phase.COMPLETED) {
            throw createPhaseConflict(record, "read the result of");
        }
        if (TableDirectory.holdsTable(record)) {
            return PersonalTables.describeCreation(record);
        }
        JobResult result = files.readResult(record);
        return new StreamedResult(
                record.getRelease(),
                StoredTables.decodeColumns(result.getColumnsList()),
                record.getRowCount(),
                result.getOverflow(),
                (firstRow, rowCount) ->
                        ResultBlocks.openRows(new ResultLocations(store, files, jobId), result, firstRow, rowCount),
                () -> {});
    }

    @Override
    public Iterator<MeasuredRowGroup> measureRowGroups(
            String jobId, long firstRow, long rowCount, int segmentBytes, long sectionRowCount) {
        return new SectionRequests(
                        context.membership(),
                        context.channels(),
                        files.readResult(store.getCurrentRecord(jobId)),
                        segmentBytes)
                .measureRows(firstRow, rowCount, sectionRowCount);
    }

    @Override
    public void writeAttachment(String jobId, String name, byte[] data) {
        attachments.writeAttachment(jobId, name, data);
    }

    @Override
    public Optional<byte[]> readAttachment(String jobId, String name) {
        return attachments.readAttachment(jobId, name);
    }

    @Override
    public void setByteQuotas(
            Function<String, OptionalLong> limitsByUser, Function<String, OptionalLong> tableLimitsByUser) {
        context.tables().getDirectory().setByteLimits(tableLimitsByUser);
        context.byteQuotas().setLimits(limitsByUser);
    }

    @Override
    public void setPolicy(JobPolicy newPolicy) {
        policy = newPolicy;
    }

    @Override
    public void setOutcomeListener(Consumer<JobOutcome> listener) {
        store.addEndListener(record -> listener.accept(JobViews.createOutcome(record)));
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

    @Override
    public void close() {
        scrubbing.close();
        scrubber.close();
        sweeping.close();
        watches.forEach(Subscription::close);
        supervisor.close();
    }
}
