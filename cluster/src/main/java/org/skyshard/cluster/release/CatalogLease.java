package org.skyshard.cluster.release;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.skyshard.cluster.BackgroundTask;
import org.skyshard.cluster.Concurrency;
import org.skyshard.cluster.Subscription;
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
 */
final class CatalogLease implements AutoCloseable {
    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(8);

    private final MetadataStore metadata;
    private final CatalogStore store;
    private final String nodeId;
    private final Duration duration;
    private final Runnable changeListener;
    private final BackgroundTask renewal;
    private final Subscription watch;

    /** Guarded by this. */
    private final Multiset<String> pinnedHashes = HashMultiset.create();

    /** Written while holding this. */
    private volatile CatalogSnapshot snapshot;

    /** The start of the last successful renewal; written while holding this. */
    private volatile long renewedNanos;

    /** Used by the renewal thread only. A path is never reused, because its version would start again at 0. */
    private String leasePath;

    CatalogLease(MetadataStore metadata, String nodeId, Duration duration, Runnable changeListener) {
        this.metadata = metadata;
        this.nodeId = nodeId;
        this.duration = duration;
        this.changeListener = changeListener;
        store = new CatalogStore(metadata);
        snapshot = store.readCatalog();
        renewedNanos = System.nanoTime() - duration.toNanos();
        leasePath = createLeasePath(nodeId);
        renewal = new BackgroundTask("release-lease", duration.dividedBy(5), this::renewLease);
        watch = metadata.watchSubtree(CatalogStore.CATALOG_PATH, _ -> renewal.requestRun());
        renewal.start();
        renewal.requestRun();
    }

    CatalogSnapshot getSnapshot() {
        return snapshot;
    }

    /** Returns whether no publish or drop can have taken effect that the cached catalog does not include. */
    boolean isAuthoritative() {
        return System.nanoTime() - renewedNanos < duration.toNanos()
                && snapshot.catalog().getSwitchId() == 0;
    }

    /**
     * Waits for a renewal that starts after this call, after which the cache includes every earlier change. Concurrent
     * callers share one renewal. Returns false after a timeout.
     */
    synchronized boolean awaitRenewal() {
        long requestNanos = System.nanoTime();
        renewal.requestRun();
        try {
            while (renewedNanos - requestNanos < 0) {
                long remainingNanos = requestNanos + RENEWAL_TIMEOUT.toNanos() - System.nanoTime();
                if (remainingNanos <= 0) {
                    return false;
                }
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            }
            return true;
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        }
    }

    /** Selects and pins a release atomically with respect to the acknowledgment of a drop. */
    synchronized Optional<ReleaseRecord> addPin(Function<CatalogSnapshot, Optional<ReleaseRecord>> selector) {
        Optional<ReleaseRecord> release = selector.apply(snapshot);
        release.ifPresent(found -> pinnedHashes.add(found.getManifestHash()));
        return release;
    }

    synchronized void removePin(String manifestHash) {
        if (pinnedHashes.remove(manifestHash, 1) == 1 && listDroppingHashes().anyMatch(manifestHash::equals)) {
            renewal.requestRun();
        }
    }

    @Override
    public void close() {
        watch.close();
        renewal.close();
        synchronized (this) {
            renewedNanos = System.nanoTime() - duration.toNanos();
        }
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

    private Stream<String> listDroppingHashes() {
        return snapshot.listCompleteReleases().stream()
                .filter(release -> CatalogSnapshot.getState(release) == ReleaseState.DROPPING)
                .map(ReleaseRecord::getManifestHash);
    }

    private synchronized LeaseRecord createLeaseRecord() {
        return LeaseRecord.newBuilder()
                .setCatalogVersion(snapshot.version())
                .setDurationMillis(duration.toMillis())
                .addAllPinnedHashes(
                        listDroppingHashes().filter(pinnedHashes::contains).toList())
                .build();
    }

    private void renewLease() {
        boolean leaseExists = true;
        while (true) {
            long startNanos = System.nanoTime();
            LeaseRecord lease = createLeaseRecord();
            try {
                metadata.commit(
                        new MetadataOperation.Check(CatalogStore.CATALOG_PATH, lease.getCatalogVersion()),
                        leaseExists
                                ? new MetadataOperation.Update(
                                        leasePath, lease.toByteArray(), MetadataOperation.ANY_VERSION)
                                : new MetadataOperation.Create(leasePath, lease.toByteArray()));
                recordRenewal(startNanos);
                return;
            } catch (CommitConflictException conflict) {
                if (conflict.getOperationIndex() == 0) {
                    installSnapshot(store.readCatalog());
                    changeListener.run();
                } else {
                    leasePath = createLeasePath(nodeId);
                    leaseExists = false;
                }
            }
        }
    }

    private synchronized void installSnapshot(CatalogSnapshot latest) {
        snapshot = latest;
    }

    private synchronized void recordRenewal(long startNanos) {
        renewedNanos = startNanos;
        notifyAll();
    }
}
