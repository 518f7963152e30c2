package org.skyshard.cluster.release;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaIndex;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.VerifiedReplicas;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

/** The replicas of the files that a derived release, which is being staged, shares with its base. For one staging attempt. */
final class InheritedReplicas {
    private static final int CONCURRENT_UNIT_COUNT = 32;

    private final ReleaseServices services;
    private final ReleaseManifest manifest;

    /** The workers that have failed a copy, as with a full disk. They get only files of which no replica is verified. */
    private final Set<String> failedIds = ConcurrentHashMap.newKeySet();

    InheritedReplicas(ReleaseServices services, ReleaseManifest manifest) {
        this.services = services;
        this.manifest = manifest;
    }

    /**
     * Asks the workers which replicas of {@code base} are verified, as a health check does, and has them checksum or fetch the others.
     * Fails with UNAVAILABLE if an inherited file has no verified replica afterwards, unless one of its workers is down.
     */
    void verifyReplicas(CatalogFiles catalogFiles, ReleaseRecord base) {
        ReplicaMonitor.PollResult poll = new ReplicaMonitor(services).refreshWorkers();
        Map<String, VerifiedReplicas> replicasByWorker = poll.selectReplicas(base);
        List<String> workerIds =
                services.membership().getWorkers().stream().map(NodeInfo::id).toList();
        workerIds.stream().filter(id -> !replicasByWorker.containsKey(id)).forEach(failedIds::add);
        restoreFiles(
                manifest.getReplicatedFiles(),
                workerIds,
                replicasByWorker.entrySet().stream()
                        .filter(entry -> !entry.getValue().getLacksReplicatedTables())
                        .map(Map.Entry::getKey)
                        .toList());
        if (manifest.getBase().getSharesUnits()) {
            int[] baseUnits = BaseUnits.mapUnits(catalogFiles.loadManifest(base), manifest);
            Placement placement = catalogFiles.loadPlacement(base.getPlacement());
            ReplicaIndex index = poll.getIndex(base);
            var _ = IntStream.range(0, manifest.getUnitCount())
                    .boxed()
                    .gather(Gatherers.mapConcurrent(CONCURRENT_UNIT_COUNT, unit -> {
                        restoreFiles(
                                manifest.getUnitFiles(unit),
                                placement.getReplicas(baseUnits[unit]),
                                index.listHolders(baseUnits[unit]));
                        return unit;
                    }))
                    .toList();
        }
    }

    private void restoreFiles(List<StoredFile> files, List<String> assignedIds, List<String> holderIds) {
        List<NodeInfo> targets =
                ImmutableList.copyOf(services.iteratePeers(assignedIds.stream().filter(id -> !holderIds.contains(id))));
        for (StoredFile file : files) {
            if (!manifest.isOwnFile(file.name())) {
                restoreFile(file, targets, assignedIds, holderIds);
            }
        }
    }

    private void restoreFile(
            StoredFile file, List<NodeInfo> targets, List<String> assignedIds, List<String> holderIds) {
        boolean hasReplica = !holderIds.isEmpty();
        String lastFailure = "";
        for (NodeInfo target : targets) {
            try {
                if (!hasReplica || !failedIds.contains(target.id())) {
                    services.remoteFiles().copyFile(target, CatalogFiles.describeFile(file), listSources(holderIds));
                    hasReplica = true;
                }
            } catch (SkyshardException failure) {
                if (!failure.getCode().isRetryable()) {
                    throw failure;
                }
                failedIds.add(target.id());
                lastFailure = "; " + target.id() + ": " + failure.getMessage();
            }
        }
        if (!hasReplica && targets.size() == assignedIds.size()) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "the workers " + assignedIds + " have no verified replica of " + file.name() + ", which release "
                            + manifest.getName() + " shares with its base; see 'skyshard cluster health'"
                            + lastFailure);
        }
    }

    /** An earlier append may have stored a file on any worker. */
    private List<NodeInfo> listSources(List<String> holderIds) {
        return ImmutableList.copyOf(services.iteratePeers(Stream.concat(
                        holderIds.stream(),
                        services.membership().getWorkers().stream().map(NodeInfo::id))
                .distinct()));
    }
}
