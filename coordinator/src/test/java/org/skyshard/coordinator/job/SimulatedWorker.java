package org.skyshard.coordinator.job;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.coordinator.job.Simulation.Row;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.protocol.Failure;
import org.skyshard.exchange.protocol.Maintenance;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;

/**
 * A node that follows the task protocol. Scanning a chunk gives one row for each partition, all marked with a number
 * that differs between attempts if the stage is not repeatable; later stages pass their rows on.
 */
final class SimulatedWorker {
    final String id;
    final Set<Integer> corruptChunks = new HashSet<>();
    final Map<String, Partial> files = new TreeMap<>();
    long incarnation;
    boolean alive = true;
    boolean registered = true;
    long pausedUntil;
    long hungUntil;
    private final Simulation simulation;
    private final List<RunningTask> tasks = new ArrayList<>();
    private long progressCount;

    SimulatedWorker(Simulation simulation, String id) {
        this.simulation = simulation;
        this.id = id;
    }

    boolean isResponsive() {
        return alive && simulation.clock.getMillis() >= pausedUntil;
    }

    /** A null event is a broken connection. */
    Runnable startTask(TaskRequest request, Consumer<TaskEvent> listener) {
        RunningTask task = new RunningTask(request, listener);
        if (alive) {
            tasks.add(task);
            simulation.clock.schedule(1 + simulation.random.nextInt(50), task::step);
        } else {
            listener.accept(null);
        }
        // A cancellation arrives late, so events keep coming after it.
        return () -> simulation.clock.schedule(simulation.random.nextInt(3000), () -> tasks.remove(task));
    }

    void kill(boolean closingConnections) {
        alive = false;
        incarnation++;
        if (closingConnections) {
            tasks.forEach(task -> task.listener.accept(null));
        }
        tasks.clear();
    }

    void yieldChunks(ByteString candidates, String successorId) {
        for (RunningTask task : isResponsive() ? tasks : List.<RunningTask>of()) {
            RoaringBitmap chunks = RoaringBitmap.and(task.pendingUnits, UnitSets.decode(candidates))
                    .limit(2);
            if (task.request.getInputsCount() == 0 && !chunks.isEmpty()) {
                task.pendingUnits.andNot(chunks);
                task.send(TaskEvent.newBuilder()
                        .setReturned(TaskEvent.ReturnedUnits.newBuilder()
                                .setUnits(UnitSets.encode(chunks))
                                .setSuccessorId(successorId)
                                .setLasting(chunks.first() % 2 == 0)));
            }
        }
    }

    private final class RunningTask {
        final TaskRequest request;
        final Consumer<TaskEvent> listener;
        final RoaringBitmap pendingUnits;

        RunningTask(TaskRequest request, Consumer<TaskEvent> listener) {
            this.request = request;
            this.listener = listener;
            this.pendingUnits = UnitSets.decode(request.getUnits());
        }

        void step() {
            if (!tasks.contains(this)) {
                return;
            }
            simulation.clock.schedule(1 + simulation.random.nextInt(1500), this::step);
            if (!isResponsive()) {
                return;
            }
            if (simulation.clock.getMillis() < hungUntil) {
                send(TaskEvent.newBuilder());
                return;
            }
            progressCount++;
            if (request.hasMaintenance()) {
                maintainPartials();
            } else if (simulation.errorsByWorker.containsKey(id)) {
                finish(TaskEvent.newBuilder()
                        .setFailure(Failure.newBuilder()
                                .setCode(simulation.errorsByWorker.get(id).name())));
            } else if (pendingUnits.isEmpty()) {
                finish(TaskEvent.newBuilder().setBacklogNanos(0));
            } else if (request.getInputsCount() == 0) {
                scanChunks();
            } else {
                runPartition(pendingUnits.first());
            }
        }

        private void maintainPartials() {
            PartialList.Builder results = PartialList.newBuilder();
            for (Partial partial : request.getMaintenance().getPartialsList()) {
                if (request.getMaintenance().getKind() != Maintenance.Kind.COPY) {
                    results.addPartials(Partials.listFileNames(partial).stream()
                            .filter(files::containsKey)
                            .map(files::get)
                            .reduce(Partials::mergePartials)
                            .orElse(Partial.getDefaultInstance())
                            .toBuilder()
                            .setHolderIncarnation(incarnation));
                } else if (simulation.hasLink(id, partial.getHolderId()) && simulation.isReadable(partial)) {
                    results.addPartials(storePartial(
                            partial.toBuilder().clearFileNumbers().clearReplicas(),
                            simulation.readRows(partial),
                            true));
                } else {
                    finish(TaskEvent.newBuilder()
                            .setFailure(Failure.newBuilder().setCode("UNAVAILABLE")));
                    return;
                }
            }
            finish(TaskEvent.newBuilder().setMaintained(results));
        }

        private Partial storePartial(Partial.Builder partial, List<Row> rows, boolean inFile) {
            partial.setName(id + "-" + incarnation + "." + simulation.payloads.size());
            simulation.payloads.put(partial.getName(), rows);
            if (inFile) {
                files.put(
                        partial.getName(),
                        partial.setHolderId(id)
                                .setHolderIncarnation(incarnation)
                                .build());
            }
            return partial.build();
        }

        private void scanChunks() {
            RoaringBitmap chunks = pendingUnits.limit(1 + simulation.random.nextInt(3));
            if (chunks.contains(0) && simulation.poison != Simulation.Poison.NONE) {
                simulation.poisonCount++;
                if (simulation.poison == Simulation.Poison.HEAP_ERROR) {
                    finish(TaskEvent.newBuilder()
                            .setHeapExhausted(true)
                            .setFailure(Failure.newBuilder().setCode("RESOURCE_EXHAUSTED")));
                } else {
                    send(TaskEvent.newBuilder());
                    kill(true);
                    simulation.clock.schedule(2000, () -> alive = true);
                }
                return;
            }
            pendingUnits.andNot(chunks);
            List<Row> rows = new ArrayList<>();
            for (int chunk : chunks.toArray()) {
                if (corruptChunks.contains(chunk)) {
                    chunks.remove(chunk);
                    send(TaskEvent.newBuilder()
                            .setReturned(TaskEvent.ReturnedUnits.newBuilder()
                                    .setUnits(UnitSets.encode(RoaringBitmap.bitmapOf(chunk)))
                                    .setFailure(Failure.newBuilder()
                                            .setCode("CORRUPT_DATA")
                                            .setMessage("checksum mismatch"))));
                    continue;
                }
                int attempt = simulation.repeatable ? 0 : simulation.random.nextInt(2);
                for (int partition = 0; partition < Simulation.PARTITION_COUNT; partition++) {
                    rows.add(new Row(chunk, partition, attempt));
                }
            }
            sendPartial(chunks, rows);
        }

        private void runPartition(int unit) {
            List<Row> rows = new ArrayList<>();
            for (PartialList input : new TreeMap<>(request.getInputsMap()).values()) {
                for (Partial partial : input.getPartialsList()) {
                    boolean hasLink = simulation.hasLink(id, partial.getHolderId());
                    if (!hasLink || !simulation.isReadable(partial)) {
                        finish(TaskEvent.newBuilder()
                                .setUnreadablePartial(partial.getName())
                                .setUnreadableCause(Failure.newBuilder()
                                        .setCode(
                                                hasLink
                                                                && simulation
                                                                        .workers
                                                                        .get(partial.getHolderId())
                                                                        .isResponsive()
                                                        ? "CORRUPT_DATA"
                                                        : "UNAVAILABLE")));
                        return;
                    }
                    simulation.readRows(partial).stream()
                            .filter(row -> !input.getPartitioned() || row.partition() == unit)
                            .forEach(rows::add);
                }
            }
            pendingUnits.remove(unit);
            sendPartial(RoaringBitmap.bitmapOf(unit), rows);
        }

        private void sendPartial(RoaringBitmap units, List<Row> rows) {
            Partial partial = storePartial(
                    Partial.newBuilder()
                            .setUnits(UnitSets.encode(units))
                            .setRowCount(rows.size())
                            .setByteCount(rows.size() * simulation.bytesPerRow)
                            .setRowChecksum(
                                    request.getComputesRowChecksum()
                                            ? rows.stream()
                                                    .mapToLong(row -> new SplittableRandom(
                                                                    row.chunk() * 2L + row.attempt())
                                                            .nextLong())
                                                    .sum()
                                            : 0),
                    rows,
                    simulation.random.nextBoolean() && !id.startsWith("coordinator") || simulation.hasUnreachableOwner);
            for (int copy = simulation.random.nextInt(20) == 0 ? 2 : 1; copy > 0; copy--) {
                send(TaskEvent.newBuilder().setPartial(partial));
            }
        }

        private void finish(TaskEvent.Builder event) {
            tasks.remove(this);
            send(event.setLast(true));
        }

        void send(TaskEvent.Builder event) {
            listener.accept(
                    event.setProgressCount(progressCount).setStarted(true).build());
        }
    }
}
