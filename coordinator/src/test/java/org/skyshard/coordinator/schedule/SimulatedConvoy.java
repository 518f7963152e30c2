package org.skyshard.coordinator.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Failure;
import org.skyshard.exchange.protocol.Maintenance;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.TransferOffer;
import org.skyshard.exchange.task.SealInterval;

/**
 * A worker of {@link LongJobSimulation}. One read of a chunk serves all scans that need it, and writes 200 MB of shuffle
 * output for each. The tasks of later stages take a fixed time for each partition.
 */
final class SimulatedConvoy {
    static final long CHUNK_READ_NANOS =
            Duration.ofHours(8).toNanos() / (LongJobSimulation.CHUNK_COUNT / LongJobSimulation.WORKER_COUNT);
    private static final long PARTITION_NANOS = Duration.ofMinutes(2).toNanos();
    private static final long OUTPUT_BYTES_PER_CHUNK = 200_000_000;

    final String id;
    long incarnation;
    long downUntilNanos;
    long executionCount;
    long suspectUntilNanos;

    /** Until then, the worker answers probes and accepts tasks, but sends no heartbeat. */
    long silentUntilNanos;

    private final LongJobSimulation simulation;
    private final List<SimulatedTask> tasks = new ArrayList<>();
    private final Map<String, Integer> fileCounts = new HashMap<>();
    private int nextChunk;
    private long chunkReadEndNanos;
    private long backlogNanos;
    private List<SimulatedTask> attachedScans = List.of();

    private final class SimulatedTask {
        final TaskRequest request;
        final Consumer<TaskEvent> listener;
        final RoaringBitmap pendingUnits;
        final RoaringBitmap unsealedUnits = new RoaringBitmap();
        final SealInterval sealInterval;
        final long startNanos = simulation.nanos;
        long sealNanos = startNanos;

        SimulatedTask(TaskRequest request, Consumer<TaskEvent> listener) {
            this.request = request;
            this.listener = listener;
            this.pendingUnits = UnitSets.decode(request.getUnits());
            this.sealInterval = new SealInterval(request, false);
        }

        boolean isScan() {
            return request.getInputsCount() == 0;
        }

        void sealPartial() {
            int unitCount = unsealedUnits.getCardinality();
            sealNanos = simulation.nanos;
            sealInterval.recordPartial(unitCount, 0, sealNanos - startNanos);
            listener.accept(createEvent()
                    .setPartial(Partial.newBuilder()
                            .setName(createName(request))
                            .setUnits(UnitSets.encode(unsealedUnits))
                            .setRowCount(unitCount)
                            .setByteCount(unitCount * OUTPUT_BYTES_PER_CHUNK)
                            .setExecutionNanos(unitCount * (isScan() ? CHUNK_READ_NANOS : PARTITION_NANOS))
                            .setHolderId(id)
                            .setHolderIncarnation(incarnation))
                    .build());
            unsealedUnits.clear();
        }

        void endTask(TaskEvent.Builder event) {
            tasks.remove(this);
            listener.accept(event.setLast(true).build());
        }
    }

    SimulatedConvoy(LongJobSimulation simulation, String id) {
        this.simulation = simulation;
        this.id = id;
    }

    boolean isUp() {
        return simulation.nanos >= downUntilNanos;
    }

    /** A null event is a broken connection. */
    void killProcess(long restartNanos) {
        downUntilNanos = restartNanos;
        incarnation++;
        tasks.forEach(task -> task.listener.accept(null));
        tasks.clear();
        attachedScans = List.of();
    }

    Runnable startTask(TaskRequest request, Consumer<TaskEvent> listener) {
        SimulatedTask task = new SimulatedTask(request, listener);
        tasks.add(task);
        if (request.hasMaintenance()) {
            PartialList.Builder intact = PartialList.newBuilder()
                    .addAllPartials(request.getMaintenance().getPartialsList());
            for (Partial.Builder partial : intact.getPartialsBuilderList()) {
                partial.setHolderId(id).setHolderIncarnation(incarnation).clearReplicas();
                if (request.getMaintenance().getKind() == Maintenance.Kind.COPY) {
                    partial.setName(createName(request)).clearFileNumbers();
                }
            }
            task.endTask(createEvent().setMaintained(intact));
        }
        return () -> tasks.remove(task);
    }

    private String createName(TaskRequest request) {
        return id + "-" + incarnation + "."
                + fileCounts.merge(request.getQuery().getId(), 1, Integer::sum);
    }

    private TaskEvent.Builder createEvent() {
        return TaskEvent.newBuilder()
                .setProgressCount(simulation.nanos)
                .setBacklogNanos(backlogNanos)
                .setStarted(true);
    }

    void advanceTime() {
        if (simulation.nanos < silentUntilNanos) {
            return;
        }
        if (simulation.nanos >= chunkReadEndNanos) {
            beginNextChunkRead();
        }
        TaskEvent heartbeat = createEvent().build();
        for (SimulatedTask task : List.copyOf(tasks)) {
            task.listener.accept(heartbeat);
            if (task.pendingUnits.isEmpty() && !attachedScans.contains(task)) {
                if (!task.unsealedUnits.isEmpty()) {
                    task.sealPartial();
                }
                task.endTask(createEvent());
            } else if (!task.isScan() && simulation.nanos - task.sealNanos >= PARTITION_NANOS) {
                finishPartition(task);
            }
        }
    }

    private void beginNextChunkRead() {
        for (SimulatedTask attachedScan : attachedScans) {
            executionCount++;
            attachedScan.unsealedUnits.add(nextChunk - 1);
            if (simulation.nanos - attachedScan.sealNanos > attachedScan.sealInterval.getNanos(tasks.size())) {
                attachedScan.sealPartial();
            }
        }
        RoaringBitmap pending = listPendingChunks();
        backlogNanos = pending.getCardinality() * CHUNK_READ_NANOS;
        chunkReadEndNanos = (attachedScans.isEmpty() ? simulation.nanos : chunkReadEndNanos)
                + (pending.isEmpty() ? 0 : CHUNK_READ_NANOS);
        int chunk = (int) (pending.nextValue(nextChunk) >= 0 ? pending.nextValue(nextChunk) : pending.nextValue(0));
        nextChunk = chunk + 1;
        attachedScans = tasks.stream()
                .filter(task -> task.isScan() && task.pendingUnits.checkedRemove(chunk))
                .toList();
    }

    private void finishPartition(SimulatedTask task) {
        for (Partial input : task.request.getInputsOrThrow(0).getPartialsList()) {
            if (!simulation.workers.get(input.getHolderId()).isUp()) {
                if (simulation.nanos - task.sealNanos > PARTITION_NANOS + task.request.getInputTimeoutNanos()) {
                    task.endTask(createEvent()
                            .setUnreadablePartial(input.getName())
                            .setUnreadableCause(Failure.newBuilder().setCode("UNAVAILABLE")));
                }
                return;
            }
        }
        task.unsealedUnits.add(task.pendingUnits.first());
        task.pendingUnits.andNot(task.unsealedUnits);
        task.sealPartial();
    }

    RoaringBitmap listPendingChunks() {
        return RoaringBitmap.or(tasks.stream()
                .filter(SimulatedTask::isScan)
                .map(task -> task.pendingUnits)
                .iterator());
    }

    /** Gives each peer one chunk, if that is sooner by the rule of the production convoy. */
    void transferChunks(TransferOffer offer) {
        for (TransferOffer.Peer peer : offer.getPeersList()) {
            RoaringBitmap pending = listPendingChunks();
            if ((1.5 + peer.getReservedChunkCount()) * peer.getNanosPerChunk()
                    < (1 + pending.getCardinality()) * CHUNK_READ_NANOS) {
                yieldChunks(
                        RoaringBitmap.and(UnitSets.decode(peer.getChunks()), pending)
                                .limit(1),
                        peer.getId());
            }
        }
    }

    void yieldChunks(RoaringBitmap chunks, String successorId) {
        for (SimulatedTask task : tasks) {
            if (task.isScan() && RoaringBitmap.intersects(task.pendingUnits, chunks)) {
                task.listener.accept(createEvent()
                        .setReturned(TaskEvent.ReturnedUnits.newBuilder()
                                .setUnits(UnitSets.encode(RoaringBitmap.and(task.pendingUnits, chunks)))
                                .setSuccessorId(successorId))
                        .build());
                task.pendingUnits.andNot(chunks);
            }
        }
    }

    int getTaskCount() {
        return tasks.size();
    }
}
