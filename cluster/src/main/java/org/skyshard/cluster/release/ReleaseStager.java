package org.skyshard.cluster.release;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaMoves;
import org.skyshard.cluster.placement.ReplicaPolicy;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.PendingSwitch;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.VerifyReplicasResponse;
import org.skyshard.cluster.rpc.NodeCalls;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.proto.BaseEntry;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

/** Registers loads, and stages and verifies releases. Thread-safe. */
final class ReleaseStager {
    private static final int MAX_REPORTED_PROBLEMS = 5;
    private static final int MAX_ATTEMPTS = 3;

    /** The rest of the catalog's entry is reserved for operators, and for the growth of its records. */
    private static final int MAXIMUM_BYTES_FOR_PERSONAL_LOADS = MetadataStore.MAX_COMMIT_BYTES / 2;

    private final ReleaseServices services;
    private final CatalogFiles catalogFiles;
    private final CatalogStore store;

    ReleaseStager(ReleaseServices services, CatalogFiles catalogFiles) {
        this.services = services;
        this.catalogFiles = catalogFiles;
        store = new CatalogStore(services.metadata());
    }

    LoadRecord beginLoad(String name, LoadRecord proposed) {
        CatalogStore.checkDirectory(proposed.directory());
        ReleaseRecord release = store.updateCatalog(snapshot -> {
                    if (snapshot.findByName(name).isPresent()) {
                        return List.of();
                    }
                    for (ReleaseRecord other : snapshot.catalog().getReleasesList()) {
                        if (other.getName().equalsIgnoreCase(name)) {
                            throw new SkyshardException(
                                    ErrorCode.CONFLICT,
                                    "release " + other.getName()
                                            + " already exists, and queries ignore the case of names; choose another name than "
                                            + name);
                        }
                    }
                    if (services.metadata()
                                    .getValue(CatalogStore.getTombstonePath(proposed.directory()))
                                    .isPresent()
                            || snapshot.catalog().getReleasesList().stream()
                                    .anyMatch(other -> other.getDirectory().equals(proposed.directory()))) {
                        throw new SkyshardException(
                                ErrorCode.CONFLICT, "directory " + proposed.directory() + " was used by another load");
                    }
                    return List.of(
                            snapshot.createUpdate(addLoad(snapshot, name, proposed)),
                            new MetadataOperation.Create(
                                    CatalogStore.getLoadPath(proposed.directory()), proposed.data()));
                })
                .getByName(name);
        return readLoad(release)
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.CONFLICT, "release " + name + " already exists and is " + release.getState()));
    }

    private static CatalogRecord.Builder addLoad(CatalogSnapshot snapshot, String name, LoadRecord load) {
        ReleaseRecord.Builder release = ReleaseRecord.newBuilder()
                .setName(name)
                .setState(ReleaseState.LOADING.name())
                .setDirectory(load.directory());
        if (load.owner() != null) {
            if (snapshot.catalog().getSerializedSize() > MAXIMUM_BYTES_FOR_PERSONAL_LOADS) {
                throw new SkyshardException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the cluster's list of releases and partitioned personal tables exceeds "
                                + MAXIMUM_BYTES_FOR_PERSONAL_LOADS + " bytes; omit WITH, or drop such a table");
            }
            release.setOwner(load.owner());
        }
        if (load.baseHash().isEmpty()) {
            return snapshot.putRelease(release.build());
        }
        ReleaseRecord base = getBase(snapshot, name, load.baseHash());
        return snapshot.putRelease(release.setBaseName(base.getName())
                        .setBaseHash(load.baseHash())
                        .setLineage(CatalogSnapshot.getLineage(base))
                        .build())
                .setFormatVersion(CatalogStore.SHARING_FORMAT_VERSION);
    }

    private static ReleaseRecord getBase(CatalogSnapshot snapshot, String name, String baseHash) {
        return snapshot.findByHash(baseHash)
                .orElseThrow(() ->
                        new SkyshardException(ErrorCode.INVALID_INPUT, "the base of release " + name + " was dropped"));
    }

    Optional<LoadRecord> findLoad(String name) {
        return store.readLatestCatalog().findByName(name).flatMap(this::readLoad);
    }

    void relocateLoad(String name, String directory, LoadRecord relocated) {
        CatalogStore.checkDirectory(relocated.directory());
        store.updateCatalog(snapshot -> snapshot.findByName(name)
                .filter(release -> release.getDirectory().equals(directory)
                        && CatalogSnapshot.getState(release) == ReleaseState.LOADING)
                .map(release -> List.of(
                        snapshot.createUpdate(snapshot.putRelease(release.toBuilder()
                                .setDirectory(relocated.directory())
                                .build())),
                        new MetadataOperation.Delete(
                                CatalogStore.getLoadPath(directory), MetadataOperation.ANY_VERSION),
                        new MetadataOperation.Create(
                                CatalogStore.getLoadPath(relocated.directory()), relocated.data())))
                .orElse(List.of()));
    }

    private Optional<LoadRecord> readLoad(ReleaseRecord release) {
        return services.metadata()
                .getValue(CatalogStore.getLoadPath(release.getDirectory()))
                .filter(_ -> CatalogSnapshot.getState(release) == ReleaseState.LOADING)
                .map(value -> new LoadRecord(
                        release.getDirectory(),
                        value.data(),
                        release.getBaseHash(),
                        release.hasOwner() ? release.getOwner() : null));
    }

    void stageRelease(
            ReleaseManifest manifest,
            Placement placement,
            Supplier<List<NodeInfo>> usableWorkers,
            ReleaseRecord properties) {
        if (placement.getUnitCount() != manifest.getUnitCount()) {
            throw new IllegalArgumentException("placement has " + placement.getUnitCount()
                    + " units, but the manifest has " + manifest.getUnitCount());
        }
        if (isStaged(store.readLatestCatalog(), manifest)) {
            return;
        }
        // The write waits for a second failure domain that is starting, so that the load's next attempt can use it.
        FileReferenceMessage manifestReference = catalogFiles.writeManifest(manifest);
        BaseEntry base = manifest.getBase();
        boolean inheritsPlacement = !manifest.getParentHash().isEmpty() || base.getSharesUnits();
        if (!inheritsPlacement) {
            checkPlacement(store.readCatalog(), placement, usableWorkers.get());
        }
        ReleaseRecord release = properties.toBuilder()
                .setName(manifest.getName())
                .setState(ReleaseState.STAGED.name())
                .setDirectory(manifest.getDirectory())
                .setManifestHash(manifest.getHash())
                .setManifest(manifestReference)
                .setExternal(manifest.getSchema().external())
                .setParentHash(manifest.getParentHash())
                .setPlacement(catalogFiles.writePlacement(manifest.getDirectory(), placement))
                .setReplicationFactor(placement.getReplicationFactor())
                .setUnitCount(manifest.getUnitCount())
                .setTotalBytes(
                        manifest.streamFiles().mapToLong(StoredFile::size).sum())
                .setBaseName(base.getName())
                .setBaseHash(base.getManifestHash())
                .setLineage(base.getLineage())
                .setInheritedBytes(manifest.streamFiles()
                        .filter(file -> !manifest.isOwnFile(file.name()))
                        .mapToLong(StoredFile::size)
                        .sum())
                .setStagedAtMillis(Instant.now().toEpochMilli())
                .setOriginHash(manifest.getEntry().getOriginHash())
                .setLoaderVersion(ReleaseCatalog.LOADER_VERSION)
                .build();
        // A load writes replicated tables on the first unit's workers; the others look for them on the manifest's
        // holders.
        List<String> likelyHolderIds = placement.getUnitCount() == 0 ? List.of() : placement.getReplicas(0);
        List<NodeInfo> sources = services.membership().getWorkers().stream()
                .sorted(Comparator.comparing(worker -> !likelyHolderIds.contains(worker.id())))
                .toList();
        List<String> holderIds = manifestReference.getHolderIdsList();
        services.iteratePeers(
                        base.getSharesUnits()
                                ? replaceUnusableHolders(holderIds, usableWorkers.get())
                                : holderIds.stream())
                .forEachRemaining(holder -> manifest.getReplicatedFiles().stream()
                        .filter(file -> manifest.isOwnFile(file.name()))
                        .forEach(file -> copyReplicatedTable(holder, file, sources)));
        ReleaseRecord loading =
                release.toBuilder().setState(ReleaseState.LOADING.name()).build();
        List<VerifyReplicasResponse> responses = List.of();
        List<String> problems = List.of();
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            // The base or parent determines the workers, so one that is down cannot be replaced in the placement.
            Set<String> workerIds = inheritsPlacement
                    ? usableWorkers.get().stream().map(NodeInfo::id).collect(Collectors.toSet())
                    : listWorkerIds(placement);
            responses = verifyOnWorkers(loading, placement, workerIds);
            problems = responses.stream()
                    .flatMap(response -> response.getUnrepairedList().stream())
                    .toList();
            if (problems.isEmpty()) {
                if (!release.getBaseHash().isEmpty()) {
                    new InheritedReplicas(services, manifest)
                            .verifyReplicas(
                                    catalogFiles,
                                    getBase(store.readLatestCatalog(), release.getName(), release.getBaseHash()));
                }
                commitRelease(
                        release,
                        manifest,
                        placement,
                        new DependentReplicas(services, manifest, placement, workerIds),
                        usableWorkers);
                return;
            }
            Concurrency.sleepFor(Duration.ofMillis(500));
        }
        throw new SkyshardException(
                responses.stream().anyMatch(VerifyReplicasResponse::getHasDamagedFiles)
                        ? ErrorCode.CORRUPT_DATA
                        : ErrorCode.UNAVAILABLE,
                "release " + manifest.getName() + " is not durable on all replicas: "
                        + String.join("; ", problems.subList(0, Math.min(problems.size(), MAX_REPORTED_PROBLEMS))));
    }

    /** A holder without space for replicas fetches the file into its reserve when it verifies the release. */
    private void copyReplicatedTable(NodeInfo holder, StoredFile file, List<NodeInfo> sources) {
        try {
            services.remoteFiles().copyFile(holder, CatalogFiles.describeFile(file), sources);
        } catch (SkyshardException failure) {
            if (failure.getCode() != ErrorCode.RESOURCE_EXHAUSTED) {
                throw failure;
            }
        }
    }

    /**
     * Returns up to {@code holderIds.size()} of {@code usableWorkers} in distinct failure domains, preferring {@code holderIds}.
     * A manifest may use a disk's reserve, so its holders can include a worker that has no space for a replicated table.
     */
    private static Stream<String> replaceUnusableHolders(List<String> holderIds, List<NodeInfo> usableWorkers) {
        Map<String, String> workerIdsByDomain = new LinkedHashMap<>();
        usableWorkers.stream()
                .sorted(Comparator.comparing(worker -> !holderIds.contains(worker.id())))
                .forEachOrdered(worker -> workerIdsByDomain.putIfAbsent(worker.failureDomain(), worker.id()));
        return workerIdsByDomain.values().stream().limit(holderIds.size());
    }

    /** The placement is checked against the catalog version that the commit replaces, so no drain or move can intervene. */
    private void commitRelease(
            ReleaseRecord release,
            ReleaseManifest manifest,
            Placement placement,
            DependentReplicas dependentReplicas,
            Supplier<List<NodeInfo>> usableWorkers) {
        store.updateCatalog(snapshot -> {
            if (isStaged(snapshot, manifest)) {
                return List.of();
            }
            ReleaseRecord.Builder staged = release.toBuilder();
            snapshot.findByName(release.getName())
                    .filter(ReleaseRecord::hasOwner)
                    .ifPresent(loading -> staged.setOwner(loading.getOwner()));
            ReleaseRecord base = release.getBaseHash().isEmpty()
                    ? null
                    : getBase(snapshot, release.getName(), release.getBaseHash());
            if (base != null) {
                staged.addAllReaders(release.hasArchive() ? List.of() : base.getReadersList());
                // This time orders the versions, whatever the coordinators' clocks show.
                ReleaseRecord newest = snapshot.listVersions(CatalogSnapshot.getLineage(base)).stream()
                        .reduce(base, (_, later) -> later);
                staged.setStagedAtMillis(Math.max(release.getStagedAtMillis(), newest.getStagedAtMillis() + 1));
            }
            ReleaseRecord parent = snapshot.findByHash(manifest.getParentHash()).orElse(null);
            if (parent != null) {
                checkReplicationFactor(release, parent);
                List<NodeInfo> workers = usableWorkers.get();
                dependentReplicas.followPlacement(
                        catalogFiles.loadMoves(parent), workers, createPolicy(snapshot, workers));
            } else if (base != null && manifest.getBase().getSharesUnits()) {
                checkReplicationFactor(release, base);
                int[] baseUnits = BaseUnits.mapUnits(catalogFiles.loadManifest(base), manifest);
                ReplicaMoves baseMoves = catalogFiles.loadMoves(base);
                ReplicaMoves moves = new ReplicaMoves(
                        baseMoves.current().selectUnits(baseUnits),
                        baseMoves.target().selectUnits(baseUnits));
                List<NodeInfo> workers = usableWorkers.get();
                dependentReplicas.followPlacement(moves, workers, createPolicy(snapshot, workers));
                if (!Arrays.equals(moves.current().toBytes(), placement.toBytes())) {
                    staged.setPlacement(catalogFiles.writePlacement(manifest.getDirectory(), moves.current()));
                }
                if (base.hasTargetPlacement()) {
                    staged.setTargetPlacement(
                            catalogFiles.writeIntermediatePlacement(manifest.getDirectory(), moves.target()));
                }
            } else {
                checkPlacement(snapshot, placement, usableWorkers.get());
            }
            return List.of(
                    snapshot.createUpdate(snapshot.putRelease(staged.build())),
                    new MetadataOperation.Delete(
                            CatalogStore.getLoadPath(release.getDirectory()), MetadataOperation.ANY_VERSION),
                    new MetadataOperation.Create(CatalogStore.getPinsPath(manifest.getHash()), new byte[0]));
        });
    }

    /** The load's next attempt uses the new factor, unless that is one replica, which needs the operator's consent. */
    private static void checkReplicationFactor(ReleaseRecord release, ReleaseRecord placementOwner) {
        if (release.getReplicationFactor() != placementOwner.getReplicationFactor()) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "the replication factor of release " + placementOwner.getName() + " has changed during the load");
        }
    }

    /** A known worker that is not among {@code usableWorkers} counts as down, so its failure domain is still one of several. */
    private ReplicaPolicy createPolicy(CatalogSnapshot snapshot, List<NodeInfo> usableWorkers) {
        Set<String> drainingIds = Set.copyOf(snapshot.catalog().getDrainingWorkerIdsList());
        return new ReplicaPolicy(usableWorkers, drainingIds::contains, services.metadata());
    }

    private void checkPlacement(CatalogSnapshot snapshot, Placement placement, List<NodeInfo> usableWorkers) {
        ReplicaPolicy policy = createPolicy(snapshot, usableWorkers);
        for (int unit = 0; unit < placement.getUnitCount(); unit++) {
            List<String> holderIds = placement.getReplicas(unit);
            if (policy.countDomains(holderIds) < placement.getReplicaCount()) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "the workers " + holderIds + " of unit " + unit
                                + " include one that is draining or down, or two in one failure domain");
            }
            if (!policy.isSafe(holderIds, placement.getReplicationFactor())) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "unit " + unit + " is stored in only " + holderIds.size() + " of "
                                + placement.getReplicationFactor() + " failure domains, although the cluster has more"
                                + policy.describeMissingWorkers());
            }
        }
    }

    List<String> verifyRelease(String name) {
        ReleaseRecord release = store.readLatestCatalog().getByName(name);
        if (!release.hasManifest()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT, "release " + name + " cannot be verified, because it is " + release.getState());
        }
        Placement placement = catalogFiles.loadPlacement(release.getPlacement());
        return verifyOnWorkers(release, placement, listWorkerIds(placement)).stream()
                .flatMap(response ->
                        Stream.concat(response.getUnrepairedList().stream(), response.getRepairedList().stream()))
                .toList();
    }

    private static boolean hasPendingDrop(CatalogSnapshot snapshot, ReleaseRecord release) {
        PendingSwitch pending = snapshot.catalog().getPendingSwitch();
        return pending.getReleaseName().equals(release.getName())
                && pending.getState().equals(ReleaseState.DROPPING.name());
    }

    private static boolean isStaged(CatalogSnapshot snapshot, ReleaseManifest manifest) {
        ReleaseRecord release = snapshot.findByName(manifest.getName())
                .filter(found -> found.getDirectory().equals(manifest.getDirectory()))
                .filter(found -> CatalogSnapshot.getState(found) != ReleaseState.DROPPING
                        && (!found.hasManifest() || found.getManifestHash().equals(manifest.getHash())))
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.CONFLICT,
                        "the load of release " + manifest.getName() + " was dropped or completed by another command"));
        if (!manifest.getParentHash().isEmpty()
                && snapshot.findByHash(manifest.getParentHash())
                        .filter(parent -> CatalogSnapshot.getState(parent) != ReleaseState.DROPPING
                                && !hasPendingDrop(snapshot, parent))
                        .isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "the parent release " + manifest.getSchema().parentRelease() + " was dropped during the load");
        }
        return release.hasManifest();
    }

    /** Returns the live workers and the placement's workers. */
    private Set<String> listWorkerIds(Placement placement) {
        Set<String> workerIds = new TreeSet<>(placement.getWorkerIds());
        services.membership().getWorkers().forEach(worker -> workerIds.add(worker.id()));
        return workerIds;
    }

    /** Only the failure of a worker that holds units is a problem. */
    private List<VerifyReplicasResponse> verifyOnWorkers(
            ReleaseRecord release, Placement placement, Set<String> workerIds) {
        return Concurrency.mapInParallel(workerIds, workerId -> {
            try {
                NodeInfo worker = services.membership()
                        .findNode(workerId)
                        .filter(node -> node.role() == NodeRole.WORKER)
                        .orElseThrow(() -> new SkyshardException(ErrorCode.UNAVAILABLE, "the worker is down"));
                return NodeCalls.callWhileRegistered(
                        services.membership(),
                        worker,
                        () -> services.createReplicaStub(worker).verifyReplicas(release));
            } catch (SkyshardException failure) {
                return placement.findUnits(workerId).length == 0
                        ? VerifyReplicasResponse.getDefaultInstance()
                        : VerifyReplicasResponse.newBuilder()
                                .addUnrepaired(workerId + ": " + failure.getMessage())
                                .build();
            }
        });
    }
}
