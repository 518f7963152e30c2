package org.skyshard.executor.aggregate.accumulator;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.hash.KeyCells;

/** The groups of the cells of one {@link KeyCells#domain}. Only the first row of each cell is looked up in the table. */
public final class CellGroups {
    private final Object domain;
    private final int[] groups;

    /** Inserts keys into the table of groups. */
    @FunctionalInterface
    public interface KeyInserter {
        /** Returns the groups of the first {@code count} positions, which are ascending. The accumulators then have room for them. */
        int[] insertPositions(int[] positions, int count);
    }

    public CellGroups(KeyCells cells) {
        domain = cells.domain();
        groups = new int[cells.cellCount()];
        Arrays.fill(groups, GroupTable.ABSENT);
    }

    public boolean hasDomain(KeyCells cells) {
        return domain.equals(cells.domain()) && groups.length == cells.cellCount();
    }

    public long getRetainedBytes() {
        return 4L * groups.length;
    }

    /** Finds the groups of {@code cells[start, end)}, of which at most {@code maximumNewCount} distinct ones are unknown. */
    void resolveCells(int[] cells, int start, int end, int maximumNewCount, KeyInserter inserter) {
        IntArrayList newPositions = new IntArrayList();
        for (int position = findUnknownCell(cells, start, end);
                position < end;
                position = findUnknownCell(cells, position + 1, end)) {
            int cell = cells[position];
            groups[cell] = 0;
            newPositions.add(position);
            if (newPositions.size() == maximumNewCount) {
                break;
            }
        }
        if (!newPositions.isEmpty()) {
            int[] newGroups = inserter.insertPositions(newPositions.elements(), newPositions.size());
            for (int i = 0; i < newPositions.size(); i++) {
                groups[cells[newPositions.getInt(i)]] = newGroups[i];
            }
        }
    }

    /** A loop without a store or a call is unrolled. */
    private int findUnknownCell(int[] cells, int start, int end) {
        int position = start;
        while (position < end && groups[cells[position]] != GroupTable.ABSENT) {
            position++;
        }
        return position;
    }

    int[] getGroups() {
        return groups;
    }
}
