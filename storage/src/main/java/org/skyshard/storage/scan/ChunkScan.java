package org.skyshard.storage.scan;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.Slice;

/** One pass over one chunk for a list of demands, as a sequence of segments. Close it after all of them. */
public interface ChunkScan extends AutoCloseable {
    /** @param demandIndexes the demands that may have a row in the slice, which are all of one release */
    record ScanSlice(ChunkData data, Slice slice, BitSet demandIndexes) {}

    /** The slices may be executed once the reads of this segment and of all earlier ones have finished. */
    record ScanSegment(SegmentReads reads, List<ScanSlice> slices) {}

    /** Returns the estimated size of each segment. There is none if no row can satisfy a demand. */
    long[] getSegmentBytes();

    /** Returns the bytes of all segments, plus those that cost as much as their scattered reads. */
    long estimateCostBytes();

    /**
     * Call it for each index in turn. It may read the page directory, but no page.
     *
     * @param isActive whether the demand with an index still needs its columns
     */
    ScanSegment planSegment(int index, IntPredicate isActive);

    @Override
    void close();
}
