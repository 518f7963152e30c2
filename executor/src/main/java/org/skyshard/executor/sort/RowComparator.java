package org.skyshard.executor.sort;

import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.ValueOrder;
import org.skyshard.plan.SortKey;

/** Compares rows of batches with the same layout by sort keys. Thread-safe. */
public final class RowComparator {
    private final SortKey[] keys;

    public RowComparator(List<SortKey> keys) {
        this.keys = keys.toArray(SortKey[]::new);
    }

    /** Returns the keys with their columns renumbered 0, 1, 2, ..., for batches that hold only the key columns. */
    public static List<SortKey> renumberKeys(List<SortKey> keys) {
        return IntStream.range(0, keys.size())
                .mapToObj(index -> keys.get(index).toBuilder().setColumn(index).build())
                .toList();
    }

    /** Returns a negative number if the left row sorts first, and zero if the rows tie. */
    public int compare(Batch left, int leftRow, Batch right, int rightRow) {
        for (SortKey key : keys) {
            int order = compareKey(
                    key, left.getColumn(key.getColumn()), leftRow, right.getColumn(key.getColumn()), rightRow);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    /** Returns the first index in {@code [start, sorted.rowCount()]} whose row sorts after the probe row. */
    public int findUpperBound(Batch sorted, int start, Batch probe, int probeRow) {
        return findBound(sorted, start, probe, probeRow, true);
    }

    /** As {@link #findUpperBound}, but without {@code includesTies} it stops at the first row that ties with the probe row. */
    int findBound(Batch sorted, int start, Batch probe, int probeRow, boolean includesTies) {
        int low = start;
        int high = sorted.rowCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compare(sorted, middle, probe, probeRow) < (includesTies ? 1 : 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    public static int compareKey(SortKey key, ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
        boolean leftIsNull = left.isNull(leftRow);
        boolean rightIsNull = right.isNull(rightRow);
        if (leftIsNull || rightIsNull) {
            int order = Boolean.compare(leftIsNull, rightIsNull);
            return key.getNullsFirst() ? -order : order;
        }
        return key.getDescending()
                ? ValueOrder.compareValues(right, rightRow, left, leftRow)
                : ValueOrder.compareValues(left, leftRow, right, rightRow);
    }
}
