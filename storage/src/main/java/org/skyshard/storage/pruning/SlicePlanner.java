package org.skyshard.storage.pruning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.skyshard.common.chunk.Slice;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.release.ChunkRead;

/** Cuts the rows of a chunk that may satisfy some constraints into slices. */
public final class SlicePlanner {
    /** Scanning this many unneeded rows costs about as much as starting another slice. */
    private static final int MAX_GAP_ROW_COUNT = 512;

    private final String table;
    private final List<ChunkTable> children;
    private final int targetRowCount;
    private final List<Slice> slices = new ArrayList<>();

    private SlicePlanner(String table, List<ChunkTable> children, int targetRowCount) {
        this.table = table;
        this.children = children;
        this.targetRowCount = targetRowCount;
    }

    /**
     * Returns disjoint, ascending slices; none if no row can match. The orphans, if needed, are in the last one.
     *
     * @param childTables the children of {@code sliceTable} that will be read
     * @param constraints empty for the whole chunk
     * @param targetRowCount the parent and child rows of a slice; one parent's rows are never divided
     */
    public static List<Slice> findSlices(
            ChunkRead chunkRead,
            String sliceTable,
            Collection<String> childTables,
            List<RowConstraint> constraints,
            int targetRowCount) {
        return divideRows(
                chunkRead,
                sliceTable,
                childTables,
                new RowPruner(chunkRead, sliceTable, true).findRows(constraints),
                targetRowCount);
    }

    /** As {@link #findSlices}, for rows that a {@link RowPruner} found. It modifies {@code rows}. */
    public static List<Slice> divideRows(
            ChunkRead chunkRead, String sliceTable, Collection<String> childTables, BitSet rows, int targetRowCount) {
        if (rows.isEmpty()) {
            return List.of();
        }
        int parentRowCount = chunkRead.getPart(sliceTable).getRows().getRowCount();
        boolean includesOrphans = rows.get(parentRowCount)
                && childTables.stream()
                        .anyMatch(child -> chunkRead.getPart(child).getOrphanCount() > 0);
        rows.clear(parentRowCount);
        List<ChunkTable> children = new ArrayList<>();
        for (String child : childTables) {
            if (chunkRead.getPart(child).hasRows()) {
                children.add(chunkRead.getFiles(child));
            }
        }
        SlicePlanner planner = new SlicePlanner(sliceTable, children, targetRowCount);
        planner.addRows(rows);
        if (includesOrphans) {
            planner.addOrphans(parentRowCount);
        }
        return planner.slices;
    }

    private void addRows(BitSet rows) {
        int first = rows.nextSetBit(0);
        while (first >= 0) {
            int end = rows.nextClearBit(first);
            int next = rows.nextSetBit(end);
            while (next >= 0 && countRows(end, next) <= MAX_GAP_ROW_COUNT) {
                end = rows.nextClearBit(next);
                next = rows.nextSetBit(end);
            }
            addRange(first, end);
            first = next;
        }
    }

    /** Cuts equal parts, so that no small remainder is left. */
    private void addRange(int firstRow, int endRow) {
        int first = firstRow;
        while (first < endRow) {
            long remaining = countRows(first, endRow);
            long size = Math.ceilDiv(remaining, Math.ceilDiv(remaining, targetRowCount));
            int low = first + 1;
            int high = endRow;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (countRows(first, middle) < size) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            slices.add(new Slice(table, first, low, false));
            first = low;
        }
    }

    private void addOrphans(int parentRowCount) {
        boolean adjacent = !slices.isEmpty() && slices.getLast().endRow() == parentRowCount;
        int firstRow = adjacent ? slices.removeLast().firstRow() : parentRowCount;
        slices.add(new Slice(table, firstRow, parentRowCount, true));
    }

    private long countRows(int firstRow, int endRow) {
        long count = (long) endRow - firstRow;
        for (ChunkTable child : children) {
            count += child.getChildOffset(endRow) - child.getChildOffset(firstRow);
        }
        return count;
    }
}
