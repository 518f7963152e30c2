package org.skyshard.cluster.release;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaMoves;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

/**
 * The replicas of a value-added catalog that is being staged. It gets its parent's placement in the commit, and that may
 * have changed since the load wrote the files. For one thread.
 */
final class DependentReplicas {
    private static final int CONCURRENT_COPY_COUNT = 32;

    private record Replica(int unit, String workerId) {}

    private final ReleaseServices services;
    private final ReleaseManifest manifest;
    private final Placement verifiedPlacement;
    private final Set<Replica> copiedReplicas = ConcurrentHashMap.newKeySet();

    DependentReplicas(ReleaseServices services, ReleaseManifest manifest, Placement verifiedPlacement) {
        this.services = services;
        this.manifest = manifest;
        this.verifiedPlacement = verifiedPlacement;
    }

    /**
     * Returns once every worker of the parent's current placement has verified and synced its files. If it has to copy any, it
     * also copies for the unfinished moves, since the commit would otherwise conflict until all moves have finished.
     */
    void followMoves(ReplicaMoves parentMoves) {
        List<Replica> requiredReplicas = listMissingReplicas(parentMoves.current());
        if (!requiredReplicas.isEmpty()) {
            copyReplicas(requiredReplicas, true);
            copyReplicas(listMissingReplicas(parentMoves.target()), false);
        }
    }

    private List<Replica> listMissingReplicas(Placement placement) {
        return IntStream.range(0, manifest.getUnitCount())
                .boxed()
                .flatMap(unit -> placement.getReplicas(unit).stream().map(id -> new Replica(unit, id)))
                .filter(replica -> !verifiedPlacement.isAssigned(replica.unit(), replica.workerId())
                        && !copiedReplicas.contains(replica))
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
                    }
                    return replica;
                }))
                .toList();
    }

    private void copyReplica(Replica replica) {
        List<NodeInfo> sources =
                ImmutableList.copyOf(services.iteratePeers(verifiedPlacement.getReplicas(replica.unit()).stream()));
        for (StoredFile file : manifest.getUnitFiles(replica.unit())) {
            NodeInfo target = services.membership()
                    .findNode(replica.workerId())
                    .orElseThrow(() ->
                            new SkyshardException(ErrorCode.UNAVAILABLE, "worker " + replica.workerId() + " is down"));
            services.remoteFiles().copyFile(target, CatalogFiles.describeFile(file), sources);
        }
        copiedReplicas.add(replica);
    }
}
