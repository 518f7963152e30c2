package org.skyshard.executor.neighbor;

import java.util.Arrays;

/** The candidate pairs of every row of one left batch, found once for all the joins that consume the batch. */
public final class BatchCandidates {
    private static final int MAXIMUM_PAIRS_PER_ROW = 16;

    private final GridSearch search = new GridSearch();
    public final Candidates right = search.candidates;
    public int[] leftRows = {};
    /** The radius that the pairs cover; negative before a search, and after one that found too many. */
    private double radius = -1;

    private boolean overflowed;

    /** Identifies the pairs among a batch's shared values. */
    public record Key(NeighborIndex index, Object raColumn, Object decColumn) {}

    public boolean coversRadius(double requestedRadius) {
        return requestedRadius <= radius;
    }

    /** Searches around every row, and returns false if there are too many pairs to keep. */
    public boolean findPairs(NeighborIndex index, double[] ra, double[] dec, int rowCount, double searchRadius) {
        if (overflowed) {
            return false;
        }
        PositionGrid grid = index.getGrid(searchRadius);
        radius = -1;
        right.count = 0;
        right.reserve(rowCount + GridSearch.PADDING);
        for (int row = 0; row < rowCount; row++) {
            int start = right.count;
            index.addCandidates(grid, ra[row], dec[row], searchRadius, search);
            if (right.count > (long) MAXIMUM_PAIRS_PER_ROW * rowCount) {
                overflowed = true;
                return false;
            }
            if (leftRows.length < right.count) {
                leftRows = Arrays.copyOf(leftRows, right.values.length);
            }
            for (int pair = start; pair < right.count; pair++) {
                leftRows[pair] = row;
            }
        }
        radius = searchRadius;
        return true;
    }
}
