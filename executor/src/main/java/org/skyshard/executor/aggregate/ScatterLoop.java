package org.skyshard.executor.aggregate;

/**
 * The generated loop that updates all words of each row's group. With {@code width} words, it is:
 *
 * <pre>{@code
 * for each i in [start, end):
 *     base = groupIds[i] * width
 *     for each w below width, unrolled:
 *         states[base + w] = states[base + w] + or max words[w * WORD_STRIDE + positions[i] - blockStart]
 *     counters |= states[base]
 * return counters
 * }</pre>
 *
 * <p>It is scalar, so it compiles in milliseconds, and it depends on no expression or constant of the query.
 */
interface ScatterLoop {
    int addRows(int start, int end, int[] groupIds, int[] positions, int blockStart, long[] words, long[] states);
}
