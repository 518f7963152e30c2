package org.skyshard.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.cluster.transfer.FileRelayClient;
import org.skyshard.cluster.transfer.FileRelayService;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.QueryService;
import org.skyshard.coordinator.api.RunningQueryService;
import org.skyshard.coordinator.assignment.ScanAssignment;
import org.skyshard.coordinator.forwarding.PeerService;
import org.skyshard.coordinator.forwarding.QueryRouter;
import org.skyshard.coordinator.job.JobSystem;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.coordinator.query.AttachedTables;
import org.skyshard.coordinator.query.ClusterQueries;
import org.skyshard.coordinator.query.PartialLeases;
import org.skyshard.coordinator.query.QueryPreparer;
import org.skyshard.coordinator.query.QueryRunner;
import org.skyshard.coordinator.query.SynchronousQueries;
import org.skyshard.coordinator.release.LoadStatusRouter;
import org.skyshard.coordinator.release.ReleaseService;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.CoordinatorMemory;
import org.skyshard.exchange.task.TaskExecutor;
import org.skyshard.exchange.task.TaskService;

/** Assembles a coordinator's services. */
public final class CoordinatorNode implements AutoCloseable {
    private final ClusterRuntime runtime;
    private final TaskExecutor localExecutor;
    private final AdmissionQueue admission;
    private final TaskService taskService;
    private final CoordinatorMemory memory;
    private final QueryPreparer preparer;

    private final ScanAssignment assignment;
    private final QueryRouter router;
    private final PeerService peerService;
    private final JobSystem jobs;
    private final ClusterQueries runningQueries;
    private final ReleaseService releases;
    private final LoadStatusRouter loadStatuses;
    private final List<BackgroundTask> periodicTasks;

    public CoordinatorNode(ClusterRuntime runtime) {
        this.runtime = runtime;
        this.memory = new CoordinatorMemory(
                runtime.getConfiguration().memoryBytes(),
                runtime.getConfiguration().settings());
        memory.tree.registerGauges(runtime.getCounters());
        NodeHealth health = new NodeHealth(
                runtime.getConfiguration(),
                runtime.getLocalNode(),
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels());
        runtime.getRemoteFiles()
                .setReachabilityFilter(
                        node -> health.findSurvivingNode(node.id()).isPresent());
        ClusterClock clock = new ClusterClock(
                runtime.getConfiguration(),
                runtime.getMembership(),
                health,
                () -> runtime.getReleaseCatalog().createReplicaPolicy().countMinimumDomains(2));
        PartialLeases leases = new PartialLeases(health);
        this.assignment = new ScanAssignment(runtime.getLocalNode(), runtime.getMembership(), runtime.getChannels());
        AttachedTables attachedTables = new AttachedTables();
        admission = createAdmissionQueue(runtime);
        this.localExecutor = new TaskExecutor(
                runtime.getConfiguration(),
                memory.tasks,
                runtime.getLocalNode(),
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels(),
                runtime.getFileStore(),
                runtime.getReplicatedFiles(),
                attachedTables,
                (_, _) -> {
                    throw new IllegalStateException("a coordinator holds no chunks");
                });
        this.taskService = new TaskService(localExecutor);
        this.preparer = new QueryPreparer(
                runtime.getConfiguration(),
                memory.planCache,
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getReleaseCatalog());
        QueryRunner runner = new QueryRunner(
                runtime.getConfiguration(),
                memory,
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels(),
                health,
                localExecutor,
                attachedTables,
                leases,
                admission,
                assignment);
        SynchronousQueries queries = new SynchronousQueries(
                runtime.getConfiguration(),
                memory,
                runtime.getLocalNode(),
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels(),
                preparer,
                runner,
                leases,
                localExecutor.getFetcher());
        this.router = new QueryRouter(
                runtime.getLocalNode(),
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels(),
                runtime.getReleaseCatalog(),
                health,
                queries,
                memory.sentQueries);
        this.jobs = new JobSystem(
                runtime.getConfiguration(),
                memory,
                runtime.getLocalNode(),
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels(),
                runtime.getServer(),
                runtime.getMetadataStore(),
                runtime.getReplicatedFiles(),
                new FileRelayClient(
                        runtime.getReplicatedFiles(),
                        runtime.getMembership(),
                        runtime.getChannels(),
                        router::findForwardingPeer,
                        router::probeRandomWorker),
                runtime.getReleaseCatalog(),
                clock,
                preparer,
                runner,
                leases,
                localExecutor.getFetcher());
        this.peerService = new PeerService(
                runtime.getReleaseCatalog(),
                health,
                router,
                queries,
                jobs.getService()::openResult,
                memory.receivedQueries);
        this.runningQueries = new ClusterQueries(runtime.getMembership(), runtime.getChannels(), runner.getRegistry());
        this.releases = new ReleaseService(
                runtime.getConfiguration(),
                runtime.getLocalNode(),
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels(),
                runtime.getMetadataStore(),
                runtime.getReplicatedFiles(),
                runtime.getReleaseCatalog());
        this.loadStatuses = new LoadStatusRouter(
                runtime.getLocalNode().id(), runtime.getMembership(), runtime.getChannels(), releases);
        this.periodicTasks = List.of(
                new BackgroundTask("clock synchronization", Duration.ofSeconds(3), clock::synchronize),
                new BackgroundTask(
                        "lease renewal",
                        localExecutor.getScopes().getLeaseDuration().dividedBy(8),
                        leases::renewAll),
                new BackgroundTask("lease release", Duration.ofSeconds(3), leases::sendDeferredReleases),
                new BackgroundTask("scan assignment", ScanAssignment.SYNCHRONIZATION_INTERVAL, assignment::synchronize),
                new BackgroundTask("admission", Duration.ofSeconds(1), admission::admitRequests));
    }

    /** Sets each user's share of the scan slots; see {@link AdmissionQueue#setUserWeights}. */
    public void setUserWeights(ToDoubleFunction<String> weights) {
        admission.setUserWeights(weights);
    }

    /** The live coordinators divide the cluster's slots equally, which needs no communication for each scan. */
    private static AdmissionQueue createAdmissionQueue(ClusterRuntime runtime) {
        Settings settings = runtime.getConfiguration().settings();
        int clusterSlotCount = settings.getValue(NodeSettings.ADMISSION_SCAN_SLOTS);
        AdmissionQueue admission = new AdmissionQueue(
                () -> Math.max(
                        1,
                        clusterSlotCount
                                / Math.max(
                                        1,
                                        runtime.getMembership()
                                                .getCoordinators()
                                                .size())),
                settings.findValue(NodeSettings.ADMISSION_USER_SCAN_SLOTS).orElse(Integer.MAX_VALUE));
        runtime.getCounters().registerGauge("running_scans", admission::getRunningCount);
        runtime.getCounters().registerGauge("queued_scans", admission::getWaitingCount);
        return admission;
    }

    public CoordinatorMemory getMemory() {
        return memory;
    }

    public void start() {
        runtime.getServer().addService(taskService);
        runtime.getServer().addService(peerService);
        runtime.getServer().addService(assignment);
        runtime.getServer()
                .addDiskBoundService(new FileRelayService(runtime.getFileStore(), runtime.getReplicatedFiles()));
        runtime.getServer().addService(runningQueries);
        runtime.getServer().addService(loadStatuses);
        runtime.getServer().addService(releases.getArchives());
        preparer.warmUp();
        router.start();
        periodicTasks.forEach(BackgroundTask::startWithRun);
        jobs.start();
    }

    public QueryService getQueryService() {
        return router;
    }

    public ReleaseService getReleaseService() {
        return releases;
    }

    public LoadStatusRouter getLoadStatusRouter() {
        return loadStatuses;
    }

    public RunningQueryService getRunningQueryService() {
        return runningQueries;
    }

    public JobService getJobService() {
        return jobs.getService();
    }

    /** Makes the workers keep this coordinator's scan tasks for the jobs' next owners, instead of cancelling them. */
    public void beginShutdown() {
        taskService.suppressEvents();
    }

    @Override
    public void close() {
        router.close();
        releases.close();
        jobs.close();
        periodicTasks.forEach(BackgroundTask::close);
        localExecutor.close();
    }
}
