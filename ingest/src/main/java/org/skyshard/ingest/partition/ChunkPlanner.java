package org.skyshard.ingest.partition;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.LongStream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.sky.Healpix;

/** Chooses chunk sizes and chunk maps; journal/chunking.md has the measurements behind the constants. */
public final class ChunkPlanner {
    public static final int MAXIMUM_CHUNK_COUNT = 1_000_000;
    public static final int MAXIMUM_GRID_ORDER = 8;

    private static final long MINIMUM_DEFAULT_BYTES = 1 << 20;
    private static final long USUAL_DEFAULT_BYTES = 64 << 20;
    private static final long MAXIMUM_DEFAULT_BYTES = 4L << 30;
    private static final int MAXIMUM_DEFAULT_CHUNK_COUNT = 200_000;
    private static final int MINIMUM_CHUNKS_PER_CORE = 4;
    private static final int MAXIMUM_CHUNKS_PER_CORE = 32;

    /** A wide table gets larger chunks, so that a scan reads some 100 kB of each column at once, even beside a child table. */
    private static final long BYTES_PER_COLUMN = 1 << 20;

    private static final int WIDE_CHUNKS_PER_WORKER = 24;
    /** Splitting in four leaves the mean chunk at about this fraction of the target size. */
    private static final double MEAN_FILL = 0.45;

    /** Default sizes have this many steps between two powers of two. */
    private static final int SIZE_STEP_COUNT = 8;

    /** Four standard deviations of the size estimate above 1, so that a chunk that has not grown is not split. */
    private static final double SPLIT_FACTOR = 1.5;

    public static final int MAXIMUM_ORDER = 16;

    private ChunkPlanner() {}

    /**
     * The size is rounded, so that the correction of a few input rows does not change it.
     *
     * @param writableBytes the size of the largest chunk that every worker has the heap to write
     */
    public static long getDefaultChunkBytes(
            double totalBytes, int maximumColumnCount, int workerCount, int coreCount, long writableBytes) {
        long wideBytes = Math.min(maximumColumnCount * BYTES_PER_COLUMN, (long)
                (totalBytes / (MEAN_FILL * WIDE_CHUNKS_PER_WORKER * workerCount)));
        long coreBytes = (long) (totalBytes / (MEAN_FILL * coreCount));
        long balancedBytes = Math.clamp(
                Math.max(USUAL_DEFAULT_BYTES, wideBytes),
                coreBytes / MAXIMUM_CHUNKS_PER_CORE,
                coreBytes / MINIMUM_CHUNKS_PER_CORE);
        long bytes = Math.max(
                Math.clamp(Math.min(balancedBytes, writableBytes), MINIMUM_DEFAULT_BYTES, MAXIMUM_DEFAULT_BYTES),
                (long) (totalBytes / MAXIMUM_DEFAULT_CHUNK_COUNT));
        return bytes - bytes % (Long.highestOneBit(bytes) / SIZE_STEP_COUNT);
    }

    /** Returns the adaptive map for a default size, which is raised until there are at most 200,000 chunks. */
    public static ChunkMap createDefaultMap(ByteDistribution distribution, long chunkBytes, double overlapDegrees) {
        for (long bytes = chunkBytes; ; bytes += Long.highestOneBit(bytes) / SIZE_STEP_COUNT) {
            ChunkMap chunks = createAdaptiveMap(distribution, bytes, overlapDegrees);
            if (chunks.getChunkCount() <= MAXIMUM_DEFAULT_CHUNK_COUNT) {
                return chunks;
            }
        }
    }

    /** Fails early if the chunk size must give too many chunks. */
    public static void checkChunkBytes(double totalBytes, long chunkBytes) {
        checkChunkCount(totalBytes / chunkBytes, chunkBytes);
    }

    public static ChunkMap createGrid(int order) {
        return new ChunkMap(LongStream.range(0, Healpix.getCellCount(order))
                .map(cell -> Healpix.getFirstIndex(order, cell))
                .toArray());
    }

    /**
     * Splits each cell until it holds at most {@code chunkBytes}. No cell becomes narrower than the overlap margin,
     * because every row would then be copied to many chunks.
     */
    public static ChunkMap createAdaptiveMap(ByteDistribution distribution, long chunkBytes, double overlapDegrees) {
        LongArrayList starts = new LongArrayList();
        for (int cell = 0; cell < Healpix.BASE_CELL_COUNT; cell++) {
            splitCell(distribution, chunkBytes, overlapDegrees, 0, cell, starts);
        }
        return new ChunkMap(starts.toLongArray());
    }

    /** Returns {@code chunks} with those that have grown well beyond {@code chunkBytes} split as in {@link #createAdaptiveMap}. */
    public static ChunkMap splitLargeChunks(
            ChunkMap chunks, ByteDistribution distribution, long chunkBytes, double overlapDegrees) {
        LongArrayList starts = new LongArrayList();
        for (int chunk = 0; chunk < chunks.getChunkCount(); chunk++) {
            if (distribution.estimateBytes(chunks.getStart(chunk), chunks.getEnd(chunk)) > SPLIT_FACTOR * chunkBytes) {
                splitCell(
                        distribution,
                        chunkBytes,
                        overlapDegrees,
                        chunks.getOrder(chunk),
                        chunks.getCell(chunk),
                        starts);
            } else {
                starts.add(chunks.getStart(chunk));
            }
        }
        return new ChunkMap(starts.toLongArray());
    }

    private static void splitCell(
            ByteDistribution distribution,
            long chunkBytes,
            double overlapDegrees,
            int order,
            long cell,
            LongArrayList starts) {
        long start = Healpix.getFirstIndex(order, cell);
        if (order == MAXIMUM_ORDER
                || Healpix.getCellRadius(order + 1) < overlapDegrees
                || distribution.estimateBytes(start, Healpix.getFirstIndex(order, cell + 1)) <= chunkBytes) {
            starts.add(start);
            checkChunkCount(starts.size(), chunkBytes);
            return;
        }
        for (int child = 0; child < 4; child++) {
            splitCell(distribution, chunkBytes, overlapDegrees, order + 1, 4 * cell + child, starts);
        }
    }

    private static void checkChunkCount(double chunkCount, long chunkBytes) {
        if (chunkCount > MAXIMUM_CHUNK_COUNT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a chunk size of " + chunkBytes + " bytes exceeds the limit of " + MAXIMUM_CHUNK_COUNT
                            + " chunks; use a larger one");
        }
    }
}
