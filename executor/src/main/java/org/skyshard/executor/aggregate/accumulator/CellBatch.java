package org.skyshard.executor.aggregate.accumulator;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.aggregate.input.Indexes;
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

    private final CellGroups.@Nullable KeyInserter inserter;

    private CellBatch(
            int[] cells,
            int count,
            int firstCell,
            int endCell,
            @Nullable CellGroups groups,
            CellGroups.@Nullable KeyInserter inserter) {
        this.cells = cells;
        this.count = count;
        this.firstCell = firstCell;
        this.endCell = endCell;
        this.groups = groups;
        this.inserter = inserter;
    }

    /** Returns the widest range of cells that is worth packing for a batch of {@code rowCount} selected rows. */
    public static int getCellLimit(int rowCount) {
        return MAXIMUM_CELLS_PER_ROW * Math.min(rowCount, PackedSums.SEGMENT_LENGTH);
    }

    public static CellBatch createFromCells(
            KeyCells cells, int count, CellGroups groups, CellGroups.KeyInserter inserter) {
        return new CellBatch(cells.cells(), count, 0, cells.cellCount(), groups, inserter);
    }

    /** Returns null if the range of the IDs exceeds {@link #getCellLimit}. {@code count} is positive. */
    public static @Nullable CellBatch createFromGroupIds(int[] ids, int count) {
        int minimum = Integer.MAX_VALUE;
        int maximum = 0;
        for (int i = 0; i < count; i++) {
            minimum = Math.min(minimum, ids[i]);
            maximum = Math.max(maximum, ids[i]);
        }
        return maximum - minimum < getCellLimit(count)
                ? new CellBatch(ids, count, minimum, maximum + 1, null, null)
                : null;
    }

    /** Finds the groups of the cells at positions {@code [start, end)}, of which at most {@code maximumNewCount} are unknown. */
    void resolveCells(int start, int end, int maximumNewCount) {
        Objects.requireNonNull(groups, "groups")
                .resolveCells(cells, start, end, maximumNewCount, Objects.requireNonNull(inserter, "inserter"));
    }

    /** Returns the group of each position, in an array of {@code lease}. The cells must not be group IDs. */
    public int[] resolveGroupIds(ArrayLease lease) {
        resolveCells(0, count, count);
        return Indexes.gatherElements(
                Objects.requireNonNull(groups, "groups").getGroups(), cells, count, lease.takeInts(count));
    }

    int getGroup(int cell) {
        return groups == null ? cell : groups.getGroups()[cell];
    }
}
