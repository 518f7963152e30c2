package org.skyshard.cluster.replica;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cluster.archive.ArchivedFiles;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.ReplicaMoves;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.VerifiedReplicas;
import org.skyshard.cluster.proto.VerifyFileResponse;
import org.skyshard.cluster.proto.VerifyUnitRequest;
import org.skyshard.cluster.release.CatalogFiles;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.rpc.NodeCalls;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of one release that this worker stores or must store. Thread-safe; only changes wait for the disk. */
final class ReplicaInventory {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaInventory.class);

    private final ReleaseServices services;
    private final CatalogFiles catalogFiles;

    private final ReplicaFiles sharedFiles;
    private final Map<Integer, LocalReplica> replicasByUnit = new ConcurrentSkipListMap<>();
    private final Map<String, ReplicaFile> filesByName = new ConcurrentHashMap<>();
    /** The units that the archive could not restore. They expire, since the archive may be repaired. */
    private final Cache<Integer, Boolean> unarchivedUnits =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

    private volatile ReleaseRecord release;
    private volatile ReplicaMoves moves;
    private volatile boolean lacksCatalogFiles;
    private volatile boolean needsSweep;

    ReplicaInventory(
            ReleaseServices services, CatalogFiles catalogFiles, ReplicaFiles sharedFiles, ReleaseRecord release) {
        this.sharedFiles = sharedFiles;
        this.services = services;
        this.catalogFiles = catalogFiles;
        this.release = release;

        moves = catalogFiles.loadMoves(release);
        assignUnits();
    }

    void updatePlacements(ReleaseRecord latest) {
        if (!CatalogSnapshot.haveSamePlacements(release, latest)) {
            moves = catalogFiles.loadMoves(latest);
            assignUnits();
        }
        release = latest;
    }

    String getManifestHash() {
        return release.getManifestHash();
    }

    String getLineage() {
        return CatalogSnapshot.getLineage(release);
    }

    /** Returns whether the load of this release wrote the file. */
    boolean isOwnFile(String name) {
        return name.startsWith(release.getDirectory() + "/");
    }

    /** Staging may have copied a derived release's files to any worker, in place of one that was down. */
    boolean mayHaveUnlistedSources() {
        return !release.getBaseHash().isEmpty();
    }

    boolean hasPlacementsOf(ReleaseRecord other) {
        return CatalogSnapshot.haveSamePlacements(release, other);
    }

    Optional<ArchivedFiles> findArchive() {
        ReleaseRecord latest = release;
        return latest.hasArchive()
                ? Optional.of(new ArchivedFiles(services, latest.getArchive().getUrl()))
                : Optional.empty();
    }

    boolean hasArchive() {
        return release.hasArchive();
    }

    /** Keeps the coordinators from waiting for the repair of a unit that has a missing or damaged file in the archive. */
    void recordArchiveDamage(int unit) {
        if (unit != LocalReplica.REPLICATED_TABLES) {
            unarchivedUnits.put(unit, true);
        }
    }

    ReplicaMoves getMoves() {
        return moves;
    }

    /** Returns the assigned and the surplus replicas, by ascending unit. */
    Collection<LocalReplica> getReplicas() {
        return replicasByUnit.values();
    }

    Optional<LocalReplica> findReplica(int unit) {
        return Optional.ofNullable(replicasByUnit.get(unit));
    }

    Optional<ReplicaFile> findFile(String name) {
        return Optional.ofNullable(filesByName.get(name));
    }

    Stream<ReplicaFile> streamAssignedFiles() {
        return getReplicas().stream().filter(LocalReplica::isAssigned).flatMap(replica -> replica.getFiles().stream());
    }

    /** Detects files that were deleted or truncated, other than {@code checkedFiles}, to which it adds. The manifest and the placement are restored at once. */
    void checkFileSizes(Set<ReplicaFile> checkedFiles) {
        filesByName.values().stream().filter(checkedFiles::add).forEach(ReplicaFile::checkSize);
        lacksCatalogFiles = !catalogFiles.restoreMissingCopies(release);
    }

    VerifiedReplicas describeReplicas() {
        VerifiedReplicas.Builder verified = VerifiedReplicas.newBuilder().setManifestHash(getManifestHash());
        for (LocalReplica replica : getReplicas()) {
            if (replica.getUnit() == LocalReplica.REPLICATED_TABLES) {
                verified.setLacksReplicatedTables(!replica.isVerified() || lacksCatalogFiles);
            } else if (replica.isVerified() && replica.isAssigned()) {
                verified.addAssignedUnits(replica.getUnit());
            } else if (replica.isVerified()) {
                verified.addSurplusUnits(replica.getUnit());
            } else if (replica.hasUsableFile()) {
                verified.addPartialReplicas(replica.describePartialReplica());
            }
        }
        return verified.addAllUnarchivedUnits(
                        new TreeSet<>(unarchivedUnits.asMap().keySet()))
                .build();
    }

    /** Returns the other workers that either placement assigns the unit to. */
    List<String> listPeerIds(int unit) {
        // The first replica serves the unit's scans, so the others are asked before it.
        return Stream.concat(moves.current().getReplicas(unit).reversed().stream(), moves.listReceivers(unit).stream())
                .filter(id -> !id.equals(services.localNode().id()))
                .toList();
    }

    /** Returns whether a surplus replica has lost a file that it may keep in place of a worker that lacks it. */
    boolean hasLostSurplusFile(LocalReplica replica) {
        return mayHaveUnlistedSources()
                && !replica.isAssigned()
                && replica.getUnit() != LocalReplica.REPLICATED_TABLES
                && replica.hasLostFile();
    }

    /** As {@link #hasLostSurplusFile}, unless every assigned worker has the unit. One may be down, read-only or full. Blocks. */
    boolean needsSurplusRepair(LocalReplica replica) {
        return hasLostSurplusFile(replica)
                && !isVerifiedOnAssignedWorkers(VerifyUnitRequest.newBuilder().setUnit(replica.getUnit()));
    }

    /** Returns whether every worker of the current placement confirms its replica of the unit in {@code builder}. */
    boolean isVerifiedOnAssignedWorkers(VerifyUnitRequest.Builder builder) {
        VerifyUnitRequest request = builder.setManifestHash(getManifestHash()).build();
        List<String> workerIds = moves.current().getReplicas(request.getUnit());
        List<NodeInfo> workers = services.membership().getWorkers().stream()
                .filter(worker -> workerIds.contains(worker.id()))
                .toList();
        try {
            return workers.size() == workerIds.size()
                    && Concurrency.mapInParallel(
                                    workers,
                                    worker -> NodeCalls.callWhileRegistered(
                                            services.membership(),
                                            worker,
                                            () -> services.createReplicaStub(worker)
                                                    .verifyUnit(request)))
                            .stream()
                            .allMatch(VerifyFileResponse::getIntact);
        } catch (SkyshardException failure) {
            if (failure.getCode() == ErrorCode.CANCELLED) {
                throw failure;
            }
            return false;
        }
    }

    /** Returns the registered nodes that should hold the unit. */
    Iterator<NodeInfo> iterateSources(int unit) {
        if (unit == LocalReplica.REPLICATED_TABLES) {
            return services.iterateSharedFileSources(release.getManifest().getHolderIdsList());
        }
        Stream<String> otherIds = mayHaveUnlistedSources()
                ? services.membership().getWorkers().stream().map(NodeInfo::id)
                : Stream.empty();
        return services.iteratePeers(
                Stream.concat(listPeerIds(unit).stream(), otherIds).distinct());
    }

    /**
     * Deletes the files in the release's own directory that are not in the manifest, which the load left behind, and adds the units that are stored
     * here but assigned to other workers.
     */
    void sweepDirectory(StagedFiles stagedFiles) {
        boolean awaitsChecksums = false;
        ReleaseManifest manifest = catalogFiles.loadManifest(release);
        Set<String> unassignedNames = new HashSet<>();
        listDirectories(manifest).forEach(directory -> collectUnassignedNames(directory, unassignedNames));
        for (int unit = 0; unit < manifest.getUnitCount() && !unassignedNames.isEmpty(); unit++) {
            if (unassignedNames.removeAll(
                    manifest.getUnitFiles(unit).stream().map(StoredFile::name).collect(Collectors.toSet()))) {
                addReplica(manifest, unit, false);
            }
        }
        for (String name : unassignedNames) {
            ReplicaFile markedFile = filesByName.get(ReplicaFile.removeMarkerSuffix(name));
            if (markedFile != null && name.endsWith(ReplicaFile.MARKER_SUFFIX)) {
                markedFile.adoptMarker();
            } else if (name.endsWith(WorkerReleases.LOAD_MARKER) && requestChecksums(name, stagedFiles)) {
                awaitsChecksums = true;
            } else if (isOwnFile(name)) {
                deleteUnlistedFile(name);
            }
        }
        needsSweep = awaitsChecksums;
    }

    /**
     * A worker that missed the staging may have files of an earlier attempt, with other bytes. Returns whether any file in the directory of
     * {@code markerName} awaits its checksum; the marker stays until then.
     */
    private boolean requestChecksums(String markerName, StagedFiles stagedFiles) {
        String prefix = markerName.substring(0, markerName.lastIndexOf('/') + 1);
        boolean isPending = false;
        for (ReplicaFile file : filesByName.values()) {
            if (file.getInfo().name().startsWith(prefix) && !stagedFiles.containsFile(file.getInfo())) {
                isPending |= file.requestChecksum();
            }
        }
        return isPending;
    }

    /** A worker with a read-only disk must still report its replicas. */
    private void deleteUnlistedFile(String name) {
        try {
            services.files().deleteByPrefix(name);
        } catch (SkyshardException failure) {
            LOG.warn(
                    "cannot delete {}, which release {} does not list: {}",
                    name,
                    release.getName(),
                    failure.getMessage());
        }
    }

    private Set<String> listDirectories(ReleaseManifest manifest) {
        Set<String> directories = Sets.newHashSet(release.getDirectory());
        if (!release.getBaseHash().isEmpty()) {
            manifest.streamFiles()
                    .forEach(file -> directories.add(file.name()
                            .substring(0, file.name().indexOf('/', file.name().indexOf('/') + 1))));
        }
        return directories;
    }

    /** Call this when a disk has returned, whose surplus replicas and markers {@link #sweepDirectory} may have missed. */
    void requestSweep() {
        needsSweep = true;
    }

    void sweepDirectoryIfRequested(StagedFiles stagedFiles) {
        if (needsSweep) {
            sweepDirectory(stagedFiles);
        }
    }

    /** Deletes the files of a replica other than those that {@code isRetained} accepts, unless it has been assigned here again. */
    synchronized void deleteSurplusReplica(
            LocalReplica replica, Predicate<String> isRetained, Consumer<String> deletionListener) {
        if (!replica.isAssigned() && replicasByUnit.remove(replica.getUnit(), replica)) {
            for (ReplicaFile file : replica.getFiles()) {
                String name = file.getInfo().name();
                filesByName.remove(name);
                if (!isRetained.test(name)) {
                    services.files().deleteByPrefix(name);
                    file.recordDeletion();
                    deletionListener.accept(name);
                }
            }
        }
    }

    private synchronized void assignUnits() {
        Supplier<ReleaseManifest> manifest = Suppliers.memoize(() -> catalogFiles.loadManifest(release));
        Set<Integer> assignedUnits = Sets.newHashSet(LocalReplica.REPLICATED_TABLES);
        assignedUnits.addAll(
                Ints.asList(moves.current().findUnits(services.localNode().id())));
        assignedUnits.addAll(
                Ints.asList(moves.target().findUnits(services.localNode().id())));
        assignedUnits.stream()
                .filter(unit -> !replicasByUnit.containsKey(unit))
                .forEach(unit -> addReplica(manifest.get(), unit, true));
        getReplicas().forEach(replica -> replica.setAssigned(assignedUnits.contains(replica.getUnit())));
    }

    private void addReplica(ReleaseManifest manifest, int unit, boolean isAssigned) {
        LocalReplica replica = new LocalReplica(sharedFiles, manifest, unit, isAssigned);
        if (isAssigned
                && unit != LocalReplica.REPLICATED_TABLES
                && !moves.current().isAssigned(unit, services.localNode().id())) {
            // The files of a move may be a surplus replica that an earlier process has not checksummed.
            for (ReplicaFile file : replica.getFiles()) {
                var _ = file.requestChecksum();
            }
        }
        replica.getFiles().forEach(file -> filesByName.put(file.getInfo().name(), file));
        replicasByUnit.put(unit, replica);
    }

    /** Tolerates directories that disappear, because the load deletes its temporary files at the same time. */
    private void collectUnassignedNames(String directory, Set<String> names) {
        for (String child : services.files().listDirectory(directory)) {
            String name = directory + "/" + child;
            if (!services.files().containsFile(name)) {
                collectUnassignedNames(name, names);
            } else if (!filesByName.containsKey(name) && !CatalogFiles.isCatalogFile(release, name)) {
                names.add(name);
            }
        }
    }
}
