package org.skyshard.common.chunk;

import java.util.SplittableRandom;

/**
 * A stratified sample of a table's blocks of {@code blockRowCount} consecutive rows. Each row is selected with the
 * probability {@code fraction}. A stratum is {@code ceil(1 / fraction)} consecutive blocks of a chunk, of which one or
 * two are selected, so the sample covers the sky evenly. It depends only on the seed and the stored row order.
 */
public record RowSample(long seed, double fraction, int blockRowCount) {
    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

    public RowSample {
        if (!(fraction >= 0 && fraction <= 1) || blockRowCount < 1) {
            throw new IllegalArgumentException(
                    "invalid sample: fraction=" + fraction + ", blockRowCount=" + blockRowCount);
        }
    }

    public boolean containsBlock(int chunkId, int blockIndex) {
        long stratumBlockCount = (long) Math.ceil(1 / fraction);
        long stratumIndex = blockIndex / stratumBlockCount;
        // The offsets of successive chunks are a low-discrepancy sequence, which stratifies chunks smaller than a
        // stratum.
        double offset = new SplittableRandom(new SplittableRandom(seed).nextLong() ^ stratumIndex).nextDouble()
                + chunkId * GOLDEN_RATIO;
        return (offset + (double) (blockIndex % stratumBlockCount) / (double) stratumBlockCount) % 1 < fraction;
    }
}
