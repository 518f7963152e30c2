package org.skyshard.cluster.release;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaMoves;
import org.skyshard.cluster.placement.ReplicaPolicy;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

/**
 * The replicas of the new files of a value-added catalog or a derived release that is being staged. It gets its parent's or base's placement in the commit, and that may
 * have changed since the load wrote the files. For one thread.
 */
final class DependentReplicas {
    private static final int CONCURRENT_COPY_COUNT = 32;

    private record Replica(int unit, String workerId) {}

    private final ReleaseServices services;
    private final ReleaseManifest manifest;
    private final Placement verifiedPlacement;
    private final Set<String> verifiedIds;
    /** The units that have new files. */
    private final List<Integer> units;

    private final Map<Integer, Set<String>> receiverIdsByUnit = new ConcurrentHashMap<>();

    /** The error of each worker that has failed an optional copy, as with a full disk. */
    private final Map<String, String> failuresByWorker = new ConcurrentHashMap<>();

    /** The workers with {@code verifiedIds} have verified and synced their files of {@code verifiedPlacement}. */
    DependentReplicas(
            ReleaseServices services, ReleaseManifest manifest, Placement verifiedPlacement, Set<String> verifiedIds) {
        this.services = services;
        this.manifest = manifest;
        this.verifiedPlacement = verifiedPlacement;
        this.verifiedIds = verifiedIds;
        units = IntStream.range(0, manifest.getUnitCount())
                .filter(unit -> !listNewFiles(unit).isEmpty())
                .boxed()
                .toList();
    }

    /**
     * Returns once every usable worker of the current placement has verified and synced its files. If it has to copy any, it
     * also copies for the unfinished moves, since the commit would otherwise conflict until all moves have finished.
     */
    private void followMoves(ReplicaMoves moves, Predicate<String> isUsable) {
        List<Replica> requiredReplicas = listMissingReplicas(moves.current(), isUsable);
        if (!requiredReplicas.isEmpty()) {
            copyReplicas(requiredReplicas, true);
            copyReplicas(listMissingReplicas(moves.target(), isUsable), false);
        }
    }

    /**
     * As {@link #followMoves}, and then copies new files to further workers until {@code policy} finds them safe. Such a copy is a surplus replica,
     * which stays until every worker of the placement has verified its own.
     */
    void followPlacement(ReplicaMoves moves, List<NodeInfo> usableWorkers, ReplicaPolicy policy) {
        List<String> usableIds = usableWorkers.stream().map(NodeInfo::id).toList();
        followMoves(moves, Set.copyOf(usableIds)::contains);
        failuresByWorker.clear();
        List<Replica> surplusReplicas = planSurplusReplicas(moves, usableIds, policy);
        while (!surplusReplicas.isEmpty()) {
            copyReplicas(surplusReplicas, false);
            surplusReplicas = planSurplusReplicas(
                    moves,
                    usableIds.stream()
                            .filter(id -> !failuresByWorker.containsKey(id))
                            .toList(),
                    policy);
        }
    }

    private List<Replica> planSurplusReplicas(ReplicaMoves moves, List<String> usableIds, ReplicaPolicy policy) {
        int replicationFactor = moves.current().getReplicationFactor();
        List<Replica> surplusReplicas = new ArrayList<>();
        for (int unit : units) {
            List<String> holderIds = listHolderIds(unit);
            if (Collections.disjoint(holderIds, moves.current().getReplicas(unit))) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "no replica of unit " + unit + " is reachable: "
                                + moves.current().getReplicas(unit));
            }
            for (int offset = 0; offset < usableIds.size() && !policy.isSafe(holderIds, replicationFactor); offset++) {
                int domainCount = policy.countDomains(holderIds);
                holderIds.add(usableIds.get((unit + offset) % usableIds.size()));
                if (policy.countDomains(holderIds) > domainCount) {
                    surplusReplicas.add(new Replica(unit, holderIds.getLast()));
                } else {
                    holderIds.removeLast();
                }
            }
            if (!policy.isSafe(holderIds, replicationFactor)) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "the new files of unit " + unit + " are in only " + policy.countDomains(holderIds) + " of "
                                + replicationFactor + " failure domains" + policy.describeMissingWorkers()
                                + failuresByWorker.entrySet().stream()
                                        .limit(replicationFactor)
                                        .map(entry -> "; " + entry.getKey() + ": " + entry.getValue())
                                        .collect(Collectors.joining()));
            }
        }
        return surplusReplicas;
    }

    private List<StoredFile> listNewFiles(int unit) {
        return manifest.getUnitFiles(unit).stream()
                .filter(file -> manifest.isOwnFile(file.name()))
                .toList();
    }

    private List<String> listHolderIds(int unit) {
        List<String> holderIds = verifiedPlacement.getReplicas(unit);
        holderIds.retainAll(verifiedIds);
        holderIds.addAll(receiverIdsByUnit.getOrDefault(unit, Set.of()));
        return holderIds;
    }

    private List<Replica> listMissingReplicas(Placement placement, Predicate<String> isUsable) {
        return units.stream()
                .flatMap(unit -> placement.getReplicas(unit).stream()
                        .filter(id -> isUsable.test(id) && !listHolderIds(unit).contains(id))
                        .map(id -> new Replica(unit, id)))
                .toList();
    }

    private void copyReplicas(List<Replica> replicas, boolean isRequired) {
        var _ = replicas.stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_COPY_COUNT, replica -> {
                    try {
                        copyReplica(replica);
                    } catch (SkyshardException failure) {
                        if (isRequired || !failure.getCode().isRetryable()) {
                            throw failure;
                        }
                        failuresByWorker.put(replica.workerId(), String.valueOf(failure.getMessage()));
                    }
                    return replica;
                }))
                .toList();
    }

    private void copyReplica(Replica replica) {
        List<NodeInfo> sources = ImmutableList.copyOf(services.iteratePeers(listHolderIds(replica.unit()).stream()));
        for (StoredFile file : listNewFiles(replica.unit())) {
            NodeInfo target = services.membership()
                    .findNode(replica.workerId())
                    .orElseThrow(() ->
                            new SkyshardException(ErrorCode.UNAVAILABLE, "worker " + replica.workerId() + " is down"));
            services.remoteFiles().copyFile(target, CatalogFiles.describeFile(file), sources);
        }
        receiverIdsByUnit
                .computeIfAbsent(replica.unit(), _ -> ConcurrentHashMap.newKeySet())
                .add(replica.workerId());
    }
}
