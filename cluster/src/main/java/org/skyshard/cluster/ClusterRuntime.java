package org.skyshard.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.file.RemoteFiles;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.registry.ClusterVersion;
import org.skyshard.cluster.registry.NodeRegistration;
import org.skyshard.cluster.registry.OnDemandMembership;
import org.skyshard.cluster.registry.PlannedShutdowns;
import org.skyshard.cluster.registry.WatchedMembership;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.release.LeasedReleaseCatalog;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.replica.ReconcilerSupervisor;
import org.skyshard.cluster.replica.StoredDamage;
import org.skyshard.cluster.replica.WorkerReleases;
import org.skyshard.cluster.rpc.CounterService;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.SettingType;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.cluster.transfer.DamageForwarder;
import org.skyshard.cluster.transfer.FileFetcher;
import org.skyshard.cluster.transfer.FileService;
import org.skyshard.cluster.transfer.GrpcRemoteFiles;
import org.skyshard.cluster.transfer.JobFileCollector;
import org.skyshard.cluster.transfer.WorkerReplicatedFiles;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoScheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and closes the cluster services of one coordinator or worker. Several can run in one process. Only the classes
 * that assemble a node use it: they pass each component the services that it needs.
 *
 * <p>The life cycle is: the runtime connects to the metadata store; the node's components are constructed and started,
 * and add their RPC services; {@link #registerNode} is called; the components are closed; the runtime is closed.
 */
public class ClusterRuntime implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterRuntime.class);

    /** Bounds the repair before registration. A file that is still missing afterwards is read from another replica. */
    private static final Duration INITIAL_REPAIR_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration DELETION_INTERVAL = Duration.ofSeconds(10);

    private final NodeConfiguration configuration;
    private final Counters counters = new Counters();
    private final Deque<Subscription> resources = new ConcurrentLinkedDeque<>();
    private final RpcServer server;
    private final NodeDisks disks;
    private final ZooKeeperStore metadata;
    private final ReleaseServices services;
    private volatile @Nullable LeasedReleaseCatalog releaseCatalog;
    private volatile @Nullable ReconcilerSupervisor reconciler;
    private volatile @Nullable NodeRegistration registration;

    /** Opens the data directory, starts the RPC server, and waits without a timeout for a metadata quorum. */
    public ClusterRuntime(NodeConfiguration configuration) {
        this.configuration = configuration;
        try {
            Settings settings = configuration.settings();
            NodeCredentials credentials = NodeCredentials.loadCredentials(configuration.credentialsDirectory());
            NodeCredentials.checkBindHost(configuration.bindHost(), credentials);
            disks = new NodeDisks(configuration);
            resources.push(disks);
            disks.getDirectories().stream()
                    .filter(DataDirectory::isHealthy)
                    .forEach(directory -> directory.reserveSpace(
                            settings.getValue(NodeSettings.DISK_REPAIR_RESERVE_PERCENT) / 100,
                            settings.getValue(NodeSettings.DISK_JOB_RESERVE_PERCENT) / 100));
            LocalFileStore files =
                    new LocalFileStore(disks.getDirectories(), settings.getValue(NodeSettings.DISK_RESERVED_BYTES));
            metadata = new ZooKeeperStore(
                    configuration.metadataAddresses(),
                    settings.getValue(NodeSettings.METADATA_SESSION_TIMEOUT),
                    credentials);
            resources.push(metadata::close);
            var _ = retryUntilAvailable(() -> {
                ClusterVersion.checkLocalNode(metadata, settings.getValue(NodeSettings.METADATA_SESSION_TIMEOUT));
                return metadata;
            });
            server = new RpcServer(configuration.id(), configuration.bindHost(), configuration.rpcPort(), credentials);
            resources.push(server::close);
            GrpcChannels channels = new GrpcChannels(credentials);
            resources.push(channels::close);
            Membership membership = retryUntilAvailable(this::createMembership);
            GrpcRemoteFiles remoteFiles = new GrpcRemoteFiles(channels, membership);
            services = new ReleaseServices(
                    describeNode(configuration, server.getPort()).withWeight(getWeight(configuration, files)),
                    settings,
                    counters,
                    metadata,
                    membership,
                    channels,
                    files,
                    remoteFiles,
                    new FileFetcher(files, remoteFiles),
                    new WorkerReplicatedFiles(
                            remoteFiles,
                            membership,
                            metadata,
                            this::isDraining,
                            this::listMaintenanceDomains,
                            configuration.id()));
            FileService fileService = new FileService(
                    files,
                    services.fetcher(),
                    settings.getValue(NodeSettings.REPAIR_DELETION_DELAY),
                    settings.getValue(NodeSettings.DISK_TIMEOUT),
                    this::hasFailedDisk,
                    this::recordReadFailure);
            server.addDiskBoundService(fileService);
            server.addService(new CounterService(counters, getLocalNode().incarnation()));
            registerGauges(files);
            // A worker starts to store replicas under its ID before it registers.
            retryUntilAvailable(this::awaitFreeId);
            disks.joinCluster(
                    retryUntilAvailable(() -> NodeRegistration.readClusterId(metadata)),
                    retryUntilAvailable(() -> new CatalogStore(metadata).hasLocalRelease(files)));
            if (configuration.role() == NodeRole.WORKER) {
                RenameDetector renames = new RenameDetector(metadata, configuration.dataDirectory());
                var _ = retryUntilAvailable(() -> {
                    renames.recordStart(configuration.id(), disks.findFormerWorkerId());
                    return renames;
                });
                var _ = retryUntilAvailable(() -> files.getUnmarkedDamage()
                        .loadNames(
                                new StoredDamage(metadata, configuration.id()),
                                name -> hasFailedDisk() || files.containsFile(name)));
                BackgroundTask deletions =
                        new BackgroundTask("pending-deletions", DELETION_INTERVAL, fileService::repeatDeletions);
                resources.push(deletions);
                deletions.startWithRun();
                resources.push(JobFileCollector.startCollector(
                        configuration.id(),
                        configuration.dataDirectory(),
                        files,
                        settings.getValue(NodeSettings.REPAIR_DELETION_DELAY),
                        membership,
                        channels));
            }

            startReleaseComponents();
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    /** Makes the node visible to the others. A worker first reconciles its files with the release catalog. */
    public void registerNode() {
        registerNode("");
    }

    /** Also publishes the node's {@link NodeInfo#downloadUrl}. */
    public void registerNode(String downloadUrl) {
        if (reconciler != null) {
            reconciler.awaitFirstPass(INITIAL_REPAIR_TIMEOUT);
        }
        NodeRegistration created = retryUntilAvailable(
                () -> new NodeRegistration(metadata, getLocalNode().withDownloadUrl(downloadUrl), awaitFreeId()));
        registration = created;
        disks.startWatchdogs(configuration.settings().getValue(NodeSettings.DISK_TIMEOUT), created::setSuspended);
        LOG.info("registered {} at {}", configuration.id(), getLocalNode().getAddress());
    }

    /** Removes the node from the membership before a planned shutdown, so that the others stop sending work and count no crash. */
    public void deregisterNode() {
        try {
            if (metadata.isConnected()) {
                new PlannedShutdowns(metadata).recordShutdown(getLocalNode());
            }
        } finally {
            closeRegistration();
        }
    }

    private void closeRegistration() {
        NodeRegistration registered = registration;
        registration = null;
        if (registered != null) {
            registered.close();
        }
    }

    public NodeConfiguration getConfiguration() {
        return configuration;
    }

    public NodeInfo getLocalNode() {
        return services.localNode();
    }

    public RpcServer getServer() {
        return server;
    }

    public Counters getCounters() {
        return counters;
    }

    public RpcChannels getChannels() {
        return services.channels();
    }

    public MetadataStore getMetadataStore() {
        return metadata;
    }

    public Membership getMembership() {
        return services.membership();
    }

    /** On a coordinator, the local file store holds only caches. */
    public FileStore getFileStore() {
        return services.files();
    }

    public RemoteFiles getRemoteFiles() {
        return services.remoteFiles();
    }

    public ReplicatedFiles getReplicatedFiles() {
        return services.replicatedFiles();
    }

    public ReleaseCatalog getReleaseCatalog() {
        return requireNonNull(releaseCatalog, "only a coordinator has a release catalog");
    }

    public WorkerReleases getWorkerReleases() {
        return requireNonNull(reconciler, "only a worker has replicas");
    }

    @Override
    public void close() {
        closeRegistration();
        for (Subscription resource = resources.poll(); resource != null; resource = resources.poll()) {
            resource.close();
        }
    }

    private static NodeInfo describeNode(NodeConfiguration configuration, int rpcPort) {

        String url = configuration.role() != NodeRole.COORDINATOR
                ? ""
                : configuration
                        .settings()
                        .findValue(NodeSettings.HTTP_URL)
                        .orElse("http://"
                                + HostAndPort.fromParts(configuration.advertisedHost(), configuration.httpPort()));
        return new NodeInfo(
                configuration.id(),
                configuration.role(),
                new SecureRandom().nextLong(),
                configuration.advertisedHost(),
                rpcPort,
                configuration.failureDomain(),
                configuration.coreCount(),
                configuration.memoryBytes(),
                url);
    }

    private static double getWeight(NodeConfiguration configuration, LocalFileStore files) {
        return configuration.role() != NodeRole.WORKER
                ? 0
                : configuration
                        .settings()
                        .findValue(NodeSettings.PLACEMENT_WEIGHT)
                        .orElseGet(() -> files.getCapacityBytes() / SettingType.BYTES_PER_WEIGHT);
    }

    private static <T> T retryUntilAvailable(Supplier<T> step) {
        while (true) {
            try {
                return step.get();
            } catch (SkyshardException failure) {
                if (failure.getCode() != ErrorCode.UNAVAILABLE) {
                    throw failure;
                }
                LOG.warn("waiting to start: {}", failure.getMessage());
                Concurrency.sleepFor(Duration.ofMillis(200));
            }
        }
    }

    /** Returns the location of the data directory once no other node is registered under this node's ID. */
    private String awaitFreeId() {
        DirectoryIdentity identity = disks.getIdentity();
        String location = identity.formatLocation(configuration.advertisedHost(), configuration.dataDirectory());
        Duration sessionTimeout = configuration.settings().getValue(NodeSettings.METADATA_SESSION_TIMEOUT);
        NodeRegistration.awaitFreeId(metadata, getLocalNode(), location, sessionTimeout, this::isRunning)
                .ifPresent(holder -> {
                    // Only a worker's ID names data.
                    if (holder.role() == NodeRole.WORKER && isRunning(holder)) {
                        identity.recordRefusal(configuration.dataDirectory());
                    }
                    throw new SkyshardException(
                            ErrorCode.CONFLICT,
                            "node ID " + holder.id() + " belongs to a running "
                                    + holder.role().getLowerCaseName() + " at " + holder.getAddress()
                                    + " with another data directory; give this node its own --id");
                });
        return location;
    }

    /** This process itself answers for a predecessor whose address reaches it, under any host name. */
    private boolean isRunning(NodeInfo node) {
        try {
            return CounterService.fetchIncarnation(services.channels(), node)
                    != getLocalNode().incarnation();
        } catch (SkyshardException _) {
            return false;
        }
    }

    private Membership createMembership() {
        metadata.awaitWriteBarrier();
        if (configuration.role() == NodeRole.WORKER) {
            return new OnDemandMembership(metadata);
        }
        WatchedMembership membership = new WatchedMembership(metadata);
        resources.push(membership::close);
        return membership;
    }

    private void startReleaseComponents() {
        if (configuration.role() == NodeRole.WORKER) {
            ReconcilerSupervisor created =
                    retryUntilAvailable(() -> new ReconcilerSupervisor(services, this::hasFailedDisk));
            resources.push(created::close);
            server.addDiskBoundService(created.createService());
            resources.push(services.replicatedFiles()
                    .addDamageListener(new DamageForwarder(services.membership(), services.channels())::reportDamage));
            reconciler = created;
        } else {
            LeasedReleaseCatalog created =
                    retryUntilAvailable(() -> new LeasedReleaseCatalog(services, metadata.createFlags()));
            resources.push(created::close);
            server.addService(created.getService());
            releaseCatalog = created;
            resources.push(new ClusterVersion(metadata, services.membership()));
        }
    }

    private void registerGauges(LocalFileStore files) {
        counters.registerGauge(
                "cpu_nanos",
                () -> ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getProcessCpuTime());
        counters.registerGauge(
                "heap_used_bytes",
                () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
        counters.registerGauge(
                "gc_millis",
                () -> ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum());
        counters.registerGauge(
                "platform_threads", () -> ManagementFactory.getThreadMXBean().getThreadCount());
        counters.registerGauge("processor_count", Runtime.getRuntime()::availableProcessors);
        counters.registerGauge("disk_available_bytes", files::getAvailableBytes);
        counters.registerGauge("disk_replica_available_bytes", files::getReplicaBytes);
        files.registerDiskGauges(counters::registerGauge);
        counters.registerGauge("disks_failed", disks::countFailedDirectories);
        IoScheduler.registerGauges(counters::registerGauge);
    }

    /** A disk that is absent or returns I/O errors counts before its next probe. */
    private void recordReadFailure(String fileName) {
        ReconcilerSupervisor current = reconciler;
        if (current != null) {
            current.recordDamage(fileName);
        }
    }

    private boolean hasFailedDisk() {
        return disks.countFailedDirectories() > 0
                || !disks.getDirectories().stream().allMatch(DataDirectory::isPresent);
    }

    private Set<String> listMaintenanceDomains() {
        return releaseCatalog == null ? Set.of() : releaseCatalog.listMaintenanceDomains();
    }

    private boolean isDraining(String workerId) {
        return releaseCatalog != null
                ? releaseCatalog.isDraining(workerId)
                : reconciler != null && reconciler.isDraining(workerId);
    }
}
