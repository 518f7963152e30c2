package org.skyshard.executor.aggregate.accumulator;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.hash.DenseKernels;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.hash.KeyCells;
import org.skyshard.executor.operator.ArrayLease;

/** The groups of the cells of one {@link KeyCells#domain}. Only the first row of each cell has its keys evaluated and hashed. */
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

    /** Returns the group of each position, in an array of the lease. */
    public int[] loadGroupIds(int[] cells, int count, KeyInserter inserter, ArrayLease lease) {
        int[] ids = Indexes.gatherElements(groups, cells, count, lease.takeInts(count));
        int[] misses = lease.takeInts(count);
        int missCount = DenseKernels.listNegatives(ids, count, misses);
        resolveCells(cells, misses, missCount, inserter);
        for (int miss = 0; miss < missCount; miss++) {
            ids[misses[miss]] = groups[cells[misses[miss]]];
        }
        return ids;
    }

    public long getRetainedBytes() {
        return 4L * groups.length;
    }

    /** Finds the groups of the cells at the first {@code count} positions, which are ascending, unless they are known. */
    private void resolveCells(int[] cells, int[] positions, int count, KeyInserter inserter) {
        IntArrayList newPositions = new IntArrayList();
        for (int i = 0; i < count; i++) {
            int cell = cells[positions[i]];
            if (groups[cell] == GroupTable.ABSENT) {
                groups[cell] = 0;

                newPositions.add(positions[i]);
            }
        }
        if (!newPositions.isEmpty()) {
            int[] newGroups = inserter.insertPositions(newPositions.elements(), newPositions.size());
            for (int i = 0; i < newPositions.size(); i++) {
                groups[cells[newPositions.getInt(i)]] = newGroups[i];
            }
        }
    }

    int[] getGroups() {
        return groups;
    }
}
