package org.skyshard.common.chunk;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One chunk read to one chunk, shared by the threads that execute its slices. */
public interface ChunkData {
    int getChunkId();

    /** Returns a child table's rows in parent order. A partitioned table's rows are one or more runs in order-29 HEALPix order (ID order without a position). */
    TableData getTable(String table);

    /** Returns a partitioned table's rows that lie outside the chunk and within the overlap margin. */
    TableData getOverlap(String table);

    /**
     * Returns parent row count + 1 offsets: the children of parent row i are rows {@code [offsets[i], offsets[i + 1])}.
     * The rows from the last offset on are orphans, ordered by parent ID with NULLs last.
     */
    int[] getChildOffsets(String childTable);

    /** Returns elements {@code firstParent} to {@code endParent}, inclusive, of {@link #getChildOffsets(String)}. */
    default int[] getChildOffsets(String childTable, int firstParent, int endParent) {
        return Arrays.copyOfRange(getChildOffsets(childTable), firstParent, endParent + 1);
    }

    /**
     * Returns the columns that sort the rows of each parent ID, ascending with NULLs last; empty if no order is known.
     * The order also holds for the orphans of one parent ID, and among those whose parent ID is NULL.
     */
    default List<Integer> getOrderColumns(String childTable) {
        return List.of();
    }

    /** Returns the orphans that a slice with orphans reads, or null for all. */
    default @Nullable RowRanges findSelectedOrphans(String childTable) {
        return null;
    }

    /** Returns the value for the key, computed once in this chunk read: for example, a neighbor index. */
    <T> T getShared(Object key, Class<T> type, Supplier<T> supplier);
}
