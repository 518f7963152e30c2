package org.skyshard.executor.aggregate.range;

import java.util.Arrays;
import org.skyshard.executor.operator.RowBatch;

/** The blocks of {@code rows[0, rowCount)}, which are indexes in one batch. */
record BatchBlocks(RowBatch batch, int[] rows, int rowCount, int blockRowCount) implements RowBlocks {
    @Override
    public int getBlockCount() {
        return Math.ceilDiv(rowCount, blockRowCount);
    }

    @Override
    public int getStart(int block) {
        return Math.min(rowCount, block * blockRowCount);
    }

    @Override
    public int findBlock(int position) {
        return position / blockRowCount;
    }

    @Override
    public int getMaximumBlockRowCount() {
        return blockRowCount;
    }

    @Override
    public LoadedRows loadBlocks(int... blocks) {
        return new LoadedRows(
                batch,
                Arrays.stream(blocks)
                        .flatMap(block -> Arrays.stream(rows, getStart(block), getStart(block + 1)))
                        .toArray());
    }
}
