package org.skyshard.executor.output;

import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.LongColumn;

/** Reads several partitions of a {@link RoutingOperator}'s output, and returns each row once. */
public final class RoutedRowSource implements BatchSource {
    private final BatchSource partitions;
    private final IntConsumer rowCounter;
    private final BitSet returnedRows = new BitSet();

    /** {@code rowCounter} receives the row count of each batch that is read, copies included. */
    public RoutedRowSource(BatchSource partitions, IntConsumer rowCounter) {
        this.rowCounter = rowCounter;
        this.partitions = partitions;
    }

    @Override
    public @Nullable Batch readBatch() {
        Batch batch = partitions.readBatch();
        if (batch == null) {
            return null;
        }
        rowCounter.accept(batch.rowCount());
        long[] rowNumbers = ((LongColumn) batch.columns().getLast()).values();
        int[] rows = new int[batch.rowCount()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            int rowNumber = Math.toIntExact(rowNumbers[row]);
            if (!returnedRows.get(rowNumber)) {
                returnedRows.set(rowNumber);
                rows[count++] = row;
            }
        }
        Batch values = new Batch(
                rows.length, batch.columns().subList(0, batch.columns().size() - 1));
        return count == rows.length ? values : Batches.gather(values, rows, 0, count);
    }

    @Override
    public void close() {
        partitions.close();
    }
}
