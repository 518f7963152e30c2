package org.skyshard.cluster.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.PauseDetector;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.proto.LeaseRecord;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.SkyshardException;

/**
 * A coordinator's cached catalog, the lease under which it may be used, and the pins of running queries. Thread-safe.
 *
 * <p>A renewal is one commit that checks the catalog version and records it, so after a catalog change every lease
 * either acknowledges the change or runs out. Validity is measured on the monotonic clock from before the commit.
 *
 * <p>The renewal thread shares no lock with queries. Under overload a virtual thread can wait for a carrier for longer
 * than the lease lasts, and so would any thread queued behind it.
 */
final class CatalogLease implements AutoCloseable {
    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(8);

    private final MetadataStore metadata;
    private final CatalogStore store;
    private final String nodeId;
    private final Duration duration;
    private final Runnable changeListener;
    private final Predicate<ReleaseRecord> isLoaded;
    private final BackgroundTask renewal;
    private final PauseDetector pauses;
    private final Subscription watch;
    private final Map<String, AtomicInteger> pinCountsByHash = new ConcurrentHashMap<>();

    /** Completed by the first successful renewal that starts after the future was read. */
    private final AtomicReference<CompletableFuture<Boolean>> nextRenewal =
            new AtomicReference<>(new CompletableFuture<>());

    /** The futures of the attempts since the last success. Older ones are evicted, as their callers have timed out. */
    private final Collection<CompletableFuture<Boolean>> pendingRenewals = EvictingQueue.create(1000);

    private volatile CatalogSnapshot snapshot;

    /** The start of the last successful renewal. */
    private volatile long renewedNanos;

    /** The start of the first attempt since then, if any. */
    private volatile @Nullable Long firstAttemptNanos;

    /** Used by the renewal thread only. A path is never reused, because its version would start again at 0. */
    private String leasePath;

    CatalogLease(
            MetadataStore metadata,
            String nodeId,
            Duration duration,
            Runnable changeListener,
            Predicate<ReleaseRecord> isLoaded,
            PauseDetector pauses) {
        this.pauses = pauses;
        this.isLoaded = isLoaded;
        this.metadata = metadata;
        this.nodeId = nodeId;
        this.duration = duration;
        this.changeListener = changeListener;
        store = new CatalogStore(metadata);
        snapshot = store.readCatalog();
        renewedNanos = System.nanoTime() - duration.toNanos();
        leasePath = createLeasePath(nodeId);
        renewal = new BackgroundTask("release-lease", duration.dividedBy(5), this::renewAndNotify);
        watch = metadata.watchSubtree(CatalogStore.CATALOG_PATH, _ -> renewal.requestRun());
        renewal.start();
        renewal.requestRun();
    }

    CatalogSnapshot getSnapshot() {
        return snapshot;
    }

    /** Returns whether no switch can have taken effect that a subsequent {@link #getSnapshot} lacks, even as pending. */
    boolean isValid() {
        return System.nanoTime() - renewedNanos < duration.toNanos();
    }

    /** Returns whether renewals have been attempted without success for at least {@code timeout}. */
    boolean isRenewalStalled(Duration timeout) {
        Long startNanos = firstAttemptNanos;
        return startNanos != null && System.nanoTime() - startNanos >= timeout.toNanos();
    }

    /** Returns whether renewals have failed for half of the duration while this process ran. A pause says nothing about the quorum. */
    boolean isRenewalFailing() {
        Duration timeout = duration.dividedBy(2);
        return isRenewalStalled(timeout) && pauses.hasRunFor(timeout);
    }

    /**
     * Waits for a renewal that starts after this call, after which the cache includes every earlier change. Concurrent
     * callers share one renewal. Returns false after a timeout.
     */
    boolean awaitRenewal() {
        CompletableFuture<Boolean> renewed = requireNonNull(nextRenewal.get());
        renewal.requestRun();
        try {
            return renewed.get(RENEWAL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException | ExecutionException _) {
            return false;
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        }
    }

    /**
     * Selects and pins a release. A renewal reads the counts after it has replaced the snapshot, and this method reads
     * the snapshot again after it has raised the count, so a drop is never acknowledged without the pin.
     */
    Optional<ReleaseRecord> addPin(Function<CatalogSnapshot, Optional<ReleaseRecord>> selector) {
        while (true) {
            CatalogSnapshot selectedFrom = snapshot;
            Optional<ReleaseRecord> release = selector.apply(selectedFrom);
            release.ifPresent(found -> getPinCount(found.getManifestHash()).incrementAndGet());
            if (snapshot == selectedFrom) {
                return release;
            }
            release.ifPresent(found -> removePin(found.getManifestHash()));
        }
    }

    void requestRenewal() {
        renewal.requestRun();
    }

    void removePin(String manifestHash) {
        if (getPinCount(manifestHash).decrementAndGet() == 0
                && listDroppingHashes().anyMatch(manifestHash::equals)) {
            renewal.requestRun();
        }
    }

    @Override
    public void close() {
        watch.close();
        renewal.close();
        renewedNanos = System.nanoTime() - duration.toNanos();
    }

    /** Deletes the closed lease, so that no publish waits for its expiry. */
    void deleteLease() {
        try {
            metadata.commit(new MetadataOperation.Delete(leasePath, MetadataOperation.ANY_VERSION));
        } catch (SkyshardException _) {
            // The lease expires instead.
        }
    }

    private static String createLeasePath(String nodeId) {
        return LeaseTable.LEASES_PATH + "/" + nodeId + "-" + UUID.randomUUID();
    }

    private AtomicInteger getPinCount(String manifestHash) {
        AtomicInteger count = pinCountsByHash.get(manifestHash);
        return count != null ? count : pinCountsByHash.computeIfAbsent(manifestHash, _ -> new AtomicInteger());
    }

    private Stream<String> listDroppingHashes() {
        return snapshot.listCompleteReleases().stream()
                .filter(release -> CatalogSnapshot.getState(release) == ReleaseState.DROPPING)
                .map(ReleaseRecord::getManifestHash);
    }

    private void renewAndNotify() {
        pendingRenewals.add(requireNonNull(nextRenewal.getAndSet(new CompletableFuture<>())));
        firstAttemptNanos = Objects.requireNonNullElseGet(firstAttemptNanos, System::nanoTime);
        renewLease();
        firstAttemptNanos = null;
        pendingRenewals.forEach(pending -> pending.complete(true));
        pendingRenewals.clear();
    }

    private void renewLease() {
        boolean leaseExists = true;
        while (true) {
            long startNanos = System.nanoTime();
            int version = snapshot.version();
            byte[] lease = LeaseRecord.newBuilder()
                    .setCatalogVersion(version)
                    .setDurationMillis(duration.toMillis())
                    .addAllUnloadedNames(snapshot.listCompleteReleases().stream()
                            .filter(isLoaded.negate())
                            .map(ReleaseRecord::getName)
                            .toList())
                    .addAllPinnedHashes(listDroppingHashes()
                            .filter(hash -> pinCountsByHash
                                            .getOrDefault(hash, new AtomicInteger())
                                            .get()
                                    > 0)
                            .toList())
                    .build()
                    .toByteArray();
            try {
                metadata.commit(
                        new MetadataOperation.Check(CatalogStore.CATALOG_PATH, version),
                        leaseExists
                                ? new MetadataOperation.Update(leasePath, lease, MetadataOperation.ANY_VERSION)
                                : new MetadataOperation.Create(leasePath, lease));
                // After a forced start of the store, a catalog with other contents can reach the same version.
                CatalogSnapshot stored = isValid() ? snapshot : store.readCatalog();
                if (stored.catalog().equals(snapshot.catalog())) {
                    renewedNanos = startNanos;
                    return;
                }
                leaseExists = true;
                snapshot = stored;
                changeListener.run();
            } catch (CommitConflictException conflict) {
                if (conflict.getOperationIndex() == 0) {
                    snapshot = store.readCatalog();
                    changeListener.run();
                } else {
                    leasePath = createLeasePath(nodeId);
                    leaseExists = false;
                }
            }
        }
    }
}
