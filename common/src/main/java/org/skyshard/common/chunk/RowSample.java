package org.skyshard.common.chunk;

import java.util.SplittableRandom;

/**
 * A stratified sample of a table's blocks of {@code blockRowCount} consecutive rows. Each row is selected with the
 * probability {@code fraction}. A stratum is {@code ceil(1 / fraction)} consecutive blocks of a chunk, of which one or
 * two are selected, so the sample covers the sky evenly. It depends only on the seed and the stored row order.
 */
public record RowSample(long seed, double fraction, int blockRowCount) {
    public RowSample {
        if (!(fraction >= 0 && fraction <= 1) || blockRowCount < 1) {
            throw new IllegalArgumentException(
                    "invalid sample: fraction=" + fraction + ", blockRowCount=" + blockRowCount);
        }
    }

    public boolean containsBlock(int chunkId, int blockIndex) {
        long stratumBlockCount = (long) Math.ceil(1 / fraction);
        long stratumId = (long) chunkId << Integer.SIZE | blockIndex / stratumBlockCount;
        double offset = new SplittableRandom(new SplittableRandom(seed).nextLong() ^ stratumId).nextDouble();
        return (offset + (double) (blockIndex % stratumBlockCount) / (double) stratumBlockCount) % 1 < fraction;
    }
}
