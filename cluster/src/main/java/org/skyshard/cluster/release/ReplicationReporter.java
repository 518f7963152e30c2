package org.skyshard.cluster.release;

import com.google.common.collect.Maps;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.RepairHolds;
import org.skyshard.cluster.placement.ReplicaIndex;
import org.skyshard.cluster.placement.ReplicaMoves;
import org.skyshard.cluster.placement.ReplicaPolicy;
import org.skyshard.cluster.proto.DegradedUnit;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.PartialReplica;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReleaseReplication;
import org.skyshard.cluster.proto.ReplicaStatus;
import org.skyshard.cluster.proto.ReplicationReport;
import org.skyshard.cluster.proto.ReplicationServiceGrpc;
import org.skyshard.cluster.proto.VerifiedReplicas;
import org.skyshard.cluster.proto.WorkerReplication;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.SkyshardException;

/** Counts the verified replicas of each unit, for operators and metrics. Thread-safe. */
final class ReplicationReporter extends ReplicationServiceGrpc.ReplicationServiceImplBase {
    private final Membership membership;
    private final MetadataStore metadata;
    private final CatalogFiles catalogFiles;
    private final ReplicaMonitor monitor;
    private final Supplier<CatalogSnapshot> snapshots;
    private volatile ReplicationReport lastReport = ReplicationReport.getDefaultInstance();

    /** The fields of the report that the last plan has set. */
    private volatile ReplicationReport planReport = ReplicationReport.getDefaultInstance();

    private List<Object> lastInputs = List.of();

    ReplicationReporter(
            ReleaseServices services,
            CatalogFiles catalogFiles,
            ReplicaMonitor monitor,
            Supplier<CatalogSnapshot> snapshots) {
        membership = services.membership();
        metadata = services.metadata();
        this.catalogFiles = catalogFiles;
        this.monitor = monitor;
        this.snapshots = snapshots;
        services.counters()
                .registerGauge(
                        "units_under_replicated",
                        () -> sumOverReleases(ReleaseReplication::getUnderReplicatedUnitCount));
        services.counters()
                .registerGauge("units_unavailable", () -> sumOverReleases(ReleaseReplication::getUnavailableUnitCount));
        services.counters().registerGauge("replica_bytes_blocked", () -> planReport.getBlockedBytes());
        services.counters()
                .registerGauge("replica_bytes_moving", () -> sumOverReleases(ReleaseReplication::getMovingBytes));
    }

    /** Never answers from an earlier poll, because an operator acts on the report by stopping a worker. */
    @Override
    public void getReplicationReport(EmptyMessage request, StreamObserver<ReplicationReport> observer) {
        RpcErrors.sendResponse(observer, () -> {
            ReplicaMonitor.PollResult poll = monitor.refreshWorkers();
            CatalogSnapshot snapshot = snapshots.get();
            return addUnsafeCounts(updateReport(snapshot, poll), snapshot, poll);
        });
    }

    private ReplicationReport addUnsafeCounts(
            ReplicationReport report, CatalogSnapshot snapshot, ReplicaMonitor.PollResult poll) {
        ReplicaPolicy policy = new ReplicaPolicy(
                membership.getWorkers(), Set.copyOf(snapshot.catalog().getDrainingWorkerIdsList())::contains, metadata);
        ReplicationReport.Builder result =
                report.toBuilder().mergeFrom(planReport).putAllMaintenanceEndMillis(snapshot.mapMaintenanceEnds());
        poll.statuses().forEach((node, status) -> result.putAvailableBytes(node.id(), status.getAvailableBytes()));
        for (ReleaseReplication.Builder replication : result.getReleasesBuilderList()) {
            if (replication.getIsUnreadable()) {
                // A drain waits for this flag, since any worker may hold the release's units.
                replication.setHasUnsafeReplicatedTables(true);
                continue;
            }
            ReleaseRecord release = snapshot.getByName(replication.getName());
            Placement placement = catalogFiles.loadPlacement(release.getPlacement());
            ReplicaIndex index = poll.getIndex(release);
            replication.setUnsafeUnitCount((int) IntStream.range(0, placement.getUnitCount())
                    .filter(unit -> !policy.isSafe(
                            placement.getReplicas(unit).stream()
                                    .filter(id -> index.hasReplica(unit, id))
                                    .toList(),
                            placement.getReplicationFactor()))
                    .count());
            replication.setHasUnsafeReplicatedTables(!policy.isSafe(
                    Maps.filterValues(poll.selectReplicas(release), replicas -> !replicas.getLacksReplicatedTables())
                            .keySet(),
                    placement.getReplicationFactor()));
        }
        Map<String, WorkerReplication.Builder> workers =
                Maps.uniqueIndex(result.getWorkersBuilderList(), WorkerReplication.Builder::getId);
        poll.statuses()
                .forEach((node, status) -> Optional.ofNullable(workers.get(node.id()))
                        .ifPresent(worker -> worker.setCopiedBytes(status.getCopiedBytes())));
        return result.build();
    }

    void recordPlan(RepairHolds.Holds holds, long blockedBytes) {
        planReport = ReplicationReport.newBuilder()
                .putAllOutageDelayMillis(Maps.transformValues(holds.outageDelays(), Duration::toMillis))
                .setBlockedBytes(blockedBytes)
                .build();
    }

    ReplicationReport getLastReport() {
        return lastReport;
    }

    /** Uses the latest catalog, since the last report may lack a release that has just been loaded. */
    Map<String, Long> measureStoredBytes() {
        return updateReport(snapshots.get(), monitor.getLastResult()).getWorkersList().stream()
                .collect(Collectors.toMap(WorkerReplication::getId, WorkerReplication::getStoredBytes));
    }

    /** See {@link ReleaseCatalog#countUnavailableUnits}. */
    int countUnavailableUnits(String releaseName) {
        if (countUnavailableUnits(lastReport, releaseName) == 0) {
            return 0;
        }
        CatalogSnapshot snapshot = snapshots.get();
        return countUnavailableUnits(updateReport(snapshot, monitor.refreshWorkers()), releaseName);
    }

    private static int countUnavailableUnits(ReplicationReport report, String releaseName) {
        return report.getReleasesList().stream()
                .filter(replication -> replication.getName().equals(releaseName))
                .mapToInt(ReleaseReplication::getUnavailableUnitCount)
                .sum();
    }

    synchronized ReplicationReport updateReport(CatalogSnapshot snapshot, ReplicaMonitor.PollResult poll) {
        List<NodeInfo> liveWorkers = membership.getWorkers();
        List<Object> inputs = List.of(
                snapshot.version(), liveWorkers, Maps.transformValues(poll.statuses(), ReplicaStatus::getFingerprint));
        if (!inputs.equals(lastInputs)
                || lastReport.getReleasesList().stream().anyMatch(ReleaseReplication::getIsUnreadable)) {
            SortedMap<String, WorkerReplication.Builder> workers = new TreeMap<>();
            for (NodeInfo worker : liveWorkers) {
                ReplicaStatus status = poll.statuses().getOrDefault(worker, ReplicaStatus.getDefaultInstance());
                getWorker(workers, worker.id())
                        .setLive(true)
                        .setWeight(worker.weight())
                        .setLacksJobSpace(status.getLacksJobSpace())
                        .setReadOnly(status.getReadOnly())
                        .setHungFile(status.getHungFile())
                        .setHasFailedDisk(status.getHasFailedDisk())
                        .setUnresponsive(!poll.statuses().containsKey(worker));
            }
            snapshot.catalog()
                    .getDrainingWorkerIdsList()
                    .forEach(id -> getWorker(workers, id).setDraining(true));
            ReplicationReport.Builder report = ReplicationReport.newBuilder();
            for (ReleaseRecord release : snapshot.listCompleteReleases()) {
                report.addReleases(describeReleaseAndWorkers(snapshot, release, poll, workers));
            }
            workers.values().forEach(report::addWorkers);
            lastReport = report.build();
            lastInputs = inputs;
        }
        return lastReport;
    }

    private ReleaseReplication describeReleaseAndWorkers(
            CatalogSnapshot snapshot,
            ReleaseRecord release,
            ReplicaMonitor.PollResult poll,
            Map<String, WorkerReplication.Builder> workers) {
        try {
            long[] unitBytes = catalogFiles.loadAddedBytes(snapshot, release);
            ReleaseReplication replication = describeRelease(release, unitBytes, poll.getIndex(release));
            addWorkerCounts(release, unitBytes, poll, workers);
            return replication;
        } catch (SkyshardException failure) {
            if (!failure.getCode().isRetryable()) {
                throw failure;
            }
            return ReleaseReplication.newBuilder()
                    .setName(release.getName())
                    .setUnitCount(release.getUnitCount())
                    .setReplicationFactor(release.getReplicationFactor())
                    .setUnavailableUnitCount(release.getUnitCount())
                    .setIsUnreadable(true)
                    .build();
        }
    }

    private long sumOverReleases(ToLongFunction<ReleaseReplication> field) {
        return lastReport.getReleasesList().stream().mapToLong(field).sum();
    }

    private static WorkerReplication.Builder getWorker(
            Map<String, WorkerReplication.Builder> workers, String workerId) {
        return workers.computeIfAbsent(
                workerId, id -> WorkerReplication.newBuilder().setId(id));
    }

    private ReleaseReplication describeRelease(ReleaseRecord release, long[] unitBytes, ReplicaIndex index) {
        ReplicaMoves moves = catalogFiles.loadMoves(release);
        Placement placement = moves.current();
        ReleaseReplication.Builder report = ReleaseReplication.newBuilder();
        int underReplicatedCount = 0;
        int unavailableCount = 0;
        for (int unit = 0; unit < unitBytes.length; unit++) {
            int replicaCount = index.countPlacedReplicas(unit, placement);
            unavailableCount += replicaCount == 0 ? 1 : 0;
            underReplicatedCount += replicaCount > 0 && replicaCount < placement.getReplicationFactor() ? 1 : 0;
            if (replicaCount < placement.getReplicaCount()) {
                report.addDegradedUnits(DegradedUnit.newBuilder().setUnit(unit).setReplicaCount(replicaCount));
            }
        }
        return report.setName(release.getName())
                .setUnitCount(unitBytes.length)
                .setChunkCount(catalogFiles.loadLayout(release).chunkCount())
                .setReplicationFactor(placement.getReplicationFactor())
                .setUnderReplicatedUnitCount(underReplicatedCount)
                .setUnavailableUnitCount(unavailableCount)
                .setMoving(release.hasTargetPlacement())
                .setMovingBytes(moves.streamMovingUnits()
                        .mapToLong(unit ->
                                unitBytes[unit] * moves.listReceivers(unit).size())
                        .sum())
                .build();
    }

    private void addWorkerCounts(
            ReleaseRecord release,
            long[] unitBytes,
            ReplicaMonitor.PollResult poll,
            Map<String, WorkerReplication.Builder> workers) {
        Placement placement = catalogFiles.loadPlacement(release.getPlacement());
        ReplicaIndex index = poll.getIndex(release);
        List<WorkerReplication.Builder> placedWorkers = placement.getWorkerIds().stream()
                .map(id -> getWorker(workers, id))
                .toList();
        for (int unit = 0; unit < unitBytes.length; unit++) {
            for (int rank = 0; rank < placement.getReplicaCount(); rank++) {
                WorkerReplication.Builder worker = placedWorkers.get(placement.getWorkerIndex(unit, rank));
                worker.setUnitCount(worker.getUnitCount() + 1)
                        .setStoredBytes(worker.getStoredBytes() + unitBytes[unit])
                        .setMissingUnitCount(
                                worker.getMissingUnitCount() + (index.hasReplica(unit, worker.getId()) ? 0 : 1));
            }
        }
        Map<String, VerifiedReplicas> replicasByWorker = poll.selectReplicas(release);
        for (NodeInfo node : poll.statuses().keySet()) {
            VerifiedReplicas replicas = replicasByWorker.get(node.id());
            // A worker that has not loaded the release may have files of any unit.
            IntStream surplusUnits = replicas == null
                    ? IntStream.range(0, unitBytes.length).filter(unit -> !placement.isAssigned(unit, node.id()))
                    : streamSurplusUnits(replicas);
            int requiredCount = (int) surplusUnits
                    .filter(unit -> index.countPlacedReplicas(unit, placement) < placement.getReplicaCount())
                    .count();
            WorkerReplication.Builder worker = getWorker(workers, node.id());
            worker.setRequiredSurplusCount(worker.getRequiredSurplusCount() + requiredCount)
                    .setLacksReplicatedTables(worker.getLacksReplicatedTables()
                            || (replicas != null && replicas.getLacksReplicatedTables()));
        }
        if (!release.getBaseHash().isEmpty() && placement.getReplicaCount() > 1) {
            // A worker that is down may have the second copy of the new files of any unit with one verified replica.
            int singleCopyCount = (int) IntStream.range(0, unitBytes.length)
                    .filter(unit -> index.countPlacedReplicas(unit, placement) == 1)
                    .count();
            workers.values().stream()
                    .filter(worker -> worker.getDraining() && !worker.getLive())
                    .forEach(worker ->
                            worker.setRequiredSurplusCount(worker.getRequiredSurplusCount() + singleCopyCount));
        }
    }

    /** Includes the units of which the worker has only some files. */
    private static IntStream streamSurplusUnits(VerifiedReplicas replicas) {
        return IntStream.concat(
                replicas.getSurplusUnitsList().stream().mapToInt(Integer::intValue),
                replicas.getPartialReplicasList().stream()
                        .filter(PartialReplica::getIsSurplus)
                        .mapToInt(PartialReplica::getUnit));
    }
}
