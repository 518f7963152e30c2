package org.skyshard.executor.aggregate;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.executor.spill.RowCopier;

/** Divides a batch whose texts become large when the states copy them for each row, so that the memory is reserved between the parts. */
final class BatchSplitter {
    private static final long MAXIMUM_PART_BYTES = 4 << 20;

    private final List<Integer> columns;

    BatchSplitter(AggregateLayout layout) {
        columns = layout.getStates().stream()
                .flatMap(state -> state.listCopiedColumns().stream())
                .toList();
    }

    void splitBatch(RowBatch batch, Consumer<RowBatch> consumer) {
        if (columns.isEmpty()) {
            consumer.accept(batch);
            return;
        }
        List<ColumnVector> values = RowCopier.viewColumns(batch, columns);
        int count = batch.getSelection().getCount();
        int[] rows = batch.getSelection().getRows();
        for (int start = 0, end = 0; start < count; start = end) {
            for (long byteCount = 0; end < count && byteCount < MAXIMUM_PART_BYTES; end++) {
                for (ColumnVector column : values) {
                    byteCount += ((BytesColumn) column).getLength(rows[end]);
                }
            }
            consumer.accept(
                    end - start == count
                            ? batch
                            : new SubsetRowBatch(
                                    batch,
                                    new RowSelection()
                                            .setRows(
                                                    Arrays.copyOfRange(rows, start, end),
                                                    end - start,
                                                    batch.getRowCount())));
        }
    }
}
