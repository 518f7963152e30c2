package org.skyshard.storage.scan;

import java.util.BitSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * A scan for a filter, which narrows the rows of its chunk.
 *
 * @param rowCount the rows of the chunk that the filter may accept, or the entries of its dictionaries
 * @param rowMapping receives the row indexes, in the scan's slices, that have passed the filter. Call it before closing the scan.
 */
public record FilterScan(ChunkScan scan, long rowCount, Function<BitSet, SelectedRows> rowMapping) {
    public FilterScan mapRows(UnaryOperator<SelectedRows> mapping) {
        return new FilterScan(scan, rowCount, rowMapping.andThen(mapping));
    }
}
