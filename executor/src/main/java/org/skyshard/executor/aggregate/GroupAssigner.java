package org.skyshard.executor.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.accumulator.CellBatch;
import org.skyshard.executor.aggregate.accumulator.CellGroups;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.clustered.Clusters;
import org.skyshard.executor.aggregate.clustered.CodeBitmaps;
import org.skyshard.executor.aggregate.input.ConstantKeyRuns;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.hash.KeyCells;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.executor.spill.RowCopier;

/** Finds the groups of a batch's rows in a hash table, and arranges the rows in the way that is cheapest to aggregate. */
final class GroupAssigner {
    /** The mean rows of a group in a batch from which sorting them into runs can pay. */
    private static final int MINIMUM_SORTED_GROUP_SIZE = 16;
    /** The mean length from which runs of equal keys are worth finding. */
    private static final int MINIMUM_RUN_LENGTH = 8;

    /** The mean rows of a group, over all batches, from which packing repays moving its sums to the accumulators. */
    private static final int MINIMUM_PACKED_GROUP_SIZE = 32;

    private static final int MINIMUM_PACKED_ROW_COUNT = 128;
    private static final int SAMPLED_ROW_COUNT = 64;

    /** The cost of finding and counting group IDs, in scalar passes over the rows. */
    private static final int LOOKUP_PASS_COUNT = 3;

    /** The further cost of a counting sort. */
    private static final int SORT_PASS_COUNT = 3;

    private final AggregateLayout layout;
    private final CachedGroupTable table;

    private final CodeCells codeCells;
    private final Runnable groupReserver;
    private final boolean prefersCells;
    private @Nullable CellGroups cellGroups;
    private long rowCount;

    /** Whether the previous batch had long runs, as it does for a sky cell or an attribute of the parent row. */
    private boolean expectsRuns;

    /** @param groupReserver makes room in the accumulators for all groups of the table */
    GroupAssigner(AggregateLayout layout, CachedGroupTable table, Runnable groupReserver) {
        this.groupReserver = groupReserver;
        prefersCells = layout.getPassesSavedOverCells() < SORT_PASS_COUNT;
        this.layout = layout;
        this.table = table;
        codeCells = new CodeCells(layout.getKeyColumns(), table, groupReserver);
    }

    /** Valid until the lease is closed. */
    sealed interface Assignment {}

    record ByGroup(InputRows rows, Grouping grouping) implements Assignment {}

    record ByCell(CellBatch cells) implements Assignment {}

    Assignment assignGroups(RowBatch batch, ArrayLease lease) {
        List<Integer> keyColumns = layout.getKeyColumns();
        if (keyColumns.isEmpty()) {
            InputRows rows = layout.selectRunRows(batch, 1);
            return new ByGroup(rows, Grouping.createSingleGroup(rows.getCount()));
        }
        int count = batch.getSelection().getCount();
        rowCount += count;
        ByGroup rowRuns = expectsRuns && count > 0 && layout.isCombinable() ? assignRowRuns(batch, lease) : null;
        if (rowRuns != null) {
            return rowRuns;
        }
        CodeBitmaps codes = layout.getKeyTypes().getFirst().isBytes()
                ? CodeBitmaps.divideRows(batch, keyColumns, LOOKUP_PASS_COUNT + layout.getPassesSavedByRuns(), lease)
                : null;
        if (codes != null) {
            expectsRuns = true;
            return new ByGroup(
                    codes.concatenateRows(layout.getArgumentBytes() > Integer.BYTES ? lease.takeInts(count) : null),
                    Grouping.createFromSegments(
                            codes.computeSegments(), codes.insertKeys(batch, keyColumns, table), lease));
        }
        if (expectsRuns) {
            InputRows rows = InputRows.createFromSelection(batch.getSelection(), batch.getRowCount());
            return new ByGroup(rows, assignRuns(batch, rows, lease));
        }
        if (count >= MINIMUM_PACKED_ROW_COUNT
                && codeCells.assignCells(batch, prefersCells, lease)
                        instanceof CodeCells.CodeBatch(int[] rowCodes, CellBatch codeBatch, boolean packsSums)) {
            expectsRuns = startsWithLongRuns(rowCodes, count);
            return packsSums ? new ByCell(codeBatch) : arrangeRows(batch, codeBatch.resolveGroupIds(lease), lease);
        }
        KeyCells cells = prefersCells && count >= MINIMUM_PACKED_ROW_COUNT
                ? table.findCells(
                        RowCopier.viewColumns(batch, keyColumns),
                        batch.getSelection(),
                        batch.getRowCount(),
                        CellBatch.getCellLimit(count) / 2,
                        lease)
                : null;
        int[] ids = cells == null ? insertRows(batch, keyColumns, lease) : cells.cells();
        expectsRuns = startsWithLongRuns(ids, count);
        return cells == null ? arrangeRows(batch, ids, lease) : assignCells(batch, cells, lease);
    }

    private ByCell assignCells(RowBatch batch, KeyCells cells, ArrayLease lease) {
        return new ByCell(CellBatch.createFromCells(
                cells, batch.getSelection().getCount(), getCellGroups(cells), createInserter(batch, lease)));
    }

    private CellGroups.KeyInserter createInserter(RowBatch batch, ArrayLease lease) {
        return (positions, count) -> {
            int[] rows =
                    Indexes.gatherElements(batch.getSelection().getRows(), positions, count, lease.takeInts(count));
            int[] groupIds = insertListedRows(batch, rows, count, lease);
            groupReserver.run();
            return groupIds;
        };
    }

    long getRetainedBytes() {
        return codeCells.getRetainedBytes() + (cellGroups == null ? 0 : cellGroups.getRetainedBytes());
    }

    private int[] insertListedRows(RowBatch batch, int[] rows, int count, ArrayLease lease) {
        RowBatch subset = new SubsetRowBatch(batch, new RowSelection(lease).setRows(rows, count, batch.getRowCount()));
        int[] groupIds = lease.takeInts(count);
        table.insertRows(RowCopier.viewColumns(subset, layout.getKeyColumns()), rows, count, groupIds);
        return groupIds;
    }

    private CellGroups getCellGroups(KeyCells cells) {
        if (cellGroups == null || !cellGroups.hasDomain(cells)) {
            cellGroups = new CellGroups(cells);
        }
        return cellGroups;
    }

    /** Unlike {@link #assignRuns}, gathers no key. Returns null if the runs are short. */
    private @Nullable ByGroup assignRowRuns(RowBatch batch, ArrayLease lease) {
        RowBatch.Runs runs = ConstantKeyRuns.findRuns(batch, layout.getKeyColumns(), lease);
        Clusters clusters =
                runs == null ? null : Clusters.createFromRuns(runs, batch.getSelection(), batch.getRowCount(), lease);
        if (clusters == null
                || clusters.getCount() * MINIMUM_RUN_LENGTH
                        > batch.getSelection().getCount()) {
            return null;
        }
        int[] groupIds = insertListedRows(batch, clusters.firstRows(), clusters.getCount(), lease);
        InputRows rows = layout.selectRunRows(batch, clusters.getCount());
        return new ByGroup(
                rows,
                rows.isDense()
                        ? Grouping.createFromRuns(
                                rows.getCount(),
                                clusters.firstRows(),
                                clusters.endRows(),
                                groupIds,
                                clusters.getCount())
                        : Grouping.createFromSegments(clusters.segments(), groupIds, lease));
    }

    private Assignment arrangeRows(RowBatch batch, int[] ids, ArrayLease lease) {
        Selection selection = batch.getSelection();
        int count = selection.getCount();
        int groupCount = table.getGroupCount();
        boolean packsSums = prefersCells
                && layout.hasSimpleSums()
                && count >= MINIMUM_PACKED_ROW_COUNT
                && rowCount >= (long) MINIMUM_PACKED_GROUP_SIZE * groupCount;
        CellBatch cells = packsSums ? CellBatch.createFromGroupIds(ids, count) : null;
        if (cells != null) {
            return new ByCell(cells);
        }
        if (layout.getPassesSavedByRuns() >= SORT_PASS_COUNT && groupCount <= count / MINIMUM_SORTED_GROUP_SIZE) {
            int[] groupedRows = lease.takeInts(count);
            Segments segments = Segments.sortByIds(selection.getRows(), ids, count, groupCount, groupedRows, lease);
            return new ByGroup(
                    InputRows.createFromList(groupedRows, count),
                    Grouping.createFromSegments(segments, Indexes.getIdentity(groupCount), lease));
        }
        return new ByGroup(
                InputRows.createFromSelection(selection, batch.getRowCount()), Grouping.createFromIds(ids, count));
    }

    /** Returns the group of each selected row, in an array of the lease. */
    int[] insertRows(RowBatch batch, List<Integer> keyColumns, ArrayLease lease) {
        int[] groupIds = lease.takeInts(batch.getSelection().getCount());
        table.insertSelection(
                RowCopier.viewColumns(batch, keyColumns), batch.getSelection(), batch.getRowCount(), groupIds);
        return groupIds;
    }

    /** Looks up only the first row of each run of equal keys. */
    private Grouping assignRuns(RowBatch batch, InputRows rows, ArrayLease lease) {
        List<ColumnVector> keys = RowCopier.viewColumns(batch, layout.getKeyColumns());
        List<ColumnVector> comparedKeys = new ArrayList<>(keys);
        // Different codes of one string only divide a run.
        comparedKeys.replaceAll(key -> key instanceof BytesColumn strings ? new IntColumn(strings.codes(), null) : key);
        Segments runs = Segments.createSingle(rows.getCount()).splitByKeys(comparedKeys, rows);
        int[] firstRows =
                rows.isDense() ? runs.offsets() : Indexes.gatherElements(rows.getRows(), runs.offsets(), runs.count());
        int[] groupIds = lease.takeInts(runs.count());
        table.insertRows(keys, firstRows, runs.count(), groupIds);
        expectsRuns = runs.count() * MINIMUM_RUN_LENGTH <= rows.getCount();
        return Grouping.createFromSegments(runs, groupIds, lease);
    }

    private static boolean startsWithLongRuns(int[] ids, int count) {
        return count >= SAMPLED_ROW_COUNT && countChanges(ids) * 2 * MINIMUM_RUN_LENGTH < SAMPLED_ROW_COUNT;
    }

    private static int countChanges(int[] ids) {
        int changeCount = 0;
        for (int i = 1; i < SAMPLED_ROW_COUNT; i++) {
            changeCount += Math.min(1, ids[i] ^ ids[i - 1]);
        }
        return changeCount;
    }
}
