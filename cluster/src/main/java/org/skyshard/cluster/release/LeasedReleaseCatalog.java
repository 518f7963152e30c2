package org.skyshard.cluster.release;

import static java.util.Objects.requireNonNull;

import io.grpc.BindableService;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.PauseDetector;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.QuorumFlags;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaPolicy;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicationReport;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's {@link ReleaseCatalog}. Queries are served from a cache under a {@link CatalogLease}. */
public final class LeasedReleaseCatalog implements ReleaseCatalog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeasedReleaseCatalog.class);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

    private final ReleaseServices services;
    private final CatalogFiles catalogFiles;
    private final ReleaseStager stager;
    private final DroppedFileCollector collector;
    private final ReleaseTransitions transitions;
    private final ReplicationReporter reporter;
    private final ReplicationChanger changer;
    private final MaintenanceRoles roles;
    private final Subscription damageReports;
    private final CatalogLease lease;
    private final VisibleCatalog visibleCatalog;
    private final BackgroundTask loader =
            new BackgroundTask("release-loader", MAINTENANCE_INTERVAL, this::loadReleases);
    private final List<BackgroundTask> tasks;

    /** The newest loaded placement by manifest hash, so that no query waits for a changed placement to load. */
    private final Map<String, AtomicReference<Placement>> placements = new ConcurrentHashMap<>();

    /** When each release was first found to be current and not loaded. */
    private final Map<String, Long> waitStartNanosByHash = new ConcurrentHashMap<>();

    public LeasedReleaseCatalog(ReleaseServices services, QuorumFlags flags) {
        this.services = services;
        catalogFiles = new CatalogFiles(services);
        stager = new ReleaseStager(services, catalogFiles);
        UnknownManifests unknownManifests = new UnknownManifests(services, catalogFiles);
        collector = new DroppedFileCollector(
                services.metadata(),
                services.files(),
                catalogFiles::loadManifest,
                unknownManifests::fetchManifests,
                _ -> false,
                _ -> {});
        transitions = new ReleaseTransitions(services.metadata(), flags, unknownManifests);
        PauseDetector pauses = new PauseDetector(System::nanoTime);
        lease = new CatalogLease(
                services.metadata(),
                services.localNode().id(),
                services.settings().getValue(NodeSettings.RELEASE_LEASE),
                loader::requestRun,
                this::isLoaded,
                pauses);
        visibleCatalog = new VisibleCatalog(lease, flags);
        ReplicaMonitor monitor = new ReplicaMonitor(services);
        damageReports = services.replicatedFiles().addDamageListener(monitor::reportDamage);
        reporter = new ReplicationReporter(services, catalogFiles, monitor, lease::getSnapshot);
        changer = new ReplicationChanger(services, catalogFiles, monitor);
        roles = new MaintenanceRoles(services);
        ReplicationManager replication = new ReplicationManager(services, catalogFiles, monitor, reporter, roles);
        tasks = List.of(
                loader,
                new BackgroundTask("pause-detection", PauseDetector.TICK_INTERVAL, pauses::recordTick),
                new BackgroundTask("release-cleanup", MAINTENANCE_INTERVAL, this::deleteUnusedFiles),
                new BackgroundTask("maintenance-roles", MAINTENANCE_INTERVAL, roles::updateFlags),
                new BackgroundTask(
                        "release-maintenance",
                        MAINTENANCE_INTERVAL,
                        () -> transitions.runMaintenance(lease.getSnapshot())),
                new BackgroundTask(
                        "replication", MAINTENANCE_INTERVAL, () -> replication.runMaintenance(lease.getSnapshot())));
        tasks.forEach(BackgroundTask::start);
        loader.requestRun();
    }

    public BindableService getService() {
        return reporter;
    }

    public boolean isDraining(String workerId) {
        return lease.getSnapshot().catalog().getDrainingWorkerIdsList().contains(workerId);
    }

    public Set<String> listMaintenanceDomains() {
        return lease.getSnapshot().mapMaintenanceEnds().keySet();
    }

    @Override
    public PinnedRelease pinRelease(@Nullable String name) {
        if (name != null) {
            refreshIfConnected();
        } else if (!visibleCatalog.confirmCurrentRelease()) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "the current release is unknown without a metadata quorum; name the release, as in RELEASE.table");
        }
        return lease.addPin(snapshot -> findPublishedRelease(visibleCatalog.applySwitch(snapshot), name))
                .map(this::openPin)
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.NOT_FOUND,
                        name == null
                                ? "there is no current release; publish one with 'skyshard release publish'"
                                : "there is no published release named " + name));
    }

    @Override
    public PinnedRelease pinStagedRelease(String name) {
        refreshIfConnected();
        return lease.addPin(snapshot -> snapshot.findByName(name)
                        .filter(release ->
                                CatalogSnapshot.getState(release) == ReleaseState.STAGED && !release.hasOwner()))
                .map(this::openPin)
                .orElseGet(() -> pinRelease(name));
    }

    @Override
    public boolean isPinningBlocked(Duration timeout) {
        return (!visibleCatalog.isCurrentReleaseKnown() && lease.isRenewalStalled(timeout))
                || isCurrentReleaseStalled(timeout);
    }

    /** Returns whether the manifest or placement of the current release has been awaited for at least {@code timeout}. */
    private boolean isCurrentReleaseStalled(Duration timeout) {
        return findPublishedRelease(visibleCatalog.applySwitch(lease.getSnapshot()), null)
                .filter(release -> !isLoaded(release))
                .map(release -> waitStartNanosByHash.computeIfAbsent(release.getManifestHash(), _ -> System.nanoTime()))
                .filter(startNanos -> System.nanoTime() - startNanos >= timeout.toNanos())
                .isPresent();
    }

    @Override
    public PinnedRelease pinReleaseByHash(String manifestHash) {
        if (lease.getSnapshot().findByHash(manifestHash).isEmpty() && !lease.awaitRenewal()) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE, "release " + manifestHash + " is unknown without a metadata quorum");
        }
        return lease.addPin(snapshot -> snapshot.findByHash(manifestHash))
                .map(this::openPin)
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.NOT_FOUND, "the release with manifest hash " + manifestHash + " was dropped"));
    }

    @Override
    public List<MetadataOperation> createPinOperations(String manifestHash, String holderId) {
        String pinsPath = CatalogStore.getPinsPath(manifestHash);
        return List.of(
                new MetadataOperation.Check(pinsPath, MetadataOperation.ANY_VERSION),
                new MetadataOperation.Create(pinsPath + "/" + holderId, new byte[0]));
    }

    @Override
    public List<MetadataOperation> createUnpinOperations(String manifestHash, String holderId) {
        return List.of(new MetadataOperation.Delete(
                CatalogStore.getPinsPath(manifestHash) + "/" + holderId, MetadataOperation.ANY_VERSION));
    }

    @Override
    public boolean hasDurablePin(String manifestHash, String holderId) {
        return services.metadata()
                .getValue(CatalogStore.getPinsPath(manifestHash) + "/" + holderId)
                .isPresent();
    }

    @Override
    public List<ReleaseStatus> listReleases() {
        return listReleases(release -> !release.hasOwner());
    }

    @Override
    public Optional<ReleaseStatus> findRelease(String name) {
        return listReleases(release -> release.getName().equals(name)).stream().findFirst();
    }

    @Override
    public List<ReleaseRecord> listPersonalCatalogs() {
        return lease.getSnapshot().catalog().getReleasesList().stream()
                .filter(release -> release.hasOwner() && CatalogSnapshot.getState(release) != ReleaseState.DROPPING)
                .toList();
    }

    @Override
    public List<MetadataOperation> createDropOperations(String personalCatalogName) {
        return transitions.createDropOperations(personalCatalogName);
    }

    private List<ReleaseStatus> listReleases(Predicate<ReleaseRecord> filter) {
        refreshIfConnected();
        CatalogRecord catalog = visibleCatalog.applySwitch(lease.getSnapshot()).catalog();
        return catalog.getReleasesList().stream()
                .filter(filter)
                .map(release -> new ReleaseStatus(
                        release.getName(),
                        release.getManifestHash(),
                        CatalogSnapshot.getState(release),
                        release.getName().equals(catalog.getCurrentName()),
                        release.getReplicationFactor(),
                        release.getUnitCount(),
                        release.getTotalBytes(),
                        Instant.ofEpochMilli(release.getStagedAtMillis()),
                        release.getExternal(),
                        release.getBaseName(),
                        release.getBaseHash(),
                        CatalogSnapshot.getLineage(release),
                        release.getTotalBytes() - release.getInheritedBytes(),
                        release.getParentHash(),
                        release.getReadersList(),
                        release.getArchive().getUrl()))
                .sorted(Comparator.comparing(ReleaseStatus::name))
                .toList();
    }

    @Override
    public ReplicationReport getReplicationReport() {
        return reporter.getLastReport();
    }

    @Override
    public int countUnavailableUnits(String releaseName) {
        return reporter.countUnavailableUnits(releaseName);
    }

    @Override
    public List<NodeInfo> getPlacementWorkers() {
        return services.membership().getWorkers().stream()
                .filter(worker -> !isDraining(worker.id()))
                .toList();
    }

    @Override
    public Set<String> getDrainingWorkerIds() {
        return Set.copyOf(lease.getSnapshot().catalog().getDrainingWorkerIdsList());
    }

    @Override
    public Map<String, Long> measureStoredBytes() {
        return reporter.measureStoredBytes();
    }

    @Override
    public ReplicaPolicy createReplicaPolicy() {
        return new ReplicaPolicy(services.membership().getWorkers(), this::isDraining, services.metadata());
    }

    @Override
    public List<NodeInfo> listMaintainers() {
        return roles.listMaintainers();
    }

    @Override
    public LoadRecord beginLoad(String name, LoadRecord proposed) {
        LoadRecord load = stager.beginLoad(name, proposed);
        lease.awaitRenewal();
        return load;
    }

    @Override
    public Optional<LoadRecord> findLoad(String name) {
        return stager.findLoad(name);
    }

    @Override
    public void relocateLoad(String name, String directory, LoadRecord relocated) {
        stager.relocateLoad(name, directory, relocated);
        lease.awaitRenewal();
    }

    @Override
    public void stageRelease(
            ReleaseManifest manifest,
            Placement placement,
            Supplier<List<NodeInfo>> usableWorkers,
            ReleaseRecord properties) {
        stager.stageRelease(manifest, placement, usableWorkers, properties);
        lease.awaitRenewal();
    }

    @Override
    public Instant getLastInputChangeTime(ReleaseStatus release) {
        return new CatalogStore(services.metadata())
                .readLatestCatalog()
                .findByHash(release.manifestHash())
                .map(ReleaseRecord::getLastInputChangeMillis)
                .filter(millis -> millis != 0)
                .map(Instant::ofEpochMilli)
                .orElse(release.stagedAt());
    }

    @Override
    public boolean hasOutdatedLoader(String manifestHash) {
        return lease.getSnapshot()
                .findByHash(manifestHash)
                .filter(release -> release.getLoaderVersion() < LOADER_VERSION)
                .isPresent();
    }

    @Override
    public void publishRelease(String name) {
        transitions.publishRelease(name);
    }

    @Override
    public void setReplication(String name, int replicationFactor, Consumer<ReleaseRecord> archiveCheck) {
        changer.setReplication(name, replicationFactor, archiveCheck);
        lease.awaitRenewal();
    }

    @Override
    public void setReaders(String name, List<String> groups) {
        transitions.setReaders(name, groups);
    }

    @Override
    public boolean dropRelease(String name, DropCondition condition, Duration timeout) {
        boolean deleted = transitions.dropRelease(name, condition, timeout);
        lease.awaitRenewal();
        return deleted;
    }

    @Override
    public void abortLoad(String name, String directory, Duration timeout) {
        transitions.abortLoad(name, directory, timeout);
        lease.awaitRenewal();
    }

    @Override
    public List<String> verifyRelease(String name) {
        return stager.verifyRelease(name);
    }

    @Override
    public void close() {
        damageReports.close();
        tasks.forEach(BackgroundTask::close);
        lease.close();
        if (services.membership().isConnected()) {
            lease.deleteLease();
        }
    }

    private void refreshIfConnected() {
        visibleCatalog.refreshCatalog(services.membership().isConnected());
    }

    private static Optional<ReleaseRecord> findPublishedRelease(CatalogSnapshot snapshot, @Nullable String name) {
        return snapshot.findByName(name == null ? snapshot.catalog().getCurrentName() : name)
                .filter(release -> CatalogSnapshot.getState(release) == ReleaseState.PUBLISHED);
    }

    private PinnedRelease openPin(ReleaseRecord release) {
        try {
            return new Pin(
                    catalogFiles.useManifest(release.getManifestHash(), _ -> release), getPlacementCell(release));
        } catch (RuntimeException failure) {
            lease.removePin(release.getManifestHash());
            throw failure;
        }
    }

    private AtomicReference<Placement> getPlacementCell(ReleaseRecord release) {
        AtomicReference<Placement> cell = placements.get(release.getManifestHash());
        if (cell != null) {
            return cell;
        }
        // Loaded outside the map's lock, for which no waiting query could be interrupted.
        Placement placement = catalogFiles.loadPlacement(release.getPlacement());
        return placements.computeIfAbsent(release.getManifestHash(), _ -> new AtomicReference<>(placement));
    }

    /** The placement is loaded after the manifest. */
    private boolean isLoaded(ReleaseRecord release) {
        return placements.containsKey(release.getManifestHash());
    }

    private void loadReleases() {
        CatalogSnapshot snapshot = lease.getSnapshot();
        Set<String> supersededHashes = snapshot.listSupersededHashes();
        for (ReleaseRecord release : snapshot.listCompleteReleases()) {
            try {
                boolean wasLoaded = isLoaded(release);
                if (!wasLoaded || !supersededHashes.contains(release.getManifestHash())) {
                    catalogFiles.loadManifest(release);
                }
                getPlacementCell(release).set(catalogFiles.loadPlacement(release.getPlacement()));
                if (!wasLoaded) {
                    lease.requestRenewal();
                }
            } catch (SkyshardException failure) {
                LOG.warn("cannot load release {}: {}", release.getName(), failure.getMessage());
            }
        }
        // Evicts by the newest snapshot, because a query may have pinned a release that appeared meanwhile.
        placements
                .keySet()
                .removeIf(hash -> lease.getSnapshot().findByHash(hash).isEmpty());
        waitStartNanosByHash.keySet().removeAll(placements.keySet());
    }

    /** Has its own thread, so that a hung disk does not stop the loading of placements. */
    private void deleteUnusedFiles() {
        CatalogSnapshot snapshot = lease.getSnapshot();
        catalogFiles.evictUnreferenced(snapshot);
        if (services.membership().isConnected()) {
            var _ = collector.deleteDroppedFiles(snapshot);
        }
    }

    private final class Pin implements PinnedRelease {
        private final ReleaseManifest manifest;
        private final AtomicReference<Placement> placement;
        private final AtomicBoolean closed = new AtomicBoolean();

        Pin(ReleaseManifest manifest, AtomicReference<Placement> placement) {
            this.manifest = manifest;
            this.placement = placement;
        }

        @Override
        public ReleaseManifest getManifest() {
            return manifest;
        }

        @Override
        public Placement getPlacement() {
            return requireNonNull(placement.get());
        }

        @Override
        public boolean isArchived() {
            return lease.getSnapshot()
                    .findByHash(manifest.getHash())
                    .filter(ReleaseRecord::hasArchive)
                    .isPresent();
        }

        @Override
        public boolean isDeleted() {
            return lease.getSnapshot().findByHash(manifest.getHash()).isEmpty();
        }

        @Override
        public void close() {
            if (!closed.getAndSet(true)) {
                lease.removePin(manifest.getHash());
            }
        }
    }
}
