package org.skyshard.executor.join;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.RowCopier;

/** Right rows grouped by key. Without keys there is one group, which makes a nested loop join. */
final class HashJoinTable implements JoinTable {
    private final JoinDefinition definition;
    private final Batch rows;
    private final GroupTable groups;
    /** The left key columns whose NULL would find a group but must not match. */
    private final List<Integer> nullRejectingColumns = new ArrayList<>();
    /** The rows of group g are {@code groupedRows[offsets[g], offsets[g + 1])}. Empty if row g is group g. */
    private final int[] offsets;

    private final int[] groupedRows;

    HashJoinTable(JoinDefinition definition, Batch rows) {
        this.definition = definition;
        this.rows = rows;
        List<ColumnVector> keys =
                definition.getRightKeys().stream().map(rows::getColumn).toList();
        groups = new GroupTable(definition.getRightKeys().stream()
                .map(definition.rightTypes()::get)
                .toList());
        int[] groupIds = insertRows(keys);
        List<Boolean> nullsEqual = definition.node().getJoin().getNullsEqualList();
        for (int key = 0; key < keys.size(); key++) {
            if (!(key < nullsEqual.size() && nullsEqual.get(key)) && hasNull(keys.get(key))) {
                nullRejectingColumns.add(definition.getLeftKeys().get(key));
            }
        }
        boolean unique = groups.getGroupCount() == rows.rowCount();
        offsets = new int[unique ? 0 : groups.getGroupCount() + 2];
        groupedRows = new int[unique ? 0 : rows.rowCount()];
        if (!unique) {
            for (int group : groupIds) {
                offsets[group + 2]++;
            }
            for (int index = 1; index < offsets.length; index++) {
                offsets[index] += offsets[index - 1];
            }
            for (int row = 0; row < groupIds.length; row++) {
                groupedRows[offsets[groupIds[row] + 1]++] = row;
            }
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
        for (int row = 0; row < rows.rowCount(); row++) {
            if (column.isNull(row)) {
                return true;
            }
        }
        return false;
    }

    private final class Finder implements PairFinder {
        private final GroupTable.Lookup lookup = groups.createLookup();
        private int[] groupIds = {};
        private int[] foundRows = {};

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
            for (int index = 0; index < foundCount; index++) {
                emitter.addMatches(
                        foundRows[index], groupedRows, offsets[groupIds[index]], offsets[groupIds[index] + 1]);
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
            lookup.findRows(RowCopier.viewColumns(left, definition.getLeftKeys()), selectedRows, count, groupIds);
            for (int columnIndex : nullRejectingColumns) {
                ColumnVector column = left.getColumn(columnIndex);
                for (int index = 0; index < count; index++) {
                    if (column.isNull(selectedRows[index])) {
                        groupIds[index] = GroupTable.ABSENT;
                    }
                }
            }
            int foundCount = 0;
            for (int index = 0; index < count; index++) {
                int group = groupIds[index];
                groupIds[foundCount] = group;
                foundRows[foundCount] = selectedRows[index];
                foundCount += ~group >>> 31;
            }
            return foundCount;
        }
    }
}
