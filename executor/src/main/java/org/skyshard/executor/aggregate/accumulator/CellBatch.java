package org.skyshard.executor.aggregate.accumulator;

import org.jspecify.annotations.Nullable;
import org.skyshard.executor.hash.KeyCells;
import org.skyshard.executor.operator.ArrayLease;

/** The cell of each selected row of a batch, within {@code [firstCell, endCell)}: either one of {@link KeyCells}, or its group ID. */
public final class CellBatch {
    /** Beyond this, reading the cells after each segment of rows costs more than packing saves. */
    private static final int MAXIMUM_CELLS_PER_ROW = 2;

    final int[] cells;
    final int count;
    final int firstCell;
    final int endCell;

    /** Null if the cells are group IDs. */
    final @Nullable CellGroups groups;

    private CellGroups.@Nullable KeyInserter inserter;

    private CellBatch(int[] cells, int count, int firstCell, int endCell, @Nullable CellGroups groups) {
        this.cells = cells;
        this.count = count;
        this.firstCell = firstCell;
        this.endCell = endCell;
        this.groups = groups;
    }

    /** Returns the widest range of cells that is worth packing for a batch of {@code rowCount} selected rows. */
    public static int getCellLimit(int rowCount) {
        return MAXIMUM_CELLS_PER_ROW * Math.min(rowCount, PackedSums.SEGMENT_LENGTH);
    }

    public static CellBatch createFromCells(
            KeyCells cells, int count, CellGroups groups, CellGroups.KeyInserter inserter) {
        CellBatch batch = new CellBatch(cells.cells(), count, 0, cells.cellCount(), groups);
        batch.inserter = inserter;
        return batch;
    }

    /** Returns null if the range of the IDs exceeds {@link #getCellLimit}. {@code count} is positive. */
    public static @Nullable CellBatch createFromGroupIds(int[] ids, int count) {
        int minimum = Integer.MAX_VALUE;
        int maximum = 0;
        for (int i = 0; i < count; i++) {
            minimum = Math.min(minimum, ids[i]);
            maximum = Math.max(maximum, ids[i]);
        }
        return maximum - minimum < getCellLimit(count) ? new CellBatch(ids, count, minimum, maximum + 1, null) : null;
    }

    /** Returns true if some cells may have no group yet. */
    boolean isUnresolved() {
        return inserter != null;
    }

    void resolveCells() {
        if (groups != null && inserter != null) {
            try (ArrayLease lease = new ArrayLease()) {
                groups.loadGroupIds(cells, count, inserter, lease);
            }
            inserter = null;
        }
    }

    int getGroup(int cell) {
        return groups == null ? cell : groups.getGroups()[cell];
    }
}
