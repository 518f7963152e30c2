package org.skyshard.coordinator.job;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.file.WholeFileAccess;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.coordinator.api.JobPolicy;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobLister;
import org.skyshard.coordinator.job.store.JobStateReporter;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.JobViews;
import org.skyshard.coordinator.job.store.PhaseWaiter;
import org.skyshard.coordinator.job.store.PreviewRetention;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.job.store.UsageLedger;
import org.skyshard.coordinator.job.table.AbandonedCatalogs;
import org.skyshard.coordinator.job.table.PersonalTables;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.query.PartialLeases;
import org.skyshard.coordinator.query.QueryMemoryBudget;
import org.skyshard.coordinator.query.QueryPreparer;
import org.skyshard.coordinator.query.QueryRunner;
import org.skyshard.coordinator.release.PersonalCatalogs;
import org.skyshard.exchange.memory.CoordinatorMemory;
import org.skyshard.exchange.partial.PartialFetcher;

/** Assembles the job components of a coordinator, and starts and stops their background tasks. */
public final class JobSystem implements AutoCloseable {
    private static final Duration USAGE_MERGE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CATALOG_SWEEP_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MINIMUM_SCRUB_INTERVAL = Duration.ofMillis(100);

    private final NodeInfo localNode;
    private final Counters counters;
    private final Membership membership;
    private final RpcServer server;
    private final MetadataStore metadataStore;
    private final JobStore store;
    private final JobSupervisor supervisor;
    private final JobSweeper sweeper;
    private final BackgroundTask sweeping;
    private final ResultScrubber scrubber;
    private final BackgroundTask scrubbing;
    private final PhaseWaiter phaseWaiter;
    private final BackgroundTask usageMerging;
    private final BackgroundTask catalogSweeping;
    private final SynchronousJobs synchronousJobs;
    private final JobService service;
    private volatile JobPolicy policy = JobPolicy.UNRESTRICTED;
    private List<Subscription> watches = List.of();

    public JobSystem(
            NodeConfiguration configuration,
            CoordinatorMemory memory,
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
        JobFiles files = new JobFiles(
                replicatedFiles, requestFiles, Math.max(2, settings.getValue(NodeSettings.JOB_REPLICATION)));
        JobLister lister = new JobLister(metadataStore, store);
        this.localNode = localNode;
        this.counters = counters;
        this.membership = membership;
        this.server = server;
        this.metadataStore = metadataStore;
        UsageLedger usageLedger = new UsageLedger(metadataStore, store);
        this.usageMerging = new BackgroundTask("usage merge", USAGE_MERGE_INTERVAL, usageLedger::mergeChanges);
        ByteQuotas byteQuotas = new ByteQuotas(usageLedger);
        PersonalCatalogs catalogs =
                new PersonalCatalogs(configuration, membership, channels, metadataStore, replicatedFiles, catalog);
        PersonalTables tables = new PersonalTables(
                memory, membership, metadataStore, store, files, catalog, catalogs, this::runStatement);
        AbandonedCatalogs abandonedCatalogs = new AbandonedCatalogs(metadataStore, store, catalog, catalogs, clock);
        this.catalogSweeping =
                new BackgroundTask("personal catalog sweep", CATALOG_SWEEP_INTERVAL, abandonedCatalogs::dropCatalogs);
        JobStorage storage = new JobStorage(
                membership,
                metadataStore,
                catalog,
                store,
                files,
                clock,
                new PreviewRetention(clock, settings.getValue(NodeSettings.JOB_PREVIEW_RETENTION)));
        ExecutionServices execution = new ExecutionServices(
                localNode,
                preparer,
                runner,
                leases,
                new Semaphore(Checkpointer.CONCURRENT_WRITE_COUNT, true),
                new QueryMemoryBudget(memory.jobScans),
                new QueryMemoryBudget(memory.jobPlanning),
                () -> policy);
        OutputServices outputServices =
                new OutputServices(channels, fetcher, new PartPacker(memory.resultPacking), byteQuotas, tables);
        preparer.setUserTables(tables);
        JobRetention retention = new JobRetention(clock, settings.getValue(NodeSettings.JOB_RETENTION));
        this.supervisor = new JobSupervisor(storage, execution, outputServices, counters);
        this.phaseWaiter = new PhaseWaiter(store);
        ProgressReader progressReader = new ProgressReader(membership, channels, clock, supervisor);
        Duration sweepInterval = settings.getValue(NodeSettings.JOB_SWEEP_INTERVAL);
        Duration verificationInterval = settings.getValue(NodeSettings.JOB_VERIFICATION_INTERVAL);
        this.sweeper = new JobSweeper(storage, retention, localNode, server, runner);
        this.scrubber = new ResultScrubber(
                storage,
                counters,
                sweeper::listJobsOfHolder,
                holderId -> ResultScrubber.computePeriodRate(
                        sweeper.estimateHolderBytes(holderId), settings.getValue(NodeSettings.SCRUB_PERIOD)),
                Math.max(1, settings.getValue(NodeSettings.JOB_SCRUB_BYTES_PER_SECOND)));
        this.scrubbing = new BackgroundTask(
                "result scrub", Comparators.max(verificationInterval, MINIMUM_SCRUB_INTERVAL), scrubber::startPasses);
        this.sweeping = new BackgroundTask("job sweep", sweepInterval, sweeper::sweepJobs);
        RequestFileGuard fileGuard = new RequestFileGuard(files, catalog, metadataStore);
        JobSubmitter submitter = new JobSubmitter(
                store, files, membership, clock, retention, fileGuard, supervisor, sweeper, tables, () -> policy);
        JobUpdater updater = new JobUpdater(
                store,
                files,
                membership,
                clock,
                retention,
                fileGuard,
                supervisor,
                sweeper,
                submitter,
                progressReader,
                memory.getUploadByteLimit());
        this.synchronousJobs = new SynchronousJobs(submitter, updater, phaseWaiter);
        this.service = new JobManager(
                store,
                files,
                new JobViews(files),
                lister,
                usageLedger,
                phaseWaiter,
                progressReader,
                submitter,
                updater,
                new ResultReader(store, files, membership, channels),
                new PreviewReader(storage, execution, fetcher),
                new JobAttachments(store, files),
                tables,
                byteQuotas,
                newPolicy -> policy = newPolicy);
    }

    public JobService getService() {
        return service;
    }

    private QueryResult runStatement(QueryRequest request) {
        return synchronousJobs.runJob(request);
    }

    public void start() {
        server.addService(supervisor);
        server.addService(new JobFileClassifier(sweeper.getStorage()));
        server.addService(
                new JobStateReporter(metadataStore, store, sweeper.getStorage().previews()));
        counters.registerGauge("active_jobs", supervisor::getRunningCount);
        supervisor.start();
        server.addService(new DrainReporter(localNode, sweeper, sweeping::requestRun));
        watches = List.of(
                sweeper.watchJobs(),
                watchCoordinators(),
                metadataStore.watchSubtree(JobIds.ROOT, phaseWaiter::handleChange));
        sweeping.startWithRun();
        scrubbing.start();
        usageMerging.start();
        catalogSweeping.start();
    }

    /** A coordinator that leaves may have tracked jobs with missing replicas, which a sweep of the new shares finds. */
    private Subscription watchCoordinators() {
        AtomicReference<List<NodeInfo>> known = new AtomicReference<>(membership.getCoordinators());
        return membership.addListener(() -> {
            List<NodeInfo> coordinators = membership.getCoordinators();
            if (!coordinators.equals(known.getAndSet(coordinators))) {
                sweeping.requestRun();
            }
        });
    }

    @Override
    public void close() {
        usageMerging.close();
        catalogSweeping.close();
        scrubbing.close();
        scrubber.close();
        sweeping.close();
        watches.forEach(Subscription::close);
        supervisor.close();
    }
}
