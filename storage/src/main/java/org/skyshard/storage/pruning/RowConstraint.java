package org.skyshard.storage.pruning;

import java.util.List;
import org.skyshard.common.chunk.RowSample;
import org.skyshard.common.sky.SkyRegion;

/**
 * A necessary condition on some row of a partitioned table or of one of its children. A parent row that, with its child
 * rows, fails it may be skipped. Pruning is conservative, so the query still evaluates its exact predicate.
 */
public sealed interface RowConstraint {
    String table();

    /** The row's position is in one of the regions. */
    record Regions(String table, List<SkyRegion> regions) implements RowConstraint {}

    /** The {@code IdKeys} key of the row's ID (for a child, its parent ID) is in the list. Prunes only within a chunk. */
    record Ids(String table, long[] keys) implements RowConstraint {}

    /**
     * Within one chunk, the parent row is in the list, which has values of {@link RowLocation#row} from an
     * index. Faster than {@link Ids}, which reads the chunk's ID column.
     */
    record Rows(String table, int[] rows) implements RowConstraint {}

    /** The column is not NULL, and its value converted to double is in the closed range. */
    record Range(String table, int column, double minimum, double maximum) implements RowConstraint {
        public boolean intersectsBounds(double lowerBound, double upperBound) {
            return lowerBound <= maximum && upperBound >= minimum;
        }
    }

    /** The row is in the sample. Prunes only within a chunk. */
    record Sample(String table, RowSample sample) implements RowConstraint {}
}
