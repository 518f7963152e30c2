package org.skyshard.executor.aggregate.accumulator;

import org.skyshard.executor.operator.ArrayLease;

/**
 * Iterates over the valid positions of a grouping's runs in pieces, each of which belongs to one group and has up to
 * {@link #MAXIMUM_WORD_COUNT} nonzero bitmap words. A piece may combine several runs.
 */
final class RunPieces {
    /** The sum of this many words of digits below 2^51 is at most 2^62. */
    static final int MAXIMUM_WORD_COUNT = 32;

    private static final int LINKED_GROUP_COUNT = 32;
    private static final int NO_RUN = -1;
    private static final int VISITED = -2;

    /** Bit i of {@code words[k]} stands for position {@code wordStarts[k] + i}. */
    final long[] words = new long[MAXIMUM_WORD_COUNT];

    final int[] wordStarts = new int[MAXIMUM_WORD_COUNT];
    int wordCount;
    int group;

    private final Grouping grouping;
    private final long[] valid;

    /** For each run, a later one of the same group. */
    private final int[] nextRuns;

    private int firstRun = -1;
    private int run = NO_RUN;
    private int position;

    RunPieces(Grouping grouping, long[] valid, ArrayLease lease) {
        this.grouping = grouping;
        this.valid = valid;
        nextRuns = lease.takeInts(grouping.getRunCount());
        int[] groups = grouping.getRunGroups();
        int[] laterRuns = new int[LINKED_GROUP_COUNT];
        for (int index = grouping.getRunCount() - 1; index >= 0; index--) {
            int slot = groups[index] & LINKED_GROUP_COUNT - 1;
            int later = laterRuns[slot];
            nextRuns[index] = later > index && groups[later] == groups[index] ? later : NO_RUN;
            laterRuns[slot] = index;
        }
    }

    /** Returns false if no piece remains. */
    boolean loadNextPiece() {
        wordCount = 0;
        while (wordCount < MAXIMUM_WORD_COUNT && (run != NO_RUN || (wordCount == 0 && beginGroup()))) {
            appendWords();
        }
        return wordCount > 0;
    }

    /** Sets the bits of the current piece's positions. The bitmap has one word to spare. */
    void markPositions(long[] bitmap) {
        for (int word = 0; word < wordCount; word++) {
            int start = wordStarts[word];
            bitmap[start >>> 6] |= words[word] << start;
            bitmap[(start >>> 6) + 1] |= words[word] >>> 1 >>> ~start;
        }
    }

    /** Removes positions from the current piece, or restores them. {@code bits} has an element for each word, or none. */
    void togglePositions(long[] bits) {
        for (int word = 0; word < bits.length; word++) {
            words[word] ^= bits[word];
        }
    }

    private boolean beginGroup() {
        while (++firstRun < grouping.getRunCount()) {
            if (nextRuns[firstRun] != VISITED) {
                run = firstRun;
                group = grouping.getRunGroups()[run];
                position = 0;
                return true;
            }
        }
        return false;
    }

    private void appendWords() {
        int start = Math.max(position, grouping.getRunStarts()[run]);
        int end = grouping.getRunEnds()[run];
        int count = wordCount;
        for (; start < end && count < MAXIMUM_WORD_COUNT; start = (start | 63) + 1) {
            long bits = valid[start >>> 6] >>> start;
            if (end - start < Long.SIZE) {
                bits &= (1L << end - start) - 1;
            }
            if (bits != 0) {
                words[count] = bits;
                wordStarts[count++] = start;
            }
        }
        wordCount = count;
        position = start;
        if (start >= end) {
            int finishedRun = run;
            run = nextRuns[finishedRun];
            nextRuns[finishedRun] = VISITED;
            position = 0;
        }
    }
}
