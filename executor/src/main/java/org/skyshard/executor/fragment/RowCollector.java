package org.skyshard.executor.fragment;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.RowCopier;

/** Copies its input's rows, and stops the input once they exceed a limit or are refused memory. */
final class RowCollector implements Operator {
    private final BatchBuilder rows;
    private final int maximumRowCount;
    private final long maximumBytes;
    private final MemoryReservation memory;
    private boolean refused;

    RowCollector(List<DataType> types, int maximumRowCount, long maximumBytes, MemoryReservation memory) {
        this.memory = memory;
        rows = new BatchBuilder(types);
        this.maximumRowCount = maximumRowCount;
        this.maximumBytes = maximumBytes;
    }

    /** Returns null if the input exceeded a limit. */
    @Nullable
    Batch getRows() {
        return isSatisfied() ? null : rows.getBatch();
    }

    @Override
    public void consume(RowBatch batch) {
        if (!isSatisfied()) {
            RowCopier.appendSelected(batch, rows);
            // The next batch may make all columns grow by half.
            refused = !memory.tryResize(rows.getRetainedBytes() * 3 / 2);
        }
    }

    @Override
    public void finishUnit() {}

    @Override
    public void flush() {}

    @Override
    public boolean isSatisfied() {
        return refused || rows.getRowCount() > maximumRowCount || rows.getRetainedBytes() > maximumBytes;
    }
}
