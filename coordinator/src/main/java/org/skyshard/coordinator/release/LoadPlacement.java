package org.skyshard.coordinator.release;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.PlacementPlanner;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.Peer;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.shuffle.Peers;

/** Places a release so that a resumed load keeps the replicas that it has already written. */
final class LoadPlacement {
    private LoadPlacement() {}

    /** Plans for the workers that the load began with, and fits that plan to the present workers and their free space. */
    static Placement createPlacement(long[] unitBytes, LoadSettings settings, LoadSpace space, int replicationFactor) {
        Placement planned = PlacementPlanner.createPlacement(
                unitBytes,
                settings.getWorkersList().stream().map(Peers::toNodeInfo).toList(),
                replicationFactor,
                settings.getWorkersList().stream().collect(Collectors.toMap(Peer::getId, Peer::getStoredBytes)));
        return new PlacementFitter(planned, unitBytes, space).fitPlacement();
    }

    /** Returns whether {@code workers} have a replica of each unit, and a failure domain for each replica of a new file. */
    static boolean isSufficient(Placement placement, List<NodeInfo> workers) {
        Set<String> workerIds = workers.stream().map(NodeInfo::id).collect(Collectors.toSet());
        return workers.stream().map(NodeInfo::failureDomain).distinct().count() >= placement.getReplicaCount()
                && IntStream.range(0, placement.getUnitCount())
                        .allMatch(unit -> placement.getReplicas(unit).stream().anyMatch(workerIds::contains));
    }

    /** Returns the unit's replicas among the workers of an attempt. A parent release's placement may include others. */
    static List<Peer> listPeers(Placement placement, int unit, Map<String, NodeInfo> workersById) {
        List<Peer> peers = placement.getReplicas(unit).stream()
                .flatMap(id -> Stream.ofNullable(workersById.get(id)))
                .map(Peers::toPeer)
                .toList();
        if (peers.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "no replica of chunk " + unit + " is reachable: " + placement.getReplicas(unit));
        }
        return peers;
    }

    /** Returns units that read a table of a stored release. Each has at most {@code chunksPerUnit} chunks, which have the same replicas. */
    static List<UnitRequest> groupStoredChunks(
            Placement placement, IntStream storedChunks, int chunksPerUnit, int table, List<NodeInfo> workers) {
        Map<String, NodeInfo> workersById = Maps.uniqueIndex(workers, NodeInfo::id);
        return storedChunks
                .boxed()
                .collect(Collectors.groupingBy(placement::getReplicas, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(chunks -> Lists.partition(chunks, chunksPerUnit).stream())
                .map(chunks -> UnitRequest.newBuilder()
                        .setTable(table)
                        .addAllReplicas(listPeers(placement, chunks.getFirst(), workersById))
                        .addAllStoredChunks(chunks)
                        .build())
                .toList();
    }
}
