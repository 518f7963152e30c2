package org.skyshard.executor.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.aggregate.clustered.Clusters;
import org.skyshard.executor.aggregate.input.ConstantKeyRuns;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.kernel.RunExpander;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.IntervalOverlap;
import org.skyshard.plan.Join;

/** Right rows grouped by key. Without keys there is one group, which makes a nested loop join. */
final class HashJoinTable implements JoinTable {
    /** The mean selected rows of a run from which expanding the right columns is faster than gathering both sides. */
    private static final int MINIMUM_RUN_LENGTH = 16;

    private final JoinDefinition definition;
    private final Batch rows;
    private final GroupTable groups;
    /** The left key columns whose NULL would find a group but must not match. */
    private final List<Integer> nullRejectingColumns = new ArrayList<>();
    /** Group g is positions {@code [offsets[g], offsets[g + 1])}. Empty if row g is group g. */
    private final int[] offsets;

    /** The row at each position; null if each group's rows are adjacent, so that positions are rows. */
    private final int @Nullable [] groupedRows;
    /** Present if the join has an interval condition and some group has several rows. */
    private final @Nullable IntervalIndex intervals;

    HashJoinTable(JoinDefinition definition, Batch rows) {
        this.definition = definition;
        this.rows = rows;
        List<ColumnVector> keys =
                definition.getRightKeys().stream().map(rows::getColumn).toList();
        groups = new GroupTable(definition.getRightKeys().stream()
                .map(definition.rightTypes()::get)
                .toList());
        KeyRuns runs = new KeyRuns();
        int[] groupIds;
        if (hasRuns(keys)) {
            runs.findRuns((LongColumn) keys.getFirst(), null, rows.rowCount());
            groupIds = new int[runs.count];
            groups.insertRows(keys, runs.firstRows, runs.count, groupIds);
        } else {
            groupIds = insertRows(keys);
        }
        List<Boolean> nullsEqual = definition.node().getJoin().getNullsEqualList();
        for (int key = 0; key < keys.size(); key++) {
            if (!(key < nullsEqual.size() && nullsEqual.get(key)) && hasNull(keys.get(key))) {
                nullRejectingColumns.add(definition.getLeftKeys().get(key));
            }
        }
        Join join = definition.node().getJoin();
        if (groups.getGroupCount() == (join.hasOverlap() ? rows.rowCount() : groupIds.length)) {
            offsets = groupIds.length == rows.rowCount() ? new int[0] : runs.offsets;
            groupedRows = null;
            intervals = null;
        } else {
            offsets = new int[groups.getGroupCount() + 2];
            groupedRows = groupRows(
                    runs.count == 0 ? groupIds : expandRuns(runs, groupIds),
                    join.hasOverlap() ? IntervalIndex.sortRows(join.getOverlap(), rows) : null);
            intervals = join.hasOverlap() ? new IntervalIndex(join.getOverlap(), rows, groupedRows, offsets) : null;
        }
    }

    @Override
    public ColumnVector getColumn(int index) {
        return rows.getColumn(index);
    }

    @Override
    public PairFinder createFinder() {
        return new Finder();
    }

    private boolean hasRuns(List<ColumnVector> keys) {
        return definition.node().getJoin().getParentKey() && KeyRuns.isSupported(keys);
    }

    private int[] expandRuns(KeyRuns runs, int[] runGroupIds) {
        int[] groupIds = new int[rows.rowCount()];
        for (int run = 0; run < runs.count; run++) {
            Arrays.fill(groupIds, runs.offsets[run], runs.offsets[run + 1], runGroupIds[run]);
        }
        return groupIds;
    }

    /** Fills {@link #offsets}, and returns the rows ordered by group, and then as in {@code sortedRows}. */
    private int[] groupRows(int[] groupIds, int @Nullable [] sortedRows) {
        for (int group : groupIds) {
            offsets[group + 2]++;
        }
        for (int index = 1; index < offsets.length; index++) {
            offsets[index] += offsets[index - 1];
        }
        int[] ordered = new int[groupIds.length];
        for (int index = 0; index < groupIds.length; index++) {
            int row = sortedRows == null ? index : sortedRows[index];
            ordered[offsets[groupIds[row] + 1]++] = row;
        }
        return ordered;
    }

    private int[] insertRows(List<ColumnVector> keys) {
        int[] groupIds = new int[rows.rowCount()];
        int[] blockRows = new int[Math.min(groupIds.length, Batch.TARGET_ROW_COUNT)];
        int[] blockIds = new int[blockRows.length];
        for (int start = 0; start < groupIds.length; start += blockRows.length) {
            int count = Math.min(blockRows.length, groupIds.length - start);
            for (int index = 0; index < count; index++) {
                blockRows[index] = start + index;
            }
            groups.insertRows(keys, blockRows, count, blockIds);
            System.arraycopy(blockIds, 0, groupIds, start, count);
        }
        return groupIds;
    }

    private boolean hasNull(ColumnVector column) {
        if (column instanceof LongColumn longs && longs.nulls() == null) {
            return false;
        }
        for (int row = 0; row < rows.rowCount(); row++) {
            if (column.isNull(row)) {
                return true;
            }
        }
        return false;
    }

    private final class Finder implements PairFinder {
        private final GroupTable.Lookup lookup = groups.createLookup();
        private final KeyRuns runs = new KeyRuns();
        private int[] groupIds = {};
        private int[] foundRows = {};
        private int[] starts = {};
        private int[] ends = {};

        @Override
        public void findPairs(RowBatch left, PairEmitter emitter) {
            if (rows.rowCount() == 0) {
                return;
            }
            int foundCount = findGroups(left);
            if (offsets.length == 0) {
                emitter.addPairs(foundRows, groupIds, foundCount);
                return;
            }
            if (starts.length < foundCount) {
                starts = new int[foundRows.length];
                ends = new int[foundRows.length];
            }
            for (int index = 0; index < foundCount; index++) {
                starts[index] = offsets[groupIds[index]];
                ends[index] = offsets[groupIds[index] + 1];
            }
            if (intervals != null) {
                narrowRanges(intervals, left, foundCount);
            }
            emitter.addRanges(foundRows, groupedRows, starts, ends, foundCount);
        }

        @Override
        public RunJoinBatch.@Nullable Matches findRunMatches(RowBatch left, ArrayLease lease) {
            Selection selection = left.getSelection();
            boolean hasUniqueKeys = offsets.length == 0
                    && rows.rowCount() > 0
                    && !definition.getLeftKeys().isEmpty();
            RowBatch.Runs keyRuns = hasUniqueKeys && selection.getCount() >= MINIMUM_RUN_LENGTH
                    ? ConstantKeyRuns.findRuns(left, definition.getLeftKeys(), lease)
                    : null;
            if (keyRuns == null) {
                return null;
            }
            Clusters clusters = Clusters.createFromRuns(keyRuns, selection, left.getRowCount(), lease);
            int count = clusters.getCount();
            if ((long) MINIMUM_RUN_LENGTH * count > selection.getCount()) {
                return null;
            }
            int[] rightRows = lease.takeInts(count);
            lookup.findRows(
                    RowCopier.viewColumns(left, definition.getLeftKeys()), clusters.firstRows(), count, rightRows);
            rejectNulls(left, clusters.firstRows(), count, rightRows);
            long[] matchedRuns = lease.takeZeroLongs(Bitmaps.getWordCount(count));
            for (int run = 0; run < count; run++) {
                if (rightRows[run] == GroupTable.ABSENT) {
                    rightRows[run] = 0;
                } else {
                    Bitmaps.set(matchedRuns, run);
                }
            }
            int[] runOffsets = lease.copyInts(clusters.firstRows(), 0, count);
            runOffsets[0] = 0;
            runOffsets[count] = left.getRowCount();
            long[] matchedRows = new RunExpander(RowSelection.getIdentity(count), runOffsets, count)
                    .expandBits(matchedRuns, lease.takeLongs(Bitmaps.getWordCount(left.getRowCount())));
            return new RunJoinBatch.Matches(
                    new RowSelection(lease).setIntersection(selection, matchedRows, left.getRowCount()),
                    new RunExpander(rightRows, runOffsets, count));
        }

        /** Removes the group of each of {@code leftRows} that has a NULL which must not match. */
        private void rejectNulls(RowBatch left, int[] leftRows, int count, int[] leftGroups) {
            for (int columnIndex : nullRejectingColumns) {
                ColumnVector column = left.getColumn(columnIndex);
                for (int index = 0; index < count; index++) {
                    if (column.isNull(leftRows[index])) {
                        leftGroups[index] = GroupTable.ABSENT;
                    }
                }
            }
        }

        private void narrowRanges(IntervalIndex index, RowBatch left, int foundCount) {
            IntervalOverlap overlap = definition.node().getJoin().getOverlap();
            DoubleColumn minimum = (DoubleColumn) left.getColumn(overlap.getLeftMinimum());
            DoubleColumn maximum = (DoubleColumn) left.getColumn(overlap.getLeftMaximum());
            for (int found = 0; found < foundCount; found++) {
                int row = foundRows[found];
                if (minimum.isNull(row) || maximum.isNull(row)) {
                    ends[found] = starts[found];
                } else {
                    starts[found] = index.findStart(starts[found], ends[found], minimum.values()[row]);
                    ends[found] = index.findEnd(starts[found], ends[found], maximum.values()[row]);
                }
            }
        }

        /** Leaves the left rows that have a group in {@link #foundRows}, and their groups in {@link #groupIds}. */
        private int findGroups(RowBatch left) {
            int count = left.getSelection().getCount();
            int[] selectedRows = left.getSelection().getRows();
            if (groupIds.length < count) {
                groupIds = new int[count];
                foundRows = new int[count];
            }
            List<ColumnVector> keys = RowCopier.viewColumns(left, definition.getLeftKeys());
            if (hasRuns(keys)) {
                runs.findRuns((LongColumn) keys.getFirst(), selectedRows, count);
                lookup.findRows(keys, runs.firstRows, runs.count, groupIds);
                // Backward, because a run's positions are at or after its index.
                for (int run = runs.count - 1; run >= 0; run--) {
                    Arrays.fill(groupIds, runs.offsets[run], runs.offsets[run + 1], groupIds[run]);
                }
            } else if (!findByRunAndCode(keys, selectedRows, count)) {
                lookup.findRows(keys, selectedRows, count, groupIds);
            }
            rejectNulls(left, selectedRows, count, groupIds);
            int foundCount = 0;
            for (int index = 0; index < count; index++) {
                int group = groupIds[index];
                groupIds[foundCount] = group;
                foundRows[foundCount] = selectedRows[index];
                foundCount += ~group >>> 31;
            }
            return foundCount;
        }

        /**
         * For a parent ID and a string with few values, looks up each combination once instead of each row. Returns false for
         * other keys, and if the combinations are too many.
         */
        private boolean findByRunAndCode(List<ColumnVector> keys, int[] selectedRows, int count) {
            if (!definition.node().getJoin().getParentKey()
                    || keys.size() != 2
                    || !(keys.getFirst() instanceof LongColumn ids)
                    || !(keys.getLast() instanceof BytesColumn(int[] codes, BytesDictionary dictionary))) {
                return false;
            }
            runs.findRuns(ids, selectedRows, count);
            int codeCount = dictionary.size() + 1;
            if ((long) runs.count * codeCount > count / 2) {
                return false;
            }
            int pairCount = runs.count * codeCount;
            try (ArrayLease lease = new ArrayLease()) {
                int[] pairRows = lease.takeInts(pairCount);
                int[] pairCodes = lease.takeInts(pairCount);
                for (int run = 0, pair = 0; run < runs.count; run++) {
                    for (int code = BytesColumn.NULL_CODE; code < dictionary.size(); code++, pair++) {
                        pairRows[pair] = runs.firstRows[run];
                        pairCodes[pair] = code;
                    }
                }
                int[] pairGroups = lease.takeInts(pairCount);
                lookup.findRows(
                        List.of(lease.gatherColumn(ids, pairRows, pairCount), new BytesColumn(pairCodes, dictionary)),
                        RowSelection.getIdentity(pairCount),
                        pairCount,
                        pairGroups);
                for (int run = 0; run < runs.count; run++) {
                    int pairOfCodeZero = run * codeCount - BytesColumn.NULL_CODE;
                    for (int i = runs.offsets[run], end = runs.offsets[run + 1]; i < end; i++) {
                        groupIds[i] = pairGroups[pairOfCodeZero + codes[selectedRows[i]]];
                    }
                }
            }
            return true;
        }
    }
}
