package org.skyshard.cluster.replica;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.file.DiskBalancer;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicaStatus;
import org.skyshard.cluster.proto.ReplicaStatusRequest;
import org.skyshard.cluster.proto.VerifyReplicasResponse;
import org.skyshard.cluster.release.CatalogFiles;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.release.DroppedFileCollector;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.release.UnknownManifests;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains a worker's replicas. One thread follows the catalog: it deletes dropped releases, keeps a {@link
 * ReplicaInventory} of each other release, and passes the missing and damaged replicas to the {@link CopyScheduler}.
 */
final class ReplicaReconciler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaReconciler.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
    private static final Duration FULL_PASS_INTERVAL = Duration.ofSeconds(30);
    private static final Duration BALANCING_INTERVAL = Duration.ofSeconds(10);

    private final ReleaseServices services;
    private final BooleanSupplier hasFailedDisk;

    /** The predecessor's suspect and damaged files that are in no inventory yet. Their sizes would make them count as verified. */
    private final Set<String> inheritedSuspectNames;

    private final CatalogStore store;
    private final CatalogFiles catalogFiles;
    private final ReplicaFiles sharedFiles;
    private final StagedFiles stagedFiles = new StagedFiles();
    private final DroppedFileCollector collector;
    private final Map<String, ReplicaInventory> inventoriesByHash = new ConcurrentHashMap<>();
    private final Consumer<String> invalidationListener;
    private final ReplicaService service;
    private final BackgroundTask task = new BackgroundTask("replica-reconciler", RETRY_INTERVAL, this::runPass);
    private final CopyScheduler copies;
    private final ReplicaScrubber scrubber;
    private final SurplusReplicaDeleter deleter;
    private final BackgroundTask diskBalancing;
    private final Subscription watch;
    private final AtomicLong catalogChangeCount = new AtomicLong();

    /** The value of {@link #catalogChangeCount} that all inventories reflect. Guarded by {@code this}. */
    private long loadedChangeCount = -1;

    /** The disks that did not hang at the last {@link #loadCatalogChanges}. Guarded by {@code this}. */
    private List<Path> responsiveDirectories = List.of();

    /** The disks whose files counted at the last full pass. Used by the task's thread only. */
    private List<DataDirectory> replicaDirectories;

    private volatile CatalogSnapshot snapshot;
    private volatile boolean firstPassFinished;
    private long nextFullPassNanos = System.nanoTime() + FULL_PASS_INTERVAL.toNanos();

    ReplicaReconciler(
            ReleaseServices services,
            BooleanSupplier hasFailedDisk,
            Set<String> suspectNames,
            Consumer<String> invalidationListener) {
        this.hasFailedDisk = hasFailedDisk;
        inheritedSuspectNames = Sets.newConcurrentHashSet(suspectNames);
        this.invalidationListener = invalidationListener;
        this.services = services;
        store = new CatalogStore(services.metadata());
        catalogFiles = new CatalogFiles(services);
        sharedFiles = new ReplicaFiles(services.files());
        replicaDirectories = services.files().listReplicaDirectories();
        collector = new DroppedFileCollector(
                services.metadata(),
                services.files(),
                catalogFiles::loadManifest,
                new UnknownManifests(services, catalogFiles)::fetchManifests,
                name -> findFile(ReplicaFile.removeMarkerSuffix(name)).isPresent(),
                this::invalidateFile);
        copies = new CopyScheduler(services, new ReplicaFetcher(services, this::invalidateFile));
        snapshot = store.readCatalog();
        services.counters().registerGauge("replica_files_missing", this::countMissingFiles);
        watch = services.metadata().watchSubtree(CatalogStore.CATALOG_PATH, _ -> {
            catalogChangeCount.incrementAndGet();
            task.requestRun();
        });
        scrubber = new ReplicaScrubber(
                services,
                () -> firstPassFinished ? Optional.of(listVerifiedFiles()) : Optional.empty(),
                this::recordDamage,
                this::scrubCatalogFiles);
        deleter = new SurplusReplicaDeleter(
                services,
                inventoriesByHash.values(),
                this::isLineageLoaded,
                copies,
                hasFailedDisk,
                () -> collector.findFilesOfUnknownManifests(
                        name -> findFile(name).isPresent()),
                this::invalidateFile);
        DiskBalancer balancer = new DiskBalancer(
                services.files(),
                services.settings().getValue(NodeSettings.REPAIR_DELETION_DELAY),
                this::invalidateFile);
        diskBalancing = new BackgroundTask("disk-balancer", BALANCING_INTERVAL, () -> {
            // Repair comes first.
            if (firstPassFinished && services.files().getDiskCount() > 1 && copies.isIdle()) {
                balancer.balanceDisks(streamAssignedFiles()
                        .filter(ReplicaFile::isVerified)
                        .map(ReplicaFile::getInfo)
                        .toList());
            }
        });
        diskBalancing.start();
        service = new ReplicaService(services, catalogFiles, this, stagedFiles);
        task.start();
        task.requestRun();
    }

    /** Waits until the inventory was compared with the catalog. */
    void awaitInventory(Duration timeout) {
        var _ = Concurrency.waitUntil(() -> firstPassFinished, timeout);
    }

    void awaitFirstPass(Duration timeout) {
        if (!Concurrency.waitUntil(() -> firstPassFinished && copies.isIdle(), timeout)) {
            LOG.info("{} files are still being restored", countMissingFiles());
        }
    }

    ReplicaService getService() {
        return service;
    }

    boolean isDraining(String workerId) {
        return snapshot.catalog().getDrainingWorkerIdsList().contains(workerId);
    }

    ReleaseManifest getManifest(String manifestHash) {
        return catalogFiles.useManifest(manifestHash, this::getRecord);
    }

    Placement getPlacement(String manifestHash) {
        return catalogFiles.loadPlacement(getRecord(manifestHash).getPlacement());
    }

    private ReleaseRecord getRecord(String manifestHash) {
        return snapshot.findByHash(manifestHash)
                .or(() -> store.readLatestCatalog().findByHash(manifestHash))
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.UNAVAILABLE, "the release with manifest hash " + manifestHash + " was dropped"));
    }

    @Override
    public void close() {
        watch.close();
        scrubber.close();
        deleter.close();
        diskBalancing.close();
        task.close();
        copies.close();
    }

    ReplicaStatus reportStatus(ReplicaStatusRequest request) {
        // Read before and after the check, during which a disk can fail or return.
        boolean hadFailedDisk = hasFailedDisk.getAsBoolean();
        if (request.getRefresh()) {
            services.files().probeDisks();
            loadCatalogChanges();
            checkFileSizes();
            task.requestRun();
        }
        if (request.hasCopyHints() && copies.updateHints(request.getCopyHints())) {
            task.requestRun();
        }
        ReplicaStatus.Builder status = ReplicaStatus.newBuilder()
                .setReadOnly(services.files().isReadOnly())
                .setHasFailedDisk(hadFailedDisk || hasFailedDisk.getAsBoolean() || hasSuspectSurplusReplica())
                .setLacksJobSpace(services.files().getAvailableBytes() == 0)
                .setHungFile(services.findHungFile().map(Path::toString).orElse(""));
        inventoriesByHash.values().forEach(inventory -> status.addReleases(inventory.describeReplicas()));
        long fingerprint = Hashing.farmHashFingerprint64()
                .hashBytes(status.build().toByteArray())
                .asLong();
        if (fingerprint == request.getKnownFingerprint()) {
            status.clearReleases();
        }
        return status.setFingerprint(fingerprint)
                .setAvailableBytes(status.getReadOnly() ? 0 : services.files().getReplicaBytes())
                .setHasPendingCopies(copies.hasPendingCopies())
                .setCopiedBytes(copies.getCopiedBytes())
                .build();
    }

    /** The files of a disk that has returned are listed only after their checksums are verified. */
    private boolean hasSuspectSurplusReplica() {
        return inventoriesByHash.values().stream()
                .flatMap(inventory -> inventory.getReplicas().stream())
                .anyMatch(replica -> !replica.isAssigned() && replica.hasFile(ReplicaFile.State.SUSPECT));
    }

    /** Versions may have different replication factors, so the files that one needs here are known only from its own inventory. */
    private boolean isLineageLoaded(String lineage) {
        return snapshot.listCompleteReleases().stream()
                .filter(release -> CatalogSnapshot.getLineage(release).equals(lineage))
                .allMatch(release -> findInventory(release.getManifestHash())
                        .filter(inventory -> inventory.hasPlacementsOf(release))
                        .isPresent());
    }

    Optional<ReplicaInventory> findInventory(String manifestHash) {
        return Optional.ofNullable(inventoriesByHash.get(manifestHash));
    }

    /** The file does not count as verified until it has been checksummed or replaced. */
    void recordDamage(String fileName) {
        if (findFile(fileName).map(ReplicaFile::markSuspect).orElse(false)) {
            task.requestRun();
        }
    }

    /** A load's attempt that was paused can store a file after its release was staged, and with other bytes. */
    void recordReplacement(String fileName) {
        stagedFiles.removeFile(fileName);
        recordDamage(fileName);
    }

    /** Returns the files that have failed a read or their checksum. It waits for no lock. */
    Set<String> listSuspectNames() {
        Set<String> names = new HashSet<>(inheritedSuspectNames);
        streamFiles()
                .filter(file -> !file.isVerified() && file.getState() != ReplicaFile.State.MISSING)
                .forEach(file -> names.add(file.getInfo().name()));
        return names;
    }

    void recordRepair(String fileName) {
        invalidateFile(fileName);
        findFile(fileName).ifPresent(ReplicaFile::markVerified);
    }

    private void scrubCatalogFiles() {
        List<ReleaseRecord> releases = snapshot.listCompleteReleases();
        releases.forEach(release -> logDamage(catalogFiles.verifyLocalCopies(release)));
        releases.stream()
                .flatMap(release -> Stream.of(release.getDirectory(), CatalogSnapshot.getLineage(release)))
                .distinct()
                .forEach(directory -> logDamage(catalogFiles.verifyStoredPlacements(directory)));
    }

    private static void logDamage(VerifyReplicasResponse response) {
        Iterables.concat(response.getRepairedList(), response.getUnrepairedList())
                .forEach(LOG::warn);
    }

    private Optional<ReplicaFile> findFile(String name) {
        return inventoriesByHash.values().stream()
                .flatMap(inventory -> inventory.findFile(name).stream())
                .findAny();
    }

    private Stream<ReplicaFile> streamFiles() {
        return inventoriesByHash.values().stream()
                .flatMap(inventory -> inventory.getReplicas().stream())
                .flatMap(replica -> replica.getFiles().stream())
                .distinct();
    }

    private List<FileInfo> listVerifiedFiles() {
        return streamFiles()
                .filter(ReplicaFile::isVerified)
                .map(ReplicaFile::getInfo)
                .toList();
    }

    private Stream<ReplicaFile> streamAssignedFiles() {
        return inventoriesByHash.values().stream()
                .flatMap(ReplicaInventory::streamAssignedFiles)
                .distinct();
    }

    private void checkFileSizes() {
        Set<ReplicaFile> checkedFiles = new HashSet<>();
        inventoriesByHash.values().forEach(inventory -> inventory.checkFileSizes(checkedFiles));
    }

    private long countMissingFiles() {
        return streamAssignedFiles().filter(file -> !file.isVerified()).count();
    }

    private void invalidateFile(String name) {
        invalidationListener.accept(name);
    }

    private void runPass() {
        List<DataDirectory> directories = services.files().listReplicaDirectories();
        if (System.nanoTime() - nextFullPassNanos >= 0 || !directories.equals(replicaDirectories)) {
            replicaDirectories = directories;
            nextFullPassNanos = System.nanoTime() + FULL_PASS_INTERVAL.toNanos();
            catalogChangeCount.incrementAndGet();
            checkFileSizes();
        }
        try {
            loadCatalogChanges();
        } finally {
            copies.scheduleCopies(inventoriesByHash.values());
            firstPassFinished = true;
        }
    }

    private synchronized void loadCatalogChanges() {
        List<Path> directories = services.files().listDataDirectories();
        if (!responsiveDirectories.containsAll(directories)) {
            inventoriesByHash.values().forEach(ReplicaInventory::requestSweep);
            catalogChangeCount.incrementAndGet();
        }
        responsiveDirectories = directories;
        long changeCount = catalogChangeCount.get();
        if (changeCount == loadedChangeCount) {
            return;
        }
        CatalogSnapshot latest = store.readCatalog();
        snapshot = latest;
        for (ReplicaInventory inventory : List.copyOf(inventoriesByHash.values())) {
            if (latest.findByHash(inventory.getManifestHash()).isEmpty()) {
                inventoriesByHash.remove(inventory.getManifestHash());
                // Cancels the running copies.
                inventory.getReplicas().forEach(replica -> replica.setAssigned(false));
                // The others may have left the deletion of a shared surplus file to this inventory.
                inventoriesByHash.values().stream()
                        .filter(other -> other.getLineage().equals(inventory.getLineage()))
                        .forEach(ReplicaInventory::requestSweep);
            }
        }
        if (!services.files().isReadOnly()) {
            catalogFiles.evictUnreferenced(latest);
        }
        boolean complete = true;
        for (ReleaseRecord release : latest.listCompleteReleases()) {
            complete &= updateInventory(release);
        }
        if (!services.files().isReadOnly()) {
            complete &= collector.deleteDroppedFiles(latest);
        }
        if (complete) {
            loadedChangeCount = changeCount;
        }
    }

    private void markInheritedSuspects(ReplicaInventory inventory) {
        for (String name : inheritedSuspectNames) {
            inventory.findFile(name).ifPresent(file -> {
                var _ = file.markSuspect();
                inheritedSuspectNames.remove(name);
            });
        }
    }

    private boolean updateInventory(ReleaseRecord release) {
        try {
            ReplicaInventory inventory = inventoriesByHash.get(release.getManifestHash());
            if (inventory == null) {
                inventory = new ReplicaInventory(services, catalogFiles, sharedFiles, release);
                inventory.sweepDirectory(stagedFiles);
                markInheritedSuspects(inventory);
                inventoriesByHash.put(release.getManifestHash(), inventory);
            }
            inventory.updatePlacements(release);
            inventory.sweepDirectoryIfRequested(stagedFiles);
            return true;
        } catch (SkyshardException failure) {
            LOG.warn("cannot load release {}: {}", release.getName(), failure.getMessage());
            return false;
        }
    }
}
