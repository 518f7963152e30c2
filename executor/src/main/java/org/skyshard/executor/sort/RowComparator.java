package org.skyshard.executor.sort;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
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
                ? compareValues(right, rightRow, left, leftRow)
                : compareValues(left, leftRow, right, rightRow);
    }

    private static int compareValues(ColumnVector first, int firstRow, ColumnVector second, int secondRow) {
        return switch (first) {
            case DoubleColumn column ->
                Double.compare(column.values()[firstRow] + 0.0, ((DoubleColumn) second).values()[secondRow] + 0.0);
            case FloatColumn column ->
                Float.compare(column.values()[firstRow] + 0f, ((FloatColumn) second).values()[secondRow] + 0f);
            case LongColumn column ->
                Long.compare(column.values()[firstRow], ((LongColumn) second).values()[secondRow]);
            case IntColumn column ->
                Integer.compare(column.values()[firstRow], ((IntColumn) second).values()[secondRow]);
            case BooleanColumn column ->
                Boolean.compare(column.isTrue(firstRow), ((BooleanColumn) second).isTrue(secondRow));
            case DecimalColumn column -> {
                DecimalColumn other = (DecimalColumn) second;
                int order = Long.compare(column.high()[firstRow], other.high()[secondRow]);
                yield order != 0 ? order : Long.compareUnsigned(column.low()[firstRow], other.low()[secondRow]);
            }
            case BytesColumn column -> {
                BytesColumn other = (BytesColumn) second;
                yield compareEntries(
                        column.dictionary(), column.codes()[firstRow], other.dictionary(), other.codes()[secondRow]);
            }
        };
    }

    private static int compareEntries(BytesDictionary first, int firstCode, BytesDictionary second, int secondCode) {
        return Arrays.compareUnsigned(
                first.data(),
                first.offsets()[firstCode],
                first.offsets()[firstCode + 1],
                second.data(),
                second.offsets()[secondCode],
                second.offsets()[secondCode + 1]);
    }
}
