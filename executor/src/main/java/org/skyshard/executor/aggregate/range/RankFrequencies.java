package org.skyshard.executor.aggregate.range;

import it.unimi.dsi.fastutil.ints.IntList;

/** The number of occurrences of each rank in a frame, in a tree of maxima. */
final class RankFrequencies {
    /** A power of two. Node {@code leafCount + rank} counts a rank, and any lower node n is the maximum of 2n and 2n + 1. */
    private final int leafCount;

    private final IntList tree;

    RankFrequencies(RankedValues values) {
        leafCount = Math.multiplyExact(2, Integer.highestOneBit(Math.max(1, values.getMaximumRank())));
        tree = values.createArray(Math.multiplyExact(2, leafCount));
    }

    void countRank(int rank, int change) {
        int node = leafCount + rank;
        int frequency = tree.getInt(node) + change;
        while (tree.set(node, frequency) != frequency && node > 1) {
            frequency = Math.max(frequency, tree.getInt(node ^ 1));
            node /= 2;
        }
    }

    /** Returns the least of the most frequent ranks, which is {@link RankedValues#NO_VALUE} in an empty frame. */
    int findMode() {
        int frequency = tree.getInt(1);
        int node = 1;
        while (node < leafCount) {
            node = 2 * node + (tree.getInt(2 * node) == frequency ? 0 : 1);
        }
        return node - leafCount;
    }
}
