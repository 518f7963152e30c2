package org.skyshard.executor.output;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.OutputSink;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;

/**
 * The last operator of a stage with CHUNK or CHUNK_GROUP output. It writes a copy of each row for each of its chunks, with
 * an additional column by which {@link RoutedRowSource} removes the copies: the row's number in a single-unit stage, and
 * otherwise the row's lower chunk IDs, which are the same in every rerun of a unit. A CHUNK output has the
 * chunk ID before that column, for {@link RoutedRowStore}; other readers ignore it.
 */
public final class RoutingOperator implements Operator {
    /** Rows are routed in large blocks, since each block writes a batch for each chunk and searches each ID index page. */
    private static final long MAXIMUM_BLOCK_BYTES = 64 << 20;

    private static final int MAXIMUM_ROUTE_COUNT = 1 << 21;
    private static final int CIRCLES_PER_STEP = 256;

    private final ChunkRouting routing;
    /** 0 for a CHUNK output. */
    private final int groupCount;

    private final FragmentContext context;
    private final OutputSink sink;
    private final BatchBuilder block;
    private final MemoryReservation memory;
    private long routedRowCount;

    public RoutingOperator(Stage stage, FragmentContext context, OutputSink sink) {
        this.routing = stage.getOutput().getRouting();
        this.groupCount = Stages.hasChunkOutput(stage) ? 0 : stage.getOutput().getPartitionCount();
        this.context = context;
        this.sink = sink;
        this.block = new BatchBuilder(PlanTypes.getOutputTypes(stage.getRoot()));
        this.memory = new MemoryReservation(context.getMemory());
    }

    @Override
    public void consume(RowBatch batch) {
        RowCopier.appendSelected(batch, block);
        long byteCount = block.getRetainedBytes() + (long) Long.BYTES * block.getRowCount();
        if (byteCount > MAXIMUM_BLOCK_BYTES || !memory.tryResize(byteCount)) {
            flush();
        }
    }

    @Override
    public void finishUnit() {
        flush();
    }

    @Override
    public void flush() {
        Batch rows = block.build();
        if (rows.rowCount() > 0) {
            // The chunk is in the high half of a route, and the row in the low half.
            LongArrayList routes = new LongArrayList(rows.rowCount());
            ChunkRouter router = routing.hasChunkColumn() ? RoutingOperator::readRoutes : context.getChunkRouter();
            // A circle can reach any number of chunks, so its routes are written before they outgrow the block.
            int stepRowCount = routing.hasCircle() && !routing.hasChunkColumn() ? CIRCLES_PER_STEP : rows.rowCount();
            for (int start = 0; start < rows.rowCount(); start += stepRowCount) {
                int firstRow = start;
                int count = Math.min(stepRowCount, rows.rowCount() - start);
                router.routeRows(
                        routing, count == rows.rowCount() ? rows : Batches.slice(rows, start, count), (row, chunk) -> {
                            if (routes.size() % Batch.TARGET_ROW_COUNT == 0) {
                                context.checkCancelled();
                            }
                            routes.add((long) chunk << Integer.SIZE | (firstRow + row));
                            // A key can be in any number of chunks too. Only LowerChunks needs all routes of a row at
                            // once.
                            if (groupCount == 0
                                    && !routing.hasCircle()
                                    && !routing.hasChunkColumn()
                                    && routes.size() >= MAXIMUM_ROUTE_COUNT) {
                                flushRoutes(rows, routes);
                            }
                        });
                if (routes.size() >= MAXIMUM_ROUTE_COUNT || start + count == rows.rowCount()) {
                    flushRoutes(rows, routes);
                }
            }
            routedRowCount += rows.rowCount();
        }
        memory.close();
    }

    @Override
    public void close() {
        memory.close();
    }

    private void flushRoutes(Batch rows, LongArrayList routes) {
        Arrays.sort(routes.elements(), 0, routes.size());
        writeRoutes(rows, routes, groupCount == 0 ? null : new LowerChunks(rows.rowCount(), routes));
        routes.clear();
    }

    private static void readRoutes(ChunkRouting routing, Batch rows, ChunkRouter.RouteConsumer routes) {
        int[] chunks = ((IntColumn) rows.getColumn(routing.getChunkColumn())).values();
        for (int row = 0; row < rows.rowCount(); row++) {
            routes.addRoute(row, chunks[row]);
        }
    }

    static int getChunk(long route) {
        return (int) (route >>> Integer.SIZE);
    }

    private void writeRoutes(Batch rows, LongArrayList routes, @Nullable LowerChunks lowerChunks) {
        Int2ObjectMap<LongArrayList> routesByPartition = new Int2ObjectLinkedOpenHashMap<>();
        for (int index = 0; index < routes.size(); index++) {
            long route = routes.getLong(index);
            if (index == 0 || route != routes.getLong(index - 1)) {
                int partition = groupCount == 0 ? getChunk(route) : getChunk(route) % groupCount;
                routesByPartition
                        .computeIfAbsent(partition, _ -> new LongArrayList())
                        .add(route);
            }
        }
        routesByPartition.forEach((partition, partitionRoutes) -> {
            for (int start = 0; start < partitionRoutes.size(); start += Batch.TARGET_ROW_COUNT) {
                context.checkCancelled();
                long[] batchRoutes = Arrays.copyOfRange(
                        partitionRoutes.elements(),
                        start,
                        Math.min(partitionRoutes.size(), start + Batch.TARGET_ROW_COUNT));
                sink.write(partition, createCopies(rows, batchRoutes, lowerChunks));
            }
        });
    }

    private Batch createCopies(Batch rows, long[] routes, @Nullable LowerChunks lowerChunks) {
        int[] indexes = new int[routes.length];
        Arrays.setAll(indexes, index -> (int) routes[index]);
        List<ColumnVector> columns =
                new ArrayList<>(Batches.gather(rows, indexes, 0, indexes.length).columns());
        IntColumn chunks = new IntColumn(
                Arrays.stream(routes).mapToInt(RoutingOperator::getChunk).toArray(), null);
        if (lowerChunks != null) {
            columns.add(lowerChunks.createColumn(routes));
            columns.add(chunks);
        } else if (routing.hasChunkColumn()) {
            columns.removeLast();
            columns.add(columns.size() - 1, chunks);
        } else {
            columns.add(chunks);
            columns.add(new LongColumn(
                    Arrays.stream(indexes)
                            .mapToLong(row -> routedRowCount + row)
                            .toArray(),
                    null));
        }
        return new Batch(routes.length, columns);
    }
}
