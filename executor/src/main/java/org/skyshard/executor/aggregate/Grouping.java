package org.skyshard.executor.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;

/**
 * Assigns the positions of {@link InputRows} to groups: either one group ID for each position, or one for each run of
 * consecutive positions. Runs are much faster, because accumulators reduce them with vector instructions.
 */
final class Grouping {
    /** The number of digits whose sum cannot overflow a limb of {@link ExactSums}. */
    static final int MAXIMUM_RUN_LENGTH = 4096;

    private static final int[] NO_RUNS = {};

    private final int count;
    private final int[] runOffsets;
    private final int[] runGroups;
    private final int runCount;
    private int @Nullable [] groupIds;

    private Grouping(int count, int[] runOffsets, int[] runGroups, int runCount, int @Nullable [] groupIds) {
        this.count = count;
        this.runOffsets = runOffsets;
        this.runGroups = runGroups;
        this.runCount = runCount;
        this.groupIds = groupIds;
    }

    static Grouping createFromIds(int[] groupIds, int count) {
        return new Grouping(count, NO_RUNS, NO_RUNS, 0, groupIds);
    }

    static Grouping createSingleGroup(int count) {
        return createFromRuns(new int[] {0, count}, new int[1], 1);
    }

    /** Positions {@code [offsets[i], offsets[i + 1])} belong to {@code groups[i]}; {@code offsets[0]} is 0. */
    static Grouping createFromRuns(int[] offsets, int[] groups, int runCount) {
        int count = offsets[runCount];
        if (count <= MAXIMUM_RUN_LENGTH) {
            return new Grouping(count, offsets, groups, runCount, null);
        }
        int[] splitOffsets = new int[runCount + count / MAXIMUM_RUN_LENGTH + 1];
        int[] splitGroups = new int[splitOffsets.length];
        int splitCount = 0;
        for (int run = 0; run < runCount; run++) {
            for (int start = offsets[run]; start < offsets[run + 1]; start += MAXIMUM_RUN_LENGTH) {
                splitOffsets[splitCount] = start;
                splitGroups[splitCount++] = groups[run];
            }
        }
        splitOffsets[splitCount] = count;
        return new Grouping(count, splitOffsets, splitGroups, splitCount, null);
    }

    int getCount() {
        return count;
    }

    boolean hasRuns() {
        return runCount > 0;
    }

    int getRunCount() {
        return runCount;
    }

    int[] getRunOffsets() {
        return runOffsets;
    }

    int[] getRunGroups() {
        return runGroups;
    }

    /** Returns the group of each position. */
    int[] getGroupIds() {
        if (groupIds == null) {
            int[] expanded = new int[count];
            for (int run = 0; run < runCount; run++) {
                Arrays.fill(expanded, runOffsets[run], runOffsets[run + 1], runGroups[run]);
            }
            groupIds = expanded;
        }
        return groupIds;
    }

    /** Adds to each group's count the number of its positions that are set in {@code valid}. */
    void addCounts(long[] valid, long[] counts) {
        if (!hasRuns()) {
            int[] ids = getGroupIds();
            for (int i = 0; i < count; i++) {
                counts[ids[i]] += valid[i >>> 6] >>> i & 1;
            }
            return;
        }
        int[] wordRanks = rankWords(valid, count);
        int previousRank = 0;
        for (int run = 0; run < runCount; run++) {
            int rank = countBitsBefore(valid, wordRanks, runOffsets[run + 1]);
            counts[runGroups[run]] += rank - previousRank;
            previousRank = rank;
        }
    }

    /** Raises each group's maximum to the greatest of its keys. */
    void addMaxima(long[] keys, long[] maxima) {
        if (hasRuns()) {
            for (int run = 0; run < runCount; run++) {
                long maximum = ValueKernels.findMaximum(keys, runOffsets[run], runOffsets[run + 1]);
                maxima[runGroups[run]] = Math.max(maxima[runGroups[run]], maximum);
            }
            return;
        }
        int[] ids = getGroupIds();
        for (int i = 0; i < count; i++) {
            maxima[ids[i]] = Math.max(maxima[ids[i]], keys[i]);
        }
    }

    /** Returns, for each word of a bitmap of {@code bitCount} bits, the number of set bits in the preceding words. */
    static int[] rankWords(long[] bits, int bitCount) {
        int[] ranks = new int[Bitmaps.getWordCount(bitCount) + 1];
        for (int word = 1; word < ranks.length; word++) {
            ranks[word] = ranks[word - 1] + Long.bitCount(bits[word - 1]);
        }
        return ranks;
    }

    /** Returns the number of set bits at indexes below {@code end}. */
    static int countBitsBefore(long[] bits, int[] wordRanks, int end) {
        return end == 0 ? 0 : wordRanks[end - 1 >>> 6] + Long.bitCount(bits[end - 1 >>> 6] << -end);
    }
}
