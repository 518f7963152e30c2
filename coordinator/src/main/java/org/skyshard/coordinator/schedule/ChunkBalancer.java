package org.skyshard.coordinator.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.coordinator.assignment.ChunkOwners;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TransferOffer;
import org.skyshard.exchange.protocol.YieldRequest;

/**
 * Lets the workers that have finished a scan take chunks from the replicas that have not. The late worker decides, since only it knows
 * which chunks it has begun. This needs no estimate of a worker's speed, and so covers every cause of slowness.
 */
final class ChunkBalancer {
    private static final long MINIMUM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A peer with other work is offered only this long after half of the workers have finished, which is beyond their usual noise. */
    private static final long BUSY_PEER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final double MINIMUM_LATE_SHARE = 0.05;

    /** A task is late only after the typical time of this many chunks. Two workers would otherwise pass a chunk to and fro. */
    private static final int MINIMUM_LATE_CHUNK_COUNT = 3;

    /** The tasks of a stage that one worker has finished. */
    private record Pace(long busyNanos, int chunkCount) {
        long getNanosPerChunk() {
            return busyNanos / chunkCount;
        }

        Pace add(Pace later) {
            return new Pace(busyNanos + later.busyNanos, chunkCount + later.chunkCount);
        }
    }

    private static final class StageState {
        final Map<String, Pace> pacesByWorker = new HashMap<>();
        Pace totalPace = new Pace(0, 0);
        boolean hasIdleWorker;
        boolean isHalfFinished;
        long halfFinishedNanos;
        long checkNanos;
    }

    private final QuerySpecification query;
    private final SchedulerEnvironment environment;
    private final UnitAssigner assigner;
    private final Map<StageExecution, StageState> states = new LinkedHashMap<>();

    ChunkBalancer(QuerySpecification query, SchedulerEnvironment environment) {
        this.query = query;
        this.environment = environment;
        assigner = new UnitAssigner(query, environment);
    }

    /** Call it after the stage has handled the event. */
    void handleEvent(Task task, TaskEvent event) {
        if (event.hasBacklogNanos()) {
            recordBacklog(task, event.getBacklogNanos());
        }
        StageExecution stage = task.stage;
        if (!event.getLast() || task.producedUnitCount == 0 || !stage.isChunkStage() || query.interactive()) {
            return;
        }
        StageState state = states.computeIfAbsent(stage, _ -> new StageState());
        Pace pace = new Pace(task.eventNanos - task.startNanos, task.producedUnitCount);
        state.pacesByWorker.merge(task.getNodeId(), pace, Pace::add);
        state.totalPace = state.totalPace.add(pace);
        state.hasIdleWorker |= event.getBacklogNanos() == 0;
        if (!state.isHalfFinished && state.pacesByWorker.size() >= stage.countBusyNodes()) {
            state.isHalfFinished = true;
            state.halfFinishedNanos = task.eventNanos;
        }
        offerPeers(stage, state);
    }

    void recordBacklog(Task task, long backlogNanos) {
        environment.getWorkerLoads().recordBacklog(task.getNodeId(), backlogNanos, task.eventNanos);
    }

    /** The worker stays the owner of one chunk, since it gets chunks back only after it has finished a task. */
    void recordMove(Task task, RoaringBitmap chunks, String successorId) {
        StageSource source = query.getSource(task.stage);
        ChunkOwners owners = environment.getWorkerLoads().getOwners();
        RoaringBitmap others = RoaringBitmap.and(
                source.replicas().getChunks(task.getNodeId()),
                Objects.requireNonNull(query.stageChunks().get(task.stage.id)).chunks());
        others.andNot(chunks);
        boolean ownsOtherChunk = others.stream()
                .anyMatch(chunk -> task.getNodeId()
                        .equals(Objects.requireNonNullElseGet(
                                owners.findOwner(source.passKey(), chunk),
                                () -> source.replicas().getWorkers(chunk).getFirst())));
        owners.recordMove(
                source.passKey(),
                ownsOtherChunk ? chunks : chunks.limit(Math.max(0, chunks.getCardinality() - 1)),
                successorId,
                environment.getNanos());
    }

    /** Makes the offers that have become due, and gives the workers that have returned their pending chunks back. */
    void balanceChunks() {
        states.forEach(this::offerPeers);
        environment
                .getWorkerLoads()
                .getDisplacedChunks()
                .removeDueChunks(environment)
                .forEach((location, chunks) -> environment.requestYield(
                        location.peerId(),
                        YieldRequest.newBuilder()
                                .setManifestHash(location.manifestHash())
                                .setChunks(UnitSets.encode(chunks))
                                .setForced(true)
                                .build()));
    }

    private void offerPeers(StageExecution stage, StageState state) {
        long nanos = environment.getNanos();
        TransferOffers offers = environment.getWorkerLoads().getOffers();
        // The less budget is left, the fewer of the last workers may use it.
        double lateShare = Math.max(MINIMUM_LATE_SHARE, Math.pow(1 - offers.getUsedBudgetShare(nanos), 3) / 2);
        int lateCount = stage.countBusyNodes();
        boolean allowsBusyPeers = state.isHalfFinished
                && nanos - state.halfFinishedNanos >= BUSY_PEER_DELAY_NANOS
                && lateCount <= Math.ceil(lateShare * (lateCount + state.pacesByWorker.size()));
        if (!allowsBusyPeers && !state.hasIdleWorker
                || Math.abs(nanos - state.checkNanos) < MINIMUM_INTERVAL_NANOS
                || !offers.hasTransferBudget(nanos)) {
            return;
        }
        state.checkNanos = nanos;
        String passKey = query.getSource(stage).passKey();
        List<Task> lateTasks = stage.tasks.stream()
                .filter(task -> !task.hedged
                        && nanos - task.startNanos >= MINIMUM_LATE_CHUNK_COUNT * state.totalPace.getNanosPerChunk()
                        && nanos - task.nextOfferNanos >= 0
                        && offers.isOfferDue(passKey, task.getNodeId(), nanos))
                .sorted(Comparator.comparingInt(task -> -task.remainingUnits.getCardinality()))
                .toList();
        for (Task task : lateTasks) {
            // About half the time of a chunk.
            long intervalNanos = Math.max(MINIMUM_INTERVAL_NANOS, (nanos - task.startNanos) / task.unitCount / 2);
            task.nextOfferNanos = nanos + intervalNanos / 2;
            Map<String, RoaringBitmap> chunksByPeer = findPeers(task, state, allowsBusyPeers, nanos);
            if (chunksByPeer.isEmpty()) {
                continue;
            }
            TransferOffer.Builder offer =
                    TransferOffer.newBuilder().setQueryId(query.key().getId()).setStageId(stage.id);
            chunksByPeer.forEach((peerId, chunks) -> offer.addPeersBuilder()
                    .setId(peerId)
                    .setChunks(UnitSets.encode(chunks))
                    .setNanosPerChunk(Objects.requireNonNull(state.pacesByWorker.get(peerId))
                            .getNanosPerChunk())
                    .setReservedChunkCount(offers.reservePeer(passKey, peerId, nanos)));
            offers.recordOffer(passKey, task.getNodeId(), nanos, intervalNanos);
            environment.offerTransfer(task.getNodeId(), offer.build());
        }
    }

    /** Returns the replicas that have finished the stage, each with those of the task's remaining chunks that it holds. */
    private Map<String, RoaringBitmap> findPeers(Task task, StageState state, boolean allowsBusyPeers, long nanos) {
        StageExecution stage = task.stage;
        ChunkReplicas replicas = query.getSource(stage).replicas();
        Map<String, RoaringBitmap> chunksByPeer = new LinkedHashMap<>();
        task.remainingUnits.forEach((int chunk) -> {
            for (String peerId : replicas.getWorkers(chunk)) {
                if (state.pacesByWorker.containsKey(peerId) && !stage.hasTaskOn(peerId)) {
                    chunksByPeer
                            .computeIfAbsent(peerId, _ -> new RoaringBitmap())
                            .add(chunk);
                }
            }
        });
        chunksByPeer
                .keySet()
                .removeIf(peerId -> !environment.isReachable(peerId)
                        || environment.getStallNanos(peerId) >= 0
                        || !allowsBusyPeers && environment.getWorkerLoads().estimateBacklogNanos(peerId, nanos) > 0);
        chunksByPeer.forEach((peerId, chunks) -> chunks.and(assigner.getUsableChunks(stage, peerId)));
        chunksByPeer.values().removeIf(RoaringBitmap::isEmpty);
        return chunksByPeer;
    }
}
