package org.skyshard.cluster.release;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.BindableService;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.skyshard.cluster.BackgroundTask;
import org.skyshard.cluster.Subscription;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.ReleaseManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's {@link WorkerReleases}. One thread makes the local files match the catalog: it deletes dropped releases,
 * copies missing and damaged files from peers at a limited rate, and deletes replicas some time after they have moved.
 */
public final class ReplicaReconciler implements WorkerReleases, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaReconciler.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
    private static final Duration FULL_PASS_INTERVAL = Duration.ofSeconds(30);

    /** {@code surplusUnits} is used by the reconciliation thread only. */
    private record ReleaseReplicas(ReplicaInventory inventory, List<Integer> surplusUnits, long createdNanos) {}

    private final ReleaseServices services;
    private final CatalogStore store;
    private final CatalogFiles catalogFiles;
    private final RateLimiter repairRate;
    private final Duration deletionDelay;
    private final Map<String, ReleaseReplicas> replicasByHash = new ConcurrentHashMap<>();
    private final Set<String> damagedNames = ConcurrentHashMap.newKeySet();
    private final List<Consumer<String>> invalidationListeners = new CopyOnWriteArrayList<>();
    private final CountDownLatch firstPass = new CountDownLatch(1);
    private final BackgroundTask task =
            new BackgroundTask("replica-reconciler", RETRY_INTERVAL, this::reconcileIfNeeded);
    private final ReplicaScrubber scrubber;
    private final Subscription watch;
    private volatile CatalogSnapshot snapshot;

    /** Set by a catalog change or a damage report; a running pass then ends early and starts again. */
    private volatile boolean passRequested = true;

    private volatile int missingFileCount;
    private long nextPassNanos = System.nanoTime();

    public ReplicaReconciler(ReleaseServices services) {
        this.services = services;
        store = new CatalogStore(services.metadata());
        catalogFiles = new CatalogFiles(services);
        repairRate = RateLimiter.create((double) services.settings().getBytes("repair.bytes_per_second", 64 << 20));
        deletionDelay = services.settings().getDuration("repair.deletion_delay", Duration.ofMinutes(10));
        snapshot = store.readCatalog();
        services.counters().registerGauge("replica_files_missing", () -> missingFileCount);
        watch = services.metadata().watchSubtree(CatalogStore.CATALOG_PATH, _ -> requestPass());
        scrubber = new ReplicaScrubber(
                services,
                () -> replicasByHash.values().stream()
                        .flatMap(replicas -> replicas.inventory().listFiles().stream())
                        .toList(),
                this::recordDamage);
        task.start();
        task.requestRun();
    }

    /** Waits until the inventory was compared with the catalog and repaired. A longer repair continues afterwards. */
    public void awaitFirstPass(Duration timeout) {
        if (!Uninterruptibles.awaitUninterruptibly(firstPass, timeout)) {
            LOG.info("{} files are still being restored", missingFileCount);
        }
    }

    public BindableService createService() {
        return new ReplicaService(
                services,
                catalogFiles,
                hash -> Optional.ofNullable(replicasByHash.get(hash)).map(ReleaseReplicas::inventory),
                this::invalidateFile);
    }

    public boolean isDraining(String workerId) {
        return snapshot.catalog().getDrainingWorkerIdsList().contains(workerId);
    }

    @Override
    public ReleaseManifest getManifest(String manifestHash) {
        ReleaseManifest cached = catalogFiles.findCachedManifest(manifestHash);
        if (cached != null) {
            return cached;
        }
        return catalogFiles.loadManifest(snapshot.findByHash(manifestHash)
                .or(() -> store.readLatestCatalog().findByHash(manifestHash))
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.UNAVAILABLE, "the release with manifest hash " + manifestHash + " was dropped")));
    }

    @Override
    public void reportDamagedFile(String manifestHash, String fileName) {
        recordDamage(fileName);
    }

    @Override
    public Subscription addInvalidationListener(Consumer<String> listener) {
        invalidationListeners.add(listener);
        return () -> invalidationListeners.remove(listener);
    }

    @Override
    public void close() {
        watch.close();
        scrubber.close();
        task.close();
    }

    private void recordDamage(String fileName) {
        if (damagedNames.add(fileName)) {
            requestPass();
        }
    }

    private void requestPass() {
        passRequested = true;
        task.requestRun();
    }

    private void invalidateFile(String name) {
        invalidationListeners.forEach(listener -> listener.accept(name));
    }

    private void reconcileIfNeeded() {
        if (!passRequested && System.nanoTime() - nextPassNanos < 0) {
            return;
        }
        passRequested = false;
        nextPassNanos = System.nanoTime();
        try {
            if (reconcileReleases()) {
                nextPassNanos = System.nanoTime() + FULL_PASS_INTERVAL.toNanos();
            }
        } finally {
            firstPass.countDown();
        }
    }

    /** Returns whether nothing remains to be done. */
    private boolean reconcileReleases() {
        CatalogSnapshot latest = store.readCatalog();
        snapshot = latest;
        replicasByHash.keySet().removeIf(hash -> latest.findByHash(hash).isEmpty());
        catalogFiles.evictUnreferenced(latest);
        store.deleteDroppedDirectories(latest, services.files()).forEach(this::invalidateFile);
        boolean complete = true;
        for (ReleaseRecord release : latest.listCompleteReleases()) {
            complete &= updateInventory(release);
        }
        complete &= restoreFiles();
        for (ReleaseReplicas replicas : replicasByHash.values()) {
            if (System.nanoTime() - replicas.createdNanos() >= deletionDelay.toNanos()) {
                replicas.surplusUnits()
                        .removeIf(unit ->
                                !passRequested && replicas.inventory().deleteSurplusUnit(unit, this::invalidateFile));
            } else if (deletionDelay.compareTo(FULL_PASS_INTERVAL) < 0) {
                complete &= replicas.surplusUnits().isEmpty();
            }
        }
        return complete;
    }

    private boolean updateInventory(ReleaseRecord release) {
        ReleaseReplicas known = replicasByHash.get(release.getManifestHash());
        if (known != null && known.inventory().matchesPlacements(release)) {
            return true;
        }
        // An outdated inventory could delete a unit that has been assigned here again.
        replicasByHash.remove(release.getManifestHash());
        try {
            ReplicaInventory inventory = new ReplicaInventory(services, catalogFiles, release);
            replicasByHash.put(
                    release.getManifestHash(),
                    new ReleaseReplicas(inventory, inventory.sweepDirectory(), System.nanoTime()));

            return true;
        } catch (SkyshardException failure) {
            LOG.warn("cannot load release {}: {}", release.getName(), failure.getMessage());
            return false;
        }
    }

    private boolean restoreFiles() {
        Map<FileInfo, ReplicaInventory> badFiles = findBadFiles();
        int previousCount = missingFileCount;
        int remainingCount = badFiles.size();
        missingFileCount = remainingCount;
        Map<String, Boolean> liveness = new HashMap<>();
        String lastFailure = null;
        for (Map.Entry<FileInfo, ReplicaInventory> entry : badFiles.entrySet()) {
            FileInfo file = entry.getKey();
            try {
                if (services.files().getAvailableBytes() < file.sizeBytes()) {
                    throw new SkyshardException(
                            ErrorCode.RESOURCE_EXHAUSTED, "the disk has no space for " + file.name());
                }
                entry.getValue()
                        .restoreFile(
                                file,
                                id -> liveness.computeIfAbsent(
                                        id,
                                        _ -> services.membership().findNode(id).isPresent()),
                                bytes -> repairRate.acquire(Math.max(1, bytes)));
                invalidateFile(file.name());
                damagedNames.remove(file.name());
                services.counters().getCounter("repaired_files").increment();
                services.counters().getCounter("repaired_bytes").add(file.sizeBytes());
                missingFileCount = --remainingCount;
                if (passRequested) {
                    break;
                }
            } catch (SkyshardException failure) {
                if (failure.getCode() == ErrorCode.CANCELLED) {
                    throw failure;
                }
                lastFailure = failure.getMessage();
            }
        }
        if (lastFailure != null && remainingCount != previousCount) {
            LOG.warn("{} files cannot be restored yet; last failure: {}", remainingCount, lastFailure);
        }
        return remainingCount == 0;
    }

    /** Returns the reported files that fail their checksum, followed by the files that are absent or truncated. */
    private Map<FileInfo, ReplicaInventory> findBadFiles() {
        List<ReplicaInventory> inventories =
                replicasByHash.values().stream().map(ReleaseReplicas::inventory).toList();
        Map<FileInfo, ReplicaInventory> badFiles = new LinkedHashMap<>();
        for (String name : List.copyOf(damagedNames)) {
            int previousSize = badFiles.size();
            inventories.forEach(inventory -> inventory
                    .findFile(name)
                    .filter(file -> !services.files().isIntact(file, _ -> {}))
                    .ifPresent(file -> badFiles.put(file, inventory)));
            if (badFiles.size() == previousSize) {
                damagedNames.remove(name);
                invalidateFile(name);
            }
        }
        for (ReplicaInventory inventory : inventories) {
            inventory.listFiles().stream()
                    .filter(file -> !services.files().hasExpectedSize(file))
                    .forEach(file -> badFiles.putIfAbsent(file, inventory));
        }
        return badFiles;
    }
}
