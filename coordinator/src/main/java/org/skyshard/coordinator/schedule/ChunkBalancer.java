package org.skyshard.coordinator.schedule;

import com.google.common.collect.Comparators;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.Backlogs;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.PrioritizeRequest;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.YieldRequest;

/** Finds the peers from which a worker with a short backlog should take chunks, and keeps the workers' order of scans equal. */
final class ChunkBalancer {
    private static final int MAXIMUM_ASKED_PEER_COUNT = 8;

    private final QuerySpecification query;
    private final SchedulerEnvironment environment;

    ChunkBalancer(QuerySpecification query, SchedulerEnvironment environment) {
        this.query = query;
        this.environment = environment;
    }

    void handleEvent(Task task, TaskEvent event) {
        if (event.hasBacklogNanos()) {
            recordBacklog(task, event.getBacklogNanos());
        }
        if (event.getPrioritized()) {
            environment.prioritizeScan(
                    task.stage.tasks.stream().map(Task::getNodeId).distinct().toList(),
                    PrioritizeRequest.newBuilder()
                            .setQueryId(query.key().getId())
                            .setStageId(task.stage.id)
                            .build());
        }
        if (event.getRequestsChunks() && environment.getWorkerLoads().hasTransferBudget(task.eventNanos)) {
            requestChunks(task.stage, task.getNodeId(), event.getBacklogNanos());
        }
    }

    void recordBacklog(Task task, long backlogNanos) {
        task.reportedBacklog = true;
        environment.getWorkerLoads().recordBacklog(task.getNodeId(), backlogNanos, task.eventNanos);
    }

    void recordTransfer(StageExecution stage, RoaringBitmap chunks, String successorId) {
        chunks.forEach((int chunk) -> environment
                .getWorkerLoads()
                .recordTransfer(query.getSource(stage).getManifestHash(), chunk, successorId, environment.getNanos()));
    }

    /** Gives the workers that have returned their pending chunks back, since newer scans read those chunks there. */
    void returnDisplacedChunks() {
        environment
                .getWorkerLoads()
                .getDisplacedChunks()
                .removeDueChunks(environment)
                .forEach((location, chunks) -> environment.requestYield(
                        List.of(location.peerId()),
                        YieldRequest.newBuilder()
                                .setManifestHash(location.manifestHash())
                                .setChunks(UnitSets.encode(chunks))
                                .setForced(true)
                                .build()));
    }

    private void requestChunks(StageExecution stage, String workerId, long backlogNanos) {
        RoaringBitmap heldChunks = stage.failures.removeFailedUnits(
                workerId, query.getSource(stage).replicas().getChunks(workerId));
        List<String> peerIds = estimatePeerBacklogs(stage, heldChunks).entrySet().stream()
                .filter(peer ->
                        !peer.getKey().equals(workerId) && Backlogs.justifiesTransfer(peer.getValue(), backlogNanos, 1))
                .collect(Comparators.greatest(MAXIMUM_ASKED_PEER_COUNT, Map.Entry.<String, Long>comparingByValue()))
                .stream()
                .map(Map.Entry::getKey)
                .toList();
        if (!peerIds.isEmpty()) {
            environment.requestYield(
                    peerIds,
                    YieldRequest.newBuilder()
                            .setManifestHash(query.getSource(stage).getManifestHash())
                            .setSuccessorId(workerId)
                            .setSuccessorBacklogNanos(backlogNanos)
                            .setChunks(UnitSets.encode(heldChunks))
                            .build());
        }
    }

    /** A task that has reported no backlog yet is assumed to be half finished. */
    private Map<String, Long> estimatePeerBacklogs(StageExecution stage, RoaringBitmap heldChunks) {
        long nanos = environment.getNanos();
        Map<String, Long> backlogs = new HashMap<>();
        heldChunks.forEach((int chunk) -> query.getSource(stage)
                .replicas()
                .getWorkers(chunk)
                .forEach(peerId -> backlogs.computeIfAbsent(
                        peerId, _ -> environment.getWorkerLoads().estimateBacklogNanos(peerId, nanos))));
        for (Task task : stage.tasks) {
            if (!task.reportedBacklog) {
                backlogs.computeIfPresent(task.getNodeId(), (_, backlog) -> Math.max(backlog, nanos - task.startNanos));
            }
        }
        return backlogs;
    }
}
