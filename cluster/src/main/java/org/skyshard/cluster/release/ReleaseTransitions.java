package org.skyshard.cluster.release;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes, drops and deletes releases. Thread-safe.
 *
 * <p>A change of visibility has two phases. The first marks the catalog as switching and waits until every lease has
 * acknowledged that or expired; from then on coordinators confirm the catalog with a quorum before each use. The second
 * is one write that makes the change and removes the mark. With a single phase, one coordinator could answer from the
 * new release while another still defaulted to the old one.
 */
final class ReleaseTransitions {
    private static final Logger LOG = LoggerFactory.getLogger(ReleaseTransitions.class);
    private static final Duration SWITCH_TIMEOUT = Duration.ofSeconds(60);

    /** A mark that all leases have acknowledged for this long is removed. A command that is only slow then sets a new one. */
    private static final Duration ABANDONED_MARK_TIMEOUT = Duration.ofSeconds(3);

    private final CatalogStore store;
    private final LeaseTable leases;
    private long observedSwitchId;
    private long switchObservedNanos;

    ReleaseTransitions(MetadataStore metadata) {
        store = new CatalogStore(metadata);
        leases = new LeaseTable(metadata);
    }

    void publishRelease(String name) {
        switchCatalog(snapshot -> {
            ReleaseRecord release = snapshot.getByName(name);
            ReleaseState state = CatalogSnapshot.getState(release);
            if (state == ReleaseState.LOADING || state == ReleaseState.DROPPING) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT, "release " + name + " cannot be published, because it is " + state);
            }
            if (release.getExternal()) {
                return publishCatalog(snapshot, release);
            }
            return snapshot.catalog().getCurrentName().equals(name)
                    ? Optional.empty()
                    : Optional.of(snapshot.putRelease(changeState(release, ReleaseState.PUBLISHED))
                            .setCurrentName(name));
        });
        LOG.info("published release {}", name);
    }

    private static Optional<CatalogRecord.Builder> publishCatalog(CatalogSnapshot snapshot, ReleaseRecord catalog) {
        snapshot.findByHash(catalog.getParentHash())
                .filter(parent -> CatalogSnapshot.getState(parent) != ReleaseState.PUBLISHED)
                .ifPresent(parent -> {
                    throw new SkyshardException(
                            ErrorCode.CONFLICT,
                            "catalog " + catalog.getName() + " has value-added tables of release " + parent.getName()
                                    + ", which is " + parent.getState() + "; publish that release first");
                });
        return CatalogSnapshot.getState(catalog) == ReleaseState.PUBLISHED
                ? Optional.empty()
                : Optional.of(snapshot.putRelease(changeState(catalog, ReleaseState.PUBLISHED)));
    }

    boolean dropRelease(String name, Duration timeout) {
        String directory = store.readLatestCatalog().getByName(name).getDirectory();
        // Identified by its directory, because the name may be reused as soon as the release is deleted.
        Function<CatalogSnapshot, Optional<ReleaseRecord>> finder = snapshot -> snapshot.findByName(name)
                .filter(release -> release.getDirectory().equals(directory));
        store.updateCatalog(snapshot -> finder
                .apply(snapshot)
                .filter(release -> CatalogSnapshot.getState(release) == ReleaseState.LOADING
                        || CatalogSnapshot.getState(release) == ReleaseState.STAGED)
                .map(release -> snapshot.createUpdate(markDropping(snapshot, release)))
                .stream()
                .toList());
        switchCatalog(snapshot -> finder.apply(snapshot)
                .filter(release -> CatalogSnapshot.getState(release) != ReleaseState.DROPPING)
                .map(release -> markDropping(snapshot, release)));
        return Concurrency.waitUntil(
                () -> {
                    CatalogSnapshot snapshot = store.readCatalog();
                    boolean deleted = finder.apply(snapshot)
                            .map(release -> deleteIfUnpinned(snapshot, release))
                            .orElse(true);
                    if (!deleted) {
                        Concurrency.sleepFor(Duration.ofMillis(100));
                    }
                    return deleted;
                },
                timeout);
    }

    /** Expires leases, and completes or undoes what a crashed coordinator left. Called by one thread. */
    void runMaintenance(CatalogSnapshot snapshot) {
        var _ = leases.listValidLeases();
        for (ReleaseRecord release : snapshot.catalog().getReleasesList()) {
            if (CatalogSnapshot.getState(release) == ReleaseState.DROPPING) {
                deleteIfUnpinned(snapshot, release);
            }
        }
        long switchId = snapshot.catalog().getSwitchId();
        if (switchId != observedSwitchId || (switchId != 0 && !isAcknowledged(snapshot))) {
            observedSwitchId = switchId;
            switchObservedNanos = System.nanoTime();
        } else if (switchId != 0 && System.nanoTime() - switchObservedNanos > ABANDONED_MARK_TIMEOUT.toNanos()) {
            store.updateCatalog(latest -> latest.catalog().getSwitchId() == switchId
                    ? List.of(latest.createUpdate(clearMark(latest.catalog().toBuilder())))
                    : List.of());
        }
    }

    private static ReleaseRecord changeState(ReleaseRecord release, ReleaseState state) {
        return release.toBuilder().setState(state.name()).build();
    }

    private static CatalogRecord.Builder markDropping(CatalogSnapshot snapshot, ReleaseRecord release) {
        List<String> dependentNames = snapshot.listDependents(release).stream()
                .filter(dependent -> CatalogSnapshot.getState(dependent) != ReleaseState.DROPPING)
                .map(ReleaseRecord::getName)
                .toList();
        if (!dependentNames.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "release " + release.getName() + " is the parent of value-added tables; drop their catalogs first: "
                            + String.join(", ", dependentNames));
        }
        CatalogRecord.Builder catalog = snapshot.putRelease(changeState(release, ReleaseState.DROPPING));
        return catalog.getCurrentName().equals(release.getName()) ? catalog.clearCurrentName() : catalog;
    }

    /** Applies {@code change} in two phases; it returns nothing if the catalog already includes it. */
    private void switchCatalog(Function<CatalogSnapshot, Optional<CatalogRecord.Builder>> change) {
        CatalogSnapshot latest = store.readLatestCatalog();
        if (change.apply(latest)
                .filter(changed -> !keepsCurrent(latest, changed))
                .isPresent()) {
            // While the mark is set, lookups wait whenever the quorum does. An empty change outlasts silent leases
            // before that.
            awaitAcknowledgments(
                    store.updateCatalog(snapshot -> List.of(snapshot.createUpdate(snapshot.catalog().toBuilder()))));
        }
        AtomicBoolean applied = new AtomicBoolean();
        while (!applied.get()) {
            CatalogSnapshot marked = store.updateCatalog(snapshot -> {
                Optional<CatalogRecord.Builder> changed = change.apply(snapshot);
                applied.set(changed.isEmpty());
                return changed.isEmpty() || isMarkedFor(snapshot, changed.get())
                        ? List.of()
                        : List.of(snapshot.createUpdate(snapshot.catalog().toBuilder()
                                .setSwitchId(ThreadLocalRandom.current().nextLong() | 1)
                                .setSwitchKeepsCurrent(keepsCurrent(snapshot, changed.get()))));
            });
            long switchId = marked.catalog().getSwitchId();
            if (applied.get() || switchId == 0) {
                continue;
            }
            awaitAcknowledgments(marked);
            store.updateCatalog(snapshot -> {
                Optional<CatalogRecord.Builder> changed = change.apply(snapshot);
                CatalogRecord.Builder replacement = changed.orElseGet(snapshot.catalog()::toBuilder);
                boolean stillSwitching =
                        snapshot.catalog().getSwitchId() == switchId && isMarkedFor(snapshot, replacement);
                applied.set(changed.isEmpty() || stillSwitching);
                return stillSwitching ? List.of(snapshot.createUpdate(clearMark(replacement))) : List.of();
            });
        }
    }

    private static boolean keepsCurrent(CatalogSnapshot snapshot, CatalogRecord.Builder changed) {
        return changed.getCurrentName().equals(snapshot.catalog().getCurrentName());
    }

    /** Returns whether the catalog has a mark, perhaps of a concurrent command, that covers the change. */
    private static boolean isMarkedFor(CatalogSnapshot snapshot, CatalogRecord.Builder changed) {
        return snapshot.catalog().getSwitchId() != 0
                && (!snapshot.catalog().getSwitchKeepsCurrent() || keepsCurrent(snapshot, changed));
    }

    private static CatalogRecord.Builder clearMark(CatalogRecord.Builder catalog) {
        return catalog.clearSwitchId().clearSwitchKeepsCurrent();
    }

    private void awaitAcknowledgments(CatalogSnapshot snapshot) {
        if (!Concurrency.waitUntil(() -> isAcknowledged(snapshot), SWITCH_TIMEOUT)) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "a coordinator's lease was neither renewed nor expired after " + SWITCH_TIMEOUT.toSeconds() + " s");
        }
    }

    private boolean isAcknowledged(CatalogSnapshot snapshot) {
        return leases.listValidLeases().stream().allMatch(lease -> lease.getCatalogVersion() >= snapshot.version());
    }

    /**
     * Replaces a DROPPING release by a tombstone. Leases are checked before durable pins, because a job holds its
     * coordinator's pin until it has committed a durable one.
     */
    private boolean deleteIfUnpinned(CatalogSnapshot snapshot, ReleaseRecord release) {
        if (!snapshot.listDependents(release).isEmpty()) {
            return false;
        }
        String hash = release.getManifestHash();
        if (release.hasManifest()
                && leases.listValidLeases().stream()
                        .anyMatch(lease -> lease.getCatalogVersion() < snapshot.version()
                                || lease.getPinnedHashesList().contains(hash))) {
            return false;
        }
        try {
            store.updateCatalog(latest -> latest.findByName(release.getName())
                            .filter(found -> found.getDirectory().equals(release.getDirectory()))
                            .isEmpty()
                    ? List.of()
                    : List.of(
                            latest.createUpdate(latest.removeRelease(release.getName())),
                            new MetadataOperation.Delete(
                                    release.hasManifest()
                                            ? CatalogStore.getPinsPath(hash)
                                            : CatalogStore.getLoadPath(release.getDirectory()),
                                    MetadataOperation.ANY_VERSION),
                            new MetadataOperation.Create(
                                    CatalogStore.getTombstonePath(release.getDirectory()), new byte[0])));
            LOG.info("deleted release {}", release.getName());
            return true;
        } catch (CommitConflictException _) {
            return false;
        }
    }
}
