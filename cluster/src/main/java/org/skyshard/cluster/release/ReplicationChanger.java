package org.skyshard.cluster.release;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaIndex;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Changes the replication factor of a release and its value-added catalogs, by replacing their placement. It deletes nothing: the replicas that the new placement omits
 * become surplus, and the {@link ReplicationManager} adds missing ones. Thread-safe.
 */
record ReplicationChanger(ReleaseServices services, CatalogFiles catalogFiles, ReplicaMonitor monitor) {
    /**
     * Plans from the catalog version that the commit replaces, so no move, drop or new value-added catalog can intervene.
     *
     * @param archiveCheck fails unless the archive of a release is intact
     */
    void setReplication(String name, int replicationFactor, Consumer<ReleaseRecord> archiveCheck) {
        Set<List<String>> checkedArchives = new HashSet<>();
        new CatalogStore(services.metadata()).updateCatalog(snapshot -> {
            ReleaseRecord release = snapshot.getStagedRelease(name, "change the replication of");
            snapshot.findByHash(release.getParentHash()).ifPresent(parent -> {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "catalog " + name + " is stored with the chunks of release " + parent.getName()
                                + "; change the replication of that release");
            });
            if (release.getReplicationFactor() == replicationFactor) {
                return List.of();
            }
            List<ReleaseRecord> releases = Stream.concat(Stream.of(release), snapshot.listDependents(release).stream())
                    .toList();
            if (replicationFactor == 1) {
                for (ReleaseRecord stored : releases) {
                    checkHasArchive(release, stored);
                    if (checkedArchives.add(List.of(
                            stored.getManifestHash(), stored.getArchive().getUrl()))) {
                        archiveCheck.accept(stored);
                    }
                }
            }
            Placement current = catalogFiles.loadPlacement(release.getPlacement());
            boolean omitsReplicas = replicationFactor < current.getReplicaCount();
            Placement placement = omitsReplicas
                    ? selectRetainedReplicas(snapshot, releases, current, replicationFactor)
                    : current.withReplicationFactor(replicationFactor);
            ReleaseRecord.Builder changed = release.toBuilder()
                    .setReplicationFactor(replicationFactor)
                    .setPlacement(catalogFiles.writePlacement(release.getDirectory(), placement))
                    .clearTargetPlacement();
            if (replicationFactor > current.getReplicaCount()) {
                findTargetOfOtherVersion(snapshot, release, placement)
                        .ifPresent(target -> changed.setTargetPlacement(
                                catalogFiles.writeIntermediatePlacement(release.getDirectory(), target)));
            }
            return List.of(snapshot.createUpdate(snapshot.putRelease(changed.build())));
        });
    }

    private static void checkHasArchive(ReleaseRecord release, ReleaseRecord stored) {
        if (stored.hasOwner()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "release " + release.getName() + " needs two replicas while it is the parent of " + stored.getName()
                            + ", a personal table of user " + stored.getOwner().getUser() + " that no archive has");
        } else if (!stored.hasArchive()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "one replica of release " + release.getName() + " needs a verified archive of "
                            + (stored.equals(release) ? "it" : "its value-added catalog " + stored.getName())
                            + "; run 'skyshard release archive " + stored.getName() + " URL' first");
        }
    }

    /** Keeps the first verified replicas in distinct failure domains. Their order balances the workers, and is equal in versions that share files. */
    private Placement selectRetainedReplicas(
            CatalogSnapshot snapshot, List<ReleaseRecord> releases, Placement current, int replicaCount) {
        ReplicaMonitor.PollResult poll = monitor.refreshWorkers();
        List<ReplicaIndex> indexes = releases.stream().map(poll::getIndex).toList();
        Map<String, String> domainsById = current.mapFailureDomains();
        poll.statuses().keySet().forEach(worker -> domainsById.replace(worker.id(), worker.failureDomain()));
        Set<String> drainingIds = Set.copyOf(snapshot.catalog().getDrainingWorkerIdsList());
        List<List<String>> replicaLists = IntStream.range(0, current.getUnitCount())
                .mapToObj(unit -> selectDistinctDomains(
                        current.getReplicas(unit).stream()
                                .filter(id -> indexes.stream().allMatch(index -> index.hasAssignedReplica(unit, id)))
                                .sorted(Comparator.comparing(drainingIds::contains)),
                        domainsById,
                        replicaCount))
                .toList();
        long unsafeCount = replicaLists.stream()
                .filter(replicas -> replicas.size() < replicaCount)
                .count();
        if (unsafeCount > 0) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "the replication of release " + releases.getFirst().getName() + " is unchanged, because "
                            + unsafeCount + " of its chunks have verified replicas in fewer than " + replicaCount
                            + " failure domains; repeat the command when 'skyshard cluster health' succeeds");
        }
        return Placement.fromReplicaLists(replicaLists, domainsById, replicaCount);
    }

    /** Returns a target that adds the workers of the newest version with enough replicas, which already store the files that both share. */
    private Optional<Placement> findTargetOfOtherVersion(
            CatalogSnapshot snapshot, ReleaseRecord release, Placement current) {
        int replicaCount = current.getReplicationFactor();
        return snapshot.listVersions(CatalogSnapshot.getLineage(release)).reversed().stream()
                .filter(version -> catalogFiles.loadMoves(version).target().getReplicaCount() >= replicaCount
                        && !version.equals(release))
                .findFirst()
                .flatMap(version -> {
                    Placement other = catalogFiles.loadMoves(version).target();
                    int[] otherUnits =
                            BaseUnits.mapUnits(catalogFiles.loadManifest(version), catalogFiles.loadManifest(release));
                    Map<String, String> domainsById = other.mapFailureDomains();
                    domainsById.putAll(current.mapFailureDomains());
                    List<List<String>> replicaLists = IntStream.range(0, current.getUnitCount())
                            .mapToObj(unit -> selectDistinctDomains(
                                    Stream.concat(
                                            current.getReplicas(unit).stream(),
                                            other.getReplicas(otherUnits[unit]).stream()),
                                    domainsById,
                                    replicaCount))
                            .toList();
                    return IntStream.range(0, current.getUnitCount())
                                    .allMatch(unit -> replicaLists.get(unit).size() == replicaCount
                                            && replicaLists.get(unit).containsAll(current.getReplicas(unit)))
                            ? Optional.of(Placement.fromReplicaLists(replicaLists, domainsById, replicaCount))
                            : Optional.empty();
                });
    }

    private static List<String> selectDistinctDomains(
            Stream<String> workerIds, Map<String, String> domainsById, int maximumCount) {
        Map<String, String> workerIdsByDomain = new LinkedHashMap<>();
        workerIds.forEachOrdered(id -> workerIdsByDomain.putIfAbsent(requireNonNull(domainsById.get(id)), id));
        return workerIdsByDomain.values().stream().limit(maximumCount).toList();
    }
}
