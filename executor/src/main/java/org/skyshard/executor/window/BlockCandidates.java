package org.skyshard.executor.window;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.plan.WindowCall;

/**
 * The values that a value function can take from blocks that are not in memory. A function that counts up to n values
 * from a row or from the end of a frame can reach only the first n and the last n of any range of blocks.
 */
final class BlockCandidates {
    private final WindowCall call;
    private final int reach;
    private final ColumnBuilder values;
    private final IntArrayList blockOffsets = IntArrayList.of(0);

    BlockCandidates(WindowCall call, DataType type) {
        this.call = call;
        reach = Math.max(1, Math.abs(ValueFunctions.getDistance(call)));
        values = ColumnBuilder.create(type);
    }

    void addBlock(Batch block) {
        ColumnVector column = block.getColumn(call.getArgumentColumns(0));
        int[] rows = IntStream.range(0, block.rowCount())
                .filter(row -> !call.getIgnoreNulls() || !column.isNull(row))
                .toArray();
        int leadingCount = Math.min(reach, rows.length);
        int trailingStart = Math.max(leadingCount, rows.length - reach);
        values.appendRows(column, rows, 0, leadingCount);
        values.appendRows(column, rows, trailingStart, rows.length - trailingStart);
        blockOffsets.add(values.getRowCount());
    }

    /** Returns the reachable values of the blocks [firstBlock, endBlock), in order. */
    Batch getValues(int firstBlock, int endBlock) {
        int start = blockOffsets.getInt(firstBlock);
        int end = blockOffsets.getInt(endBlock);
        int leadingCount = Math.min(reach, end - start);
        int trailingStart = Math.max(start + leadingCount, end - reach);
        ColumnBuilder reachable = Vectors.createBuilder(values.getVector());
        reachable.appendRange(values.getVector(), start, leadingCount);
        reachable.appendRange(values.getVector(), trailingStart, end - trailingStart);
        return new Batch(reachable.getRowCount(), List.of(reachable.getVector()));
    }

    long getRetainedBytes() {
        return values.getRetainedBytes();
    }
}
