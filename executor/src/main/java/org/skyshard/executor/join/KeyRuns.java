package org.skyshard.executor.join;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;

/** The runs of adjacent rows with equal keys, so that a join on the parent ID hashes each parent once, not each child. */
final class KeyRuns {
    /** Run i is positions {@code [offsets[i], offsets[i + 1])} of the rows given. */
    int[] offsets = {};
    /** The first row of each run. */
    int[] firstRows = {};

    int count;

    /** Returns true if {@link #findRuns} supports the keys. */
    static boolean isSupported(List<ColumnVector> keys) {
        return keys.size() == 1 && keys.getFirst() instanceof LongColumn;
    }

    /** Finds the runs among {@code rows[0, rowCount)}, or among the first {@code rowCount} rows if that is null. */
    void findRuns(LongColumn key, int @Nullable [] rows, int rowCount) {
        long[] values = key.values();
        long[] nulls = key.nulls();
        count = 0;
        for (int position = 0; position < rowCount; ) {
            if (count + 1 >= offsets.length) {
                offsets = Arrays.copyOf(offsets, 2 * count + 64);
                firstRows = Arrays.copyOf(firstRows, offsets.length);
            }
            int firstRow = rows == null ? position : rows[position];
            firstRows[count] = firstRow;
            offsets[count++] = position++;
            // The value at a NULL row is arbitrary, so each such row is a run of its own.
            while (position < rowCount && !Bitmaps.isSet(nulls, firstRow)) {
                int row = rows == null ? position : rows[position];
                if (values[row] != values[firstRow] || Bitmaps.isSet(nulls, row)) {
                    break;
                }
                position++;
            }
            offsets[count] = position;
        }
    }
}
