package org.skyshard.executor.output;

import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;

/** Reads several partitions of a {@link RoutingOperator}'s output, and returns each row once. */
public final class RoutedRowSource implements BatchSource {
    private final BatchSource partitions;
    private final IntPredicate taskChunks;
    private final IntConsumer rowCounter;
    private final BitSet returnedRows = new BitSet();

    /** {@code rowCounter} receives the row count of each batch that is read, copies included. */
    public RoutedRowSource(BatchSource partitions, IntPredicate taskChunks, IntConsumer rowCounter) {
        this.taskChunks = taskChunks;
        this.rowCounter = rowCounter;
        this.partitions = partitions;
    }

    @Override
    public @Nullable Batch readBatch() {
        Batch batch = readCopies();
        if (batch == null) {
            return null;
        }
        ColumnVector copyColumn = batch.columns().getLast();
        int[] rows = new int[batch.rowCount()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            if (acceptCopy(copyColumn, row)) {
                rows[count++] = row;
            }
        }
        Batch values = new Batch(
                rows.length, batch.columns().subList(0, batch.columns().size() - 1));
        return count == rows.length ? values : Batches.gather(values, rows, 0, count);
    }

    /** An alternative to {@link #readBatch} that keeps a row's copy for each of its chunks, and the additional columns. */
    @Nullable
    Batch readCopies() {
        Batch batch = partitions.readBatch();
        rowCounter.accept(batch == null ? 0 : batch.rowCount());
        return batch;
    }

    private boolean acceptCopy(ColumnVector copyColumn, int row) {
        if (copyColumn instanceof BytesColumn lowerChunks) {
            return !LowerChunks.containsAny(lowerChunks, row, taskChunks);
        }
        int rowNumber = Math.toIntExact(((LongColumn) copyColumn).values()[row]);
        boolean isFirst = !returnedRows.get(rowNumber);
        returnedRows.set(rowNumber);
        return isFirst;
    }

    @Override
    public void close() {
        partitions.close();
    }
}
