package org.skyshard.executor.aggregate;

/**
 * The generated loop that selects the rows of a block, finds their groups and updates all of a group's words. With
 * {@code width} words, it is:
 *
 * <pre>{@code
 * for each position in [start, end) whose bit is set in selected:
 *     group = cellGroups[cells[position]]
 *     base = (group + 1) * width
 *     for each w below width, unrolled:
 *         states[base + w] = states[base + w] + or max words[w * WORD_STRIDE + position - start]
 *     if (group < 0 || states[base] % FULL_ROW_COUNT == 0) events[eventCount++] = position
 * return eventCount
 * }</pre>
 *
 * <p>It is scalar, so it compiles in milliseconds, and depends on no expression or constant of the query.
 */
interface ScatterLoop {
    int FULL_ROW_COUNT = StateEncoder.MAXIMUM_ROW_COUNT - StateEncoder.BLOCK_LENGTH;

    int addBlock(
            long[] selected,
            int start,
            int end,
            int[] cells,
            int[] cellGroups,
            long[] words,
            long[] states,
            int[] events);
}
