package org.skyshard.executor.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.clustered.CodeBitmaps;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.spill.RowCopier;

/** Finds the groups of a batch's rows in a hash table, and arranges the rows in the way that is cheapest to aggregate. */
final class GroupAssigner {
    /** The mean rows of a group in a batch from which sorting them into runs can pay. */
    private static final int MINIMUM_SORTED_GROUP_SIZE = 16;
    /** The mean length from which runs of equal keys are worth finding. */
    private static final int MINIMUM_RUN_LENGTH = 8;

    private static final int SAMPLED_ROW_COUNT = 64;

    /** The cost of finding and counting group IDs, in scalar passes over the rows. */
    private static final int LOOKUP_PASS_COUNT = 3;

    /** The further cost of a counting sort. */
    private static final int SORT_PASS_COUNT = 3;

    private final AggregateLayout layout;
    private final CachedGroupTable table;

    /** Whether the previous batch had long runs, as it does for a sky cell or an attribute of the parent row. */
    private boolean expectsRuns;

    GroupAssigner(AggregateLayout layout, CachedGroupTable table) {
        this.layout = layout;
        this.table = table;
    }

    /** Valid until the lease is closed. */
    record Assignment(InputRows rows, Grouping grouping) {}

    Assignment assignGroups(RowBatch batch, ArrayLease lease) {
        List<Integer> keyColumns = layout.getKeyColumns();
        if (keyColumns.isEmpty()) {
            InputRows rows = InputRows.createForRuns(batch);
            return new Assignment(rows, Grouping.createSingleGroup(rows.getCount()));
        }
        Selection selection = batch.getSelection();
        int count = selection.getCount();
        CodeBitmaps codes =
                CodeBitmaps.divideRows(batch, keyColumns, LOOKUP_PASS_COUNT + layout.getPassesSavedByRuns(), lease);
        if (codes != null) {
            return new Assignment(
                    codes.concatenateRows(layout.getArgumentBytes() > Integer.BYTES ? lease.takeInts(count) : null),
                    Grouping.createFromSegments(
                            codes.computeSegments(), codes.insertKeys(batch, keyColumns, table), lease));
        }
        InputRows rows = InputRows.createFromSelection(selection, batch.getRowCount());
        if (expectsRuns) {
            return new Assignment(rows, assignRuns(batch, rows, lease));
        }
        int[] ids = insertRows(batch, keyColumns, lease);
        expectsRuns = count >= SAMPLED_ROW_COUNT && countChanges(ids) * 2 * MINIMUM_RUN_LENGTH < SAMPLED_ROW_COUNT;
        int groupCount = table.getGroupCount();
        if (layout.getPassesSavedByRuns() >= SORT_PASS_COUNT && groupCount <= count / MINIMUM_SORTED_GROUP_SIZE) {
            int[] groupedRows = lease.takeInts(count);
            Segments segments = Segments.sortByIds(selection.getRows(), ids, count, groupCount, groupedRows, lease);
            return new Assignment(
                    InputRows.createFromList(groupedRows, count),
                    Grouping.createFromSegments(segments, Indexes.getIdentity(groupCount), lease));
        }
        return new Assignment(rows, Grouping.createFromIds(ids, count));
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

    private static int countChanges(int[] ids) {
        int changeCount = 0;
        for (int i = 1; i < SAMPLED_ROW_COUNT; i++) {
            changeCount += Math.min(1, ids[i] ^ ids[i - 1]);
        }
        return changeCount;
    }
}
