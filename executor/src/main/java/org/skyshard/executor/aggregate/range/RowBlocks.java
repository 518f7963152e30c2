package org.skyshard.executor.aggregate.range;

import org.skyshard.executor.operator.RowBatch;

/** The ordered rows of a window, as blocks. A position is a row's index in that order. */
public interface RowBlocks {
    /** {@code rows} has the index in {@code batch} of each loaded row, in order. */
    record LoadedRows(RowBatch batch, int[] rows) {}

    int getBlockCount();

    /** Returns the position of a block's first row; the row count for the block after the last. */
    int getStart(int block);

    int findBlock(int position);

    int getMaximumBlockRowCount();

    /** {@code blocks} is ascending. */
    LoadedRows loadBlocks(int... blocks);
}
