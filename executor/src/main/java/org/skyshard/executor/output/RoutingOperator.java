package org.skyshard.executor.output;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.OutputSink;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Stage;

/**
 * The last operator of a stage with CHUNK output. It writes each row to the partitions of its chunks, with the row's
 * number as an additional last column, by which {@link RoutedRowSource} removes the copies.
 */
public final class RoutingOperator implements Operator {
    /** Rows are routed in large blocks, since each block writes a batch for each chunk and searches each ID index page. */
    private static final long MAXIMUM_BLOCK_BYTES = 64 << 20;

    private final ChunkRouting routing;
    private final FragmentContext context;
    private final OutputSink sink;
    private final BatchBuilder block;
    private final MemoryReservation memory;
    private long routedRowCount;

    public RoutingOperator(Stage stage, FragmentContext context, OutputSink sink) {
        this.routing = stage.getOutput().getRouting();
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
            context.getChunkRouter().routeRows(routing, rows, (row, chunk) -> {
                if (routes.size() % Batch.TARGET_ROW_COUNT == 0) {
                    context.checkCancelled();
                }
                routes.add((long) chunk << Integer.SIZE | row);
            });
            Arrays.sort(routes.elements(), 0, routes.size());
            writeRoutes(rows, routes);
            routedRowCount += rows.rowCount();
        }
        memory.close();
    }

    @Override
    public void close() {
        memory.close();
    }

    private void writeRoutes(Batch rows, LongArrayList routes) {
        int[] indexes = new int[Batch.TARGET_ROW_COUNT];
        long[] rowNumbers = new long[indexes.length];
        int position = 0;
        while (position < routes.size()) {
            context.checkCancelled();
            long chunk = routes.getLong(position) >>> Integer.SIZE;
            int count = 0;
            while (count < indexes.length
                    && position < routes.size()
                    && routes.getLong(position) >>> Integer.SIZE == chunk) {
                indexes[count] = (int) routes.getLong(position++);
                rowNumbers[count] = routedRowCount + indexes[count];
                count++;
            }
            List<ColumnVector> columns =
                    new ArrayList<>(Batches.gather(rows, indexes, 0, count).columns());
            columns.add(new LongColumn(rowNumbers, null));
            sink.write((int) chunk, new Batch(count, columns));
        }
    }
}
