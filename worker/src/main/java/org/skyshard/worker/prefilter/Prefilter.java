package org.skyshard.worker.prefilter;

import org.jspecify.annotations.Nullable;
import org.skyshard.executor.api.Fragment;
import org.skyshard.storage.scan.FilterScan;
import org.skyshard.storage.scan.SelectedRows;

/**
 * One way to narrow the rows of a chunk that a stage needs, by reading a part of what the stage reads.
 *
 * @param fragment is prepared, executes the scan's slices, and outputs row IDs in its last column; null if the scan has no slices
 * @param estimatedCost relative to reading all of the stage's columns in an average chunk
 */
public record Prefilter(
        ScanFactory scanFactory, @Nullable Fragment fragment, double estimatedCost, PrefilterAccount account) {
    public interface ScanFactory {
        /** @param rows those that earlier prefilters have left */
        FilterScan openScan(int chunkId, SelectedRows rows);
    }
}
