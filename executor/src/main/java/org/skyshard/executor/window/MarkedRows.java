package org.skyshard.executor.window;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Counts and finds the rows of a spilled partition that have a property, with one counter for each block in memory. */
final class MarkedRows {
    private final PartitionBlocks blocks;
    private final BlockCache<int[]> rowsByBlock;
    /** The number of marked rows before each block, and then their total. */
    private final int[] countsBefore;

    /** {@code findRows} returns the ascending indexes of a block's marked rows. */
    MarkedRows(PartitionBlocks blocks, IntFunction<int[]> findRows) {
        this.blocks = blocks;
        rowsByBlock = new BlockCache<>(findRows);
        countsBefore = new int[blocks.getBlockCount() + 1];
        for (int block = 0; block < blocks.getBlockCount(); block++) {
            countsBefore[block + 1] = countsBefore[block] + findRows.apply(block).length;
        }
    }

    int countBefore(int position) {
        if (position == blocks.getRowCount()) {
            return getCount();
        }
        int block = blocks.findBlock(position);
        int found = Arrays.binarySearch(rowsByBlock.getValue(block), position - blocks.getStart(block));
        return countsBefore[block] + (found >= 0 ? found : -found - 1);
    }

    /** Returns the position of the marked row with the index; the partition's row count beyond the last. */
    int findPosition(int index) {
        if (index >= getCount()) {
            return blocks.getStart(blocks.getBlockCount());
        }
        int block = findFirst(blocks.getBlockCount(), candidate -> countsBefore[candidate + 1] > index);
        return blocks.getStart(block) + rowsByBlock.getValue(block)[index - countsBefore[block]];
    }

    int getCount() {
        return countsBefore[blocks.getBlockCount()];
    }

    /** Returns the least value below {@code count} that passes a monotone test, or {@code count}. */
    static int findFirst(int count, IntPredicate test) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
