package org.skyshard.cluster.release;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.skyshard.cluster.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.PlacementRebalancer;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores replication and balance. It publishes a target placement, waits until the workers have copied and verified
 * their new units, and then makes the completed units' new replicas visible to queries. Workers delete a former replica
 * only later. Every coordinator tracks absences, and the one with the lowest ID acts; a second actor is harmless,
 * because each step compares and sets the catalog. Called by one thread.
 */
final class ReplicationManager {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicationManager.class);

    /** Everything that a plan depends on. */
    private record PlanInputs(
            String placementName, List<NodeInfo> eligible, Set<String> evacuatedIds, Set<String> liveIds) {}

    private record Progress(String targetName, PlanInputs inputs, int incompleteCount, long changedNanos) {}

    private final ReleaseServices services;
    private final CatalogFiles catalogFiles;
    private final CatalogStore store;
    private final Duration repairDelay;

    /** A move without progress for this long is committed as far as it got, and planned again. */
    private final Duration stallTimeout;

    private final Map<String, Long> absentSinceNanos = new HashMap<>();
    private final Map<String, PlanInputs> settledInputsByHash = new HashMap<>();
    private final Map<String, Progress> progressByHash = new HashMap<>();

    ReplicationManager(ReleaseServices services, CatalogFiles catalogFiles) {
        this.services = services;
        this.catalogFiles = catalogFiles;
        store = new CatalogStore(services.metadata());
        repairDelay = services.settings().getDuration("repair.delay", Duration.ofSeconds(60));
        stallTimeout = services.settings().getDuration("repair.stall_timeout", Duration.ofSeconds(60));
    }

    void runMaintenance(CatalogSnapshot snapshot) {
        if (!services.membership().isConnected()) {
            absentSinceNanos.clear();
            return;
        }
        List<NodeInfo> workers = services.membership().getWorkers();
        Set<String> liveIds = workers.stream().map(NodeInfo::id).collect(Collectors.toSet());
        absentSinceNanos.keySet().removeAll(liveIds);
        List<String> drainingIds = snapshot.catalog().getDrainingWorkerIdsList();
        List<NodeInfo> eligible = workers.stream()
                .filter(worker -> !drainingIds.contains(worker.id()))
                .toList();
        boolean isLeader = services.membership().getCoordinators().stream()
                .limit(1)
                .anyMatch(node -> node.id().equals(services.localNode().id()));
        for (ReleaseRecord release : snapshot.listCompleteReleases()) {
            try {
                Placement placement = catalogFiles.loadPlacement(release.getPlacement());
                Set<String> evacuatedIds = new HashSet<>(drainingIds);
                placement.getWorkerIds().stream()
                        .filter(id -> !liveIds.contains(id) && isLost(id))
                        .forEach(evacuatedIds::add);
                PlanInputs inputs = new PlanInputs(release.getPlacement().getName(), eligible, evacuatedIds, liveIds);
                if (isLeader && release.hasTargetPlacement()) {
                    advanceMove(release, placement, inputs);
                } else if (isLeader && CatalogSnapshot.getState(release) != ReleaseState.DROPPING) {
                    planMove(release, placement, inputs);
                }
            } catch (SkyshardException failure) {
                LOG.warn("cannot maintain the replication of release {}: {}", release.getName(), failure.getMessage());
            }
        }
    }

    private boolean isLost(String absentWorkerId) {
        long now = System.nanoTime();
        return now - absentSinceNanos.computeIfAbsent(absentWorkerId, _ -> now) >= repairDelay.toNanos();
    }

    private void planMove(ReleaseRecord release, Placement placement, PlanInputs inputs) {
        if (inputs.equals(settledInputsByHash.get(release.getManifestHash()))) {
            return;
        }
        long[] unitBytes = CatalogFiles.computeUnitBytes(catalogFiles.loadManifest(release));
        Optional<Placement> target = PlacementRebalancer.planPlacement(
                placement, unitBytes, inputs.eligible(), inputs.liveIds(), inputs.evacuatedIds());
        if (target.isEmpty()) {
            settledInputsByHash.put(release.getManifestHash(), inputs);
            return;
        }
        LOG.info("moving replicas of release {}; evacuated workers: {}", release.getName(), inputs.evacuatedIds());
        FileReferenceMessage reference = catalogFiles.writePlacement(release.getDirectory(), target.get());
        replacePlacements(release, builder -> builder.setTargetPlacement(reference));
    }

    private void advanceMove(ReleaseRecord release, Placement placement, PlanInputs inputs) {
        Placement target = catalogFiles.loadPlacement(release.getTargetPlacement());
        Map<String, List<Integer>> newUnitsByWorker = new HashMap<>();
        for (int unit = 0; unit < target.getUnitCount(); unit++) {
            List<String> currentReplicas = placement.getReplicas(unit);
            for (String workerId : target.getReplicas(unit)) {
                if (!currentReplicas.contains(workerId)) {
                    newUnitsByWorker
                            .computeIfAbsent(workerId, _ -> new ArrayList<>())
                            .add(unit);
                }
            }
        }
        Set<Integer> incompleteUnits = new HashSet<>();
        Concurrency.mapInParallel(
                        newUnitsByWorker.entrySet(),
                        entry -> fetchMissingUnits(release, entry.getKey()).orElse(entry.getValue()))
                .forEach(incompleteUnits::addAll);
        Progress progress = updateProgress(release, inputs, incompleteUnits.size());
        // A move that achieved nothing would be planned identically, and leave two placement files, again and again.
        boolean replanningHelps = !progress.inputs().equals(inputs)
                || !newUnitsByWorker.values().stream().allMatch(incompleteUnits::containsAll);
        boolean abandon = (replanningHelps && System.nanoTime() - progress.changedNanos() > stallTimeout.toNanos())
                || !inputs.liveIds().containsAll(newUnitsByWorker.keySet());
        if (!incompleteUnits.isEmpty() && !abandon) {
            return;
        }
        FileReferenceMessage merged = incompleteUnits.isEmpty()
                ? release.getTargetPlacement()
                : catalogFiles.writePlacement(
                        release.getDirectory(),
                        PlacementRebalancer.mergePlacements(placement, target, incompleteUnits));
        replacePlacements(release, builder -> builder.setPlacement(merged).clearTargetPlacement());
        LOG.info(
                "committed a new placement of release {}; incomplete units: {}",
                release.getName(),
                incompleteUnits.size());
    }

    private Progress updateProgress(ReleaseRecord release, PlanInputs inputs, int incompleteCount) {
        Progress progress = progressByHash.get(release.getManifestHash());
        String targetName = release.getTargetPlacement().getName();
        if (progress == null || !progress.targetName().equals(targetName)) {
            progress = new Progress(targetName, inputs, incompleteCount, System.nanoTime());
        } else if (incompleteCount < progress.incompleteCount()) {
            progress = new Progress(targetName, progress.inputs(), incompleteCount, System.nanoTime());
        }
        progressByHash.put(release.getManifestHash(), progress);
        return progress;
    }

    private Optional<List<Integer>> fetchMissingUnits(ReleaseRecord release, String workerId) {
        try {
            return services.membership()
                    .findNode(workerId)
                    .map(worker -> services.createReplicaStub(worker)
                            .withDeadlineAfter(Duration.ofSeconds(10))
                            .getMissingUnits(release)
                            .getUnitsList());
        } catch (StatusRuntimeException _) {
            return Optional.empty();
        }
    }

    /** Applies {@code change} only if the release still has the placements of {@code expected}. */
    private void replacePlacements(ReleaseRecord expected, UnaryOperator<ReleaseRecord.Builder> change) {
        store.updateCatalog(snapshot -> snapshot
                .findByHash(expected.getManifestHash())
                .filter(release -> release.getPlacement().equals(expected.getPlacement())
                        && release.getTargetPlacement().equals(expected.getTargetPlacement()))
                .map(release -> snapshot.createUpdate(
                        snapshot.putRelease(change.apply(release.toBuilder()).build())))
                .stream()
                .toList());
    }
}
