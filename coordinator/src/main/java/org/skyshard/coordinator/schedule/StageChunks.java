package org.skyshard.coordinator.schedule;

import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.protocol.ChunkRows;

/**
 * The chunks that a stage needs after pruning.
 *
 * @param rowsByChunk the rows that an index has located; any row of another chunk may be needed
 * @param estimatedRowCount the number of rows that the stage reads
 * @param estimatedByteCount the size of the columns that the stage reads in those rows
 * @param isLookup true if the stage reads a few rows for each of a short list of IDs or positions
 */
public record StageChunks(
        RoaringBitmap chunks,
        Map<Integer, ChunkRows> rowsByChunk,
        long estimatedRowCount,
        long estimatedByteCount,
        boolean isLookup) {
    /** The most chunks that an interactive stage reads for a list of IDs or positions. */
    public static final int MAXIMUM_LOOKUP_CHUNK_COUNT = 2000;
}
