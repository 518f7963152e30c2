package org.skyshard.coordinator.job;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.coordinator.job.MatchSimulation.Pair;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.partial.RetryPolicy;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.task.SimulatedTaskExecutor;
import org.skyshard.executor.api.FrameCodec;

/**
 * A worker of a {@link MatchSimulation}, with the production adoption and the production reader of routed rows. Stage 0 routes
 * the table's rows to chunks, and stage 1 matches them there. All partials are inline.
 */
final class MatchWorker {
    private static final PartialFetcher FETCHER = new PartialFetcher(
            NodeConfiguration.createLocal("worker", NodeRole.WORKER, Path.of("unused"), "", new Settings(Map.of())),
            new Counters(),
            null,
            null,
            null,
            null);

    private final MatchSimulation simulation;
    private final Set<RunningTask> tasks = new HashSet<>();
    private final List<Runnable> disconnectListeners = new ArrayList<>();
    private SimulatedTaskExecutor executor;

    MatchWorker(MatchSimulation simulation) {
        this.simulation = simulation;
        start();
    }

    void start() {
        executor = new SimulatedTaskExecutor(
                this::runTask, action -> simulation.clock.schedule(1, action), simulation.adoptedChunkCount);
    }

    void kill() {
        executor = null;
        tasks.clear();
        disconnectListeners.forEach(Runnable::run);
        disconnectListeners.clear();
    }

    boolean isAlive() {
        return executor != null;
    }

    /** Returns the action that ends the call. */
    Runnable startTask(TaskRequest request, Consumer<TaskEvent> listener, Runnable disconnectListener) {
        if (!isAlive()) {
            disconnectListener.run();
            return () -> {};
        }
        disconnectListeners.add(disconnectListener);
        return executor.startTask(request, listener);
    }

    private Runnable runTask(TaskRequest request, Consumer<TaskEvent> listener) {
        RunningTask task = new RunningTask(request, listener);
        tasks.add(task);
        simulation.clock.schedule(1 + simulation.random.nextInt(50), task::runStep);
        return () -> tasks.remove(task);
    }

    /** A row's value is its index plus {@code ROW_COUNT} times the table's version. Its copy lists its lower chunks. */
    private Partial.Builder routeRows(int unit, int tableVersion) {
        Partial.Builder partial = Partial.newBuilder();
        RoaringBitmap routedChunks = new RoaringBitmap();
        for (int chunk = 0; chunk < MatchSimulation.CHUNK_COUNT; chunk++) {
            ColumnBuilder values = ColumnBuilder.create(DataType.BIGINT);
            ColumnBuilder lowerChunks = ColumnBuilder.create(DataType.BINARY);
            int rowCount = 0;
            for (int row = unit; row < MatchSimulation.ROW_COUNT; row += MatchSimulation.ROUTING_UNIT_COUNT) {
                int[] chunks = simulation.chunksByRow.get(row);
                int index = Arrays.binarySearch(chunks, chunk);
                if (index >= 0) {
                    ByteBuffer encoded = ByteBuffer.allocate(Integer.BYTES * index);
                    encoded.asIntBuffer().put(chunks, 0, index);
                    values.appendLong((long) tableVersion * MatchSimulation.ROW_COUNT + row);
                    lowerChunks.appendBytes(encoded.array(), 0, encoded.capacity());
                    rowCount++;
                }
            }
            if (rowCount > 0) {
                routedChunks.add(chunk);
                partial.setRowCount(partial.getRowCount() + rowCount)
                        .putInlinePartitions(
                                chunk,
                                FrameCodec.encodeFrame(
                                        new Batch(rowCount, List.of(values.getVector(), lowerChunks.getVector()))));
            }
        }
        return partial.setRoutedChunks(UnitSets.encode(routedChunks));
    }

    private static List<Integer> readRoutedValues(TaskRequest request) {
        List<Integer> values = new ArrayList<>();
        try (BatchSource source = FETCHER.openRoutedInput(request, 0, new RetryPolicy(0, () -> {}))) {
            for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    values.add((int) ((LongColumn) batch.getColumn(0)).values()[row]);
                }
            }
        }
        return values;
    }

    private final class RunningTask {
        private final TaskRequest request;
        private final Consumer<TaskEvent> listener;
        private final RoaringBitmap pendingUnits;

        /** The build side of the join, which a task reads once for all its chunks. */
        private final List<Integer> routedValues;

        RunningTask(TaskRequest request, Consumer<TaskEvent> listener) {
            this.request = request;
            this.listener = listener;
            pendingUnits = UnitSets.decode(request.getUnits());
            routedValues = request.getInputsCount() == 0 ? List.of() : readRoutedValues(request);
        }

        void runStep() {
            if (!tasks.contains(this)) {
                return;
            }
            if (pendingUnits.isEmpty()) {
                tasks.remove(this);
                listener.accept(TaskEvent.newBuilder().setLast(true).build());
                return;
            }
            int unit = pendingUnits.first();
            pendingUnits.remove(unit);
            List<Pair> pairs = routedValues.stream()
                    .map(value -> new Pair(value / MatchSimulation.ROW_COUNT, value % MatchSimulation.ROW_COUNT, unit))
                    .filter(pair -> Ints.contains(simulation.chunksByRow.get(pair.row()), unit))
                    .toList();
            Partial.Builder partial = request.getInputsCount() == 0
                    ? routeRows(unit, MatchOwner.getTableVersion(request.getStoredRowsOrThrow(unit)))
                    : Partial.newBuilder().setRowCount(pairs.size());
            partial.setName("partial-" + simulation.pairsByPartial.size())
                    .setUnits(UnitSets.encode(RoaringBitmap.bitmapOf(unit)));
            simulation.pairsByPartial.put(partial.getName(), pairs);
            listener.accept(TaskEvent.newBuilder()
                    .setStarted(true)
                    .setProgressCount(simulation.pairsByPartial.size())
                    .setPartial(partial)
                    .build());
            simulation.clock.schedule(1 + simulation.random.nextInt(2000), this::runStep);
        }
    }
}
