package org.skyshard.cluster.release;

import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReleaseReplication;
import org.skyshard.cluster.proto.ReplicationReport;
import org.skyshard.cluster.proto.ReplicationServiceGrpc;
import org.skyshard.cluster.proto.WorkerReplication;
import org.skyshard.cluster.rpc.RpcErrors;

/** Counts the live replicas of each unit, for operators and metrics. Thread-safe. */
final class ReplicationReporter extends ReplicationServiceGrpc.ReplicationServiceImplBase {
    private final Membership membership;
    private final CatalogFiles catalogFiles;
    private final Supplier<CatalogSnapshot> snapshots;
    private volatile ReplicationReport lastReport = ReplicationReport.getDefaultInstance();
    private List<Object> lastInputs = List.of();

    ReplicationReporter(ReleaseServices services, CatalogFiles catalogFiles, Supplier<CatalogSnapshot> snapshots) {
        membership = services.membership();
        this.catalogFiles = catalogFiles;
        this.snapshots = snapshots;
        services.counters()
                .registerGauge(
                        "units_under_replicated",
                        () -> lastReport.getReleasesList().stream()
                                .mapToLong(ReleaseReplication::getUnderReplicatedUnitCount)
                                .sum());
        services.counters()
                .registerGauge(
                        "units_unavailable",
                        () -> lastReport.getReleasesList().stream()
                                .mapToLong(ReleaseReplication::getUnavailableUnitCount)
                                .sum());
    }

    @Override
    public void getReplicationReport(EmptyMessage request, StreamObserver<ReplicationReport> observer) {
        RpcErrors.sendResponse(observer, this::refreshReport);
    }

    synchronized ReplicationReport refreshReport() {
        CatalogSnapshot snapshot = snapshots.get();
        List<NodeInfo> liveWorkers = membership.getWorkers();
        List<Object> inputs = List.of(snapshot.version(), liveWorkers);
        if (!inputs.equals(lastInputs)) {
            SortedMap<String, WorkerReplication.Builder> workers = new TreeMap<>();
            liveWorkers.forEach(worker -> getWorker(workers, worker.id()).setLive(true));
            snapshot.catalog()
                    .getDrainingWorkerIdsList()
                    .forEach(id -> getWorker(workers, id).setDraining(true));
            ReplicationReport.Builder report = ReplicationReport.newBuilder();
            snapshot.listCompleteReleases().forEach(release -> report.addReleases(countReplicas(release, workers)));
            workers.values().forEach(report::addWorkers);
            lastReport = report.build();
            lastInputs = inputs;
        }
        return lastReport;
    }

    private static WorkerReplication.Builder getWorker(
            Map<String, WorkerReplication.Builder> workers, String workerId) {
        return workers.computeIfAbsent(
                workerId, id -> WorkerReplication.newBuilder().setId(id));
    }

    private ReleaseReplication countReplicas(ReleaseRecord release, Map<String, WorkerReplication.Builder> workers) {
        Placement placement = catalogFiles.loadPlacement(release.getPlacement());
        long[] unitBytes = CatalogFiles.computeUnitBytes(catalogFiles.loadManifest(release));
        int underReplicatedCount = 0;
        int unavailableCount = 0;
        for (int unit = 0; unit < unitBytes.length; unit++) {
            int liveCount = 0;
            for (String workerId : placement.getReplicas(unit)) {
                WorkerReplication.Builder worker = getWorker(workers, workerId);
                worker.setUnitCount(worker.getUnitCount() + 1)
                        .setStoredBytes(worker.getStoredBytes() + unitBytes[unit]);
                liveCount += worker.getLive() ? 1 : 0;
            }
            unavailableCount += liveCount == 0 ? 1 : 0;
            underReplicatedCount += liveCount > 0 && liveCount < placement.getReplicationFactor() ? 1 : 0;
        }
        return ReleaseReplication.newBuilder()
                .setName(release.getName())
                .setUnitCount(unitBytes.length)
                .setReplicationFactor(placement.getReplicationFactor())
                .setUnderReplicatedUnitCount(underReplicatedCount)
                .setUnavailableUnitCount(unavailableCount)
                .setMoving(release.hasTargetPlacement())
                .build();
    }
}
