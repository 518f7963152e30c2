package org.skyshard.cluster.release;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.QuorumFlags;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.proto.LeaseRecord;
import org.skyshard.cluster.proto.PendingSwitch;
import org.skyshard.cluster.proto.QuorumFlag;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes, drops and deletes releases. Thread-safe.
 *
 * <p>A change of visibility is first stored in the catalog as a pending switch, which is never revoked. Coordinators that
 * see it read its flag before each query. Once every lease has acknowledged the switch or expired, setting the flag makes
 * the change visible to all at the same moment, and a last write applies it to the catalog. With a single write, one
 * coordinator could answer from the new release while another still defaulted to the old one.
 */
final class ReleaseTransitions {
    private static final Logger LOG = LoggerFactory.getLogger(ReleaseTransitions.class);
    private static final Duration SWITCH_TIMEOUT = Duration.ofSeconds(60);

    private static final int RECENT_SWITCH_COUNT = 32;

    /** Longer than a paused worker, from which a coordinator may be fetching a manifest, stays registered. */
    private static final Duration MANIFEST_TIMEOUT = Duration.ofSeconds(15);

    private final CatalogStore store;
    private final LeaseTable leases;
    private final QuorumFlags flags;
    private final MetadataStore metadata;
    private final UnknownManifests unknownManifests;

    ReleaseTransitions(MetadataStore metadata, QuorumFlags flags, UnknownManifests unknownManifests) {
        this.metadata = metadata;
        this.unknownManifests = unknownManifests;
        this.flags = flags;
        store = new CatalogStore(metadata);
        leases = new LeaseTable(metadata);
    }

    /**
     * First waits for coordinators that are loading the manifest, since their queries would otherwise wait for it. A lease with an
     * older catalog version may not know the release yet. After {@link #MANIFEST_TIMEOUT} one coordinator with the manifest suffices, to
     * which the others forward their queries.
     */
    void publishRelease(String name) {
        int version = store.readCatalog().version();
        Predicate<LeaseRecord> hasManifest = lease -> lease.getCatalogVersion() >= version
                && !lease.getUnloadedNamesList().contains(name);
        if (!Concurrency.waitUntil(() -> leases.listValidLeases().stream().allMatch(hasManifest), MANIFEST_TIMEOUT)
                && !Concurrency.waitUntil(
                        () -> leases.listValidLeases().stream().anyMatch(hasManifest), SWITCH_TIMEOUT)) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "release " + name + " was not published, because no coordinator has loaded its manifest yet;"
                            + " check 'skyshard cluster health', and repeat the command");
        }
        switchCatalog(name, snapshot -> {
            ReleaseRecord release = snapshot.getByName(name);
            if (release.hasOwner()) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT, name + " stores a personal table, which only its owner can share");
            }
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

    void setReaders(String name, List<String> groups) {
        int version = store.updateCatalog(snapshot -> {
                    ReleaseRecord release = snapshot.getByName(name);
                    ReleaseState state = CatalogSnapshot.getState(release);
                    if (state == ReleaseState.LOADING || state == ReleaseState.DROPPING) {
                        throw new SkyshardException(
                                ErrorCode.CONFLICT,
                                "the readers of release " + name + " cannot be set, because it is " + state);
                    }
                    return release.getReadersList().equals(groups)
                            ? List.of()
                            : List.of(snapshot.createUpdate(snapshot.putRelease(release.toBuilder()
                                    .clearReaders()
                                    .addAllReaders(groups)
                                    .build())));
                })
                .version();
        if (!Concurrency.waitUntil(
                () -> leases.listValidLeases().stream().allMatch(lease -> lease.getCatalogVersion() >= version),
                SWITCH_TIMEOUT)) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "the readers of release " + name
                            + " are stored, but a coordinator has not applied them; repeat the command");
        }
        LOG.info("set the readers of release {} to {}", name, groups);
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

    boolean dropRelease(String name, DropCondition condition, Duration timeout) {
        ReleaseRecord named = store.readLatestCatalog().getByName(name);
        condition.checkIdentity(named);
        String directory = named.getDirectory();
        BiFunction<CatalogSnapshot, ReleaseRecord, CatalogRecord.Builder> marker = (snapshot, release) -> {
            condition.checkCurrentName(snapshot, release);
            return markDropping(snapshot, release);
        };
        // Identified by its directory, because the name may be reused as soon as the release is deleted.
        Function<CatalogSnapshot, Optional<ReleaseRecord>> finder = snapshot -> snapshot.findByName(name)
                .filter(release -> release.getDirectory().equals(directory));
        store.updateCatalog(snapshot -> finder
                .apply(snapshot)
                .filter(_ ->
                        !snapshot.catalog().getPendingSwitch().getReleaseName().equals(name))
                .filter(release -> CatalogSnapshot.getState(release) == ReleaseState.LOADING
                        || CatalogSnapshot.getState(release) == ReleaseState.STAGED)
                .map(release -> snapshot.createUpdate(marker.apply(snapshot, release)))
                .stream()
                .toList());
        switchCatalog(
                name,
                snapshot -> finder.apply(snapshot)
                        .filter(release -> CatalogSnapshot.getState(release) != ReleaseState.DROPPING)
                        .map(release -> marker.apply(snapshot, release)));
        return awaitDeletion(finder, timeout);
    }

    /** A personal catalog is never published, so it needs no switch. */
    List<MetadataOperation> createDropOperations(String personalCatalogName) {
        CatalogSnapshot snapshot = store.readCatalog();
        return snapshot
                .findByName(personalCatalogName)
                .filter(release -> release.hasOwner() && CatalogSnapshot.getState(release) != ReleaseState.DROPPING)
                .map(release -> snapshot.createUpdate(markDropping(snapshot, release)))
                .stream()
                .toList();
    }

    void abortLoad(String name, String directory, Duration timeout) {
        Function<CatalogSnapshot, Optional<ReleaseRecord>> finder = snapshot -> snapshot.findByName(name)
                .filter(release -> release.getDirectory().equals(directory) && !release.hasManifest());
        store.updateCatalog(snapshot -> finder
                .apply(snapshot)
                .filter(release -> CatalogSnapshot.getState(release) == ReleaseState.LOADING)
                .map(release -> snapshot.createUpdate(markDropping(snapshot, release)))
                .stream()
                .toList());
        var _ = awaitDeletion(finder, timeout);
    }

    private boolean awaitDeletion(Function<CatalogSnapshot, Optional<ReleaseRecord>> finder, Duration timeout) {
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

    /** Expires leases, and completes what a crashed coordinator left. Called by one thread. */
    void runMaintenance(CatalogSnapshot snapshot) {
        var _ = leases.listValidLeases();
        for (ReleaseRecord release : snapshot.catalog().getReleasesList()) {
            if (CatalogSnapshot.getState(release) == ReleaseState.DROPPING) {
                deleteIfUnpinned(snapshot, release);
            }
        }
        if (snapshot.catalog().hasPendingSwitch()) {
            var _ = tryCompleteSwitch(snapshot);
        }
    }

    private static ReleaseRecord changeState(ReleaseRecord release, ReleaseState state) {
        return release.toBuilder().setState(state.name()).build();
    }

    private static CatalogRecord.Builder markDropping(CatalogSnapshot snapshot, ReleaseRecord release) {
        List<String> dependentNames = snapshot.listDependents(release).stream()
                .filter(dependent -> CatalogSnapshot.getState(dependent) != ReleaseState.DROPPING)
                .map(dependent -> dependent.getName()
                        + (dependent.hasOwner()
                                ? " (a personal table of user "
                                        + dependent.getOwner().getUser() + ")"
                                : ""))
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

    /**
     * Applies {@code change}, which may alter only the state of release {@code name} and the current name. It returns nothing if
     * the catalog already includes it. The pending switch of a concurrent command is completed first.
     */
    private void switchCatalog(String name, Function<CatalogSnapshot, Optional<CatalogRecord.Builder>> change) {
        while (true) {
            QuorumFlag flag = flags.createFlag();
            AtomicReference<List<Long>> idsAtProposal = new AtomicReference<>();
            // A write of unknown outcome may have been completed already, so its flag is not used again.
            CatalogSnapshot marked =
                    store.updateCatalog(snapshot -> snapshot.catalog().hasPendingSwitch()
                                    || !idsAtProposal.compareAndSet(
                                            null, snapshot.catalog().getRecentSwitchIdsList())
                            ? List.of()
                            : change
                                    .apply(snapshot)
                                    .map(changed -> createSwitch(snapshot, name, changed.build(), flag))
                                    .stream()
                                    .toList());
            if (marked.catalog().hasPendingSwitch()) {
                completeSwitch(marked);
            }
            // Later commands may have undone the change, which must not be applied a second time.
            List<Long> recentIds = marked.catalog().getRecentSwitchIdsList();
            if (recentIds.contains(flag.getId())
                    || (!marked.catalog().hasPendingSwitch()
                            && change.apply(marked).isEmpty())) {
                return;
            }
            List<Long> formerIds = idsAtProposal.get();
            if (formerIds != null
                    && recentIds.size() == RECENT_SWITCH_COUNT
                    && Collections.disjoint(formerIds, recentIds)) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "the change of release " + name + " has an unknown outcome, and at least " + RECENT_SWITCH_COUNT
                                + " other changes have followed; see 'skyshard release list'");
            }
        }
    }

    private static MetadataOperation createSwitch(
            CatalogSnapshot snapshot, String name, CatalogRecord changed, QuorumFlag flag) {
        List<Long> ids = snapshot.catalog().getRecentSwitchIdsList();
        return snapshot.createUpdate(snapshot.catalog().toBuilder()
                .clearRecentSwitchIds()
                .addAllRecentSwitchIds(ids.subList(Math.max(0, ids.size() + 1 - RECENT_SWITCH_COUNT), ids.size()))
                .addRecentSwitchIds(flag.getId())
                .setPendingSwitch(PendingSwitch.newBuilder()
                        .setFlag(flag)
                        .setReleaseName(name)
                        .setState(new CatalogSnapshot(changed, snapshot.version())
                                .getByName(name)
                                .getState())
                        .setCurrentName(changed.getCurrentName())));
    }

    private void completeSwitch(CatalogSnapshot marked) {
        if (!Concurrency.waitUntil(() -> tryCompleteSwitch(marked), SWITCH_TIMEOUT)) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "the change of release "
                            + marked.catalog().getPendingSwitch().getReleaseName() + " is still pending after "
                            + SWITCH_TIMEOUT.toSeconds()
                            + " s; it takes effect once every coordinator's lease is renewed or expired and most metadata members answer");
        }
    }

    private boolean tryCompleteSwitch(CatalogSnapshot marked) {
        QuorumFlag flag = marked.catalog().getPendingSwitch().getFlag();
        if (leases.listValidLeases().stream().anyMatch(lease -> lease.getCatalogVersion() < marked.version())
                || !flags.setFlag(flag)) {
            return false;
        }
        store.updateCatalog(
                latest -> latest.catalog().getPendingSwitch().getFlag().equals(flag)
                        ? List.of(latest.createUpdate(latest.applyPendingSwitch()))
                        : List.of());
        return true;
    }

    /**
     * Replaces a DROPPING release by a tombstone. Leases are checked before durable pins, because a job holds its
     * coordinator's pin until it has committed a durable one.
     */
    private boolean deleteIfUnpinned(CatalogSnapshot snapshot, ReleaseRecord release) {
        if (!snapshot.listDependents(release).isEmpty() || snapshot.isBaseOfLoad(release)) {
            return false;
        }
        String hash = release.getManifestHash();
        if (release.hasManifest()
                && leases.listValidLeases().stream()
                        .anyMatch(lease -> lease.getCatalogVersion() < snapshot.version()
                                || lease.getPinnedHashesList().contains(hash))) {
            return false;
        }
        if (release.hasManifest()
                && !metadata.listChildren(CatalogStore.getPinsPath(hash)).isEmpty()) {
            return false;
        }
        unknownManifests.recordManifests(CatalogSnapshot.getLineage(release));
        try {
            CatalogSnapshot updated = store.updateCatalog(latest -> latest.findByName(release.getName())
                            .filter(found ->
                                    found.getDirectory().equals(release.getDirectory()) && !latest.isBaseOfLoad(found))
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
                                    CatalogStore.getTombstonePath(release.getDirectory()),
                                    release.getLineageBytes().toByteArray())));
            if (updated.isBaseOfLoad(release)) {
                return false;
            }
            LOG.info("deleted release {}", release.getName());
            return true;
        } catch (CommitConflictException _) {
            return false;
        }
    }
}
