package org.skyshard.executor.aggregate.range;

import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.KeyKernels;
import org.skyshard.executor.aggregate.input.OrderedKeys;
import org.skyshard.executor.operator.ArrayLease;

/** MIN and MAX of a REAL or DOUBLE column over window frames of any width, without a state for each row. */
final class FrameExtrema {
    /** Less than the key of any number. It decodes to NaN, and so does its inversion. */
    private static final long NULL_KEY = Long.MIN_VALUE;

    private FrameExtrema() {}

    /** Returns the result of each position's frame, over the positions in {@code valid}. */
    static ColumnVector computeExtrema(
            ColumnVector column, boolean isMinimum, InputRows rows, long[] valid, Ranges frames, ArrayLease lease) {
        int count = rows.getCount();
        long inversion = isMinimum ? -1 : 0;
        long[] keys = OrderedKeys.gatherKeys(column, rows, valid, lease);
        KeyKernels.maskKeys(keys, count, valid, inversion, NULL_KEY, keys);
        double[] extrema = lease.takeDoubles(count);
        findMaxima(keys, frames, inversion, lease.takeLongs(count), extrema);
        if (column instanceof DoubleColumn) {
            return new DoubleColumn(extrema);
        }
        float[] narrowed = lease.takeFloats(count);
        for (int i = 0; i < count; i++) {
            narrowed[i] = (float) extrema[i];
        }
        return new FloatColumn(narrowed);
    }

    /** Each frame is a suffix of the positions before {@code split}, and a prefix of the others. */
    private static void findMaxima(long[] keys, Ranges frames, long inversion, long[] suffixMaxima, double[] extrema) {
        int[] starts = frames.starts();
        int[] ends = frames.ends();
        long prefixMaximum = NULL_KEY;
        for (int i = 0, split = 0, prefixEnd = 0; i < starts.length; i++) {
            if (starts[i] >= ends[i]) {
                extrema[i] = Double.NaN;
                continue;
            }
            if (starts[i] >= split) {
                split = ends[i];
                prefixEnd = split;
                prefixMaximum = NULL_KEY;
                long maximum = NULL_KEY;
                for (int position = split - 1; position >= starts[i]; position--) {
                    maximum = Math.max(maximum, keys[position]);
                    suffixMaxima[position] = maximum;
                }
            }
            for (; prefixEnd < ends[i]; prefixEnd++) {
                prefixMaximum = Math.max(prefixMaximum, keys[prefixEnd]);
            }
            extrema[i] = OrderedKeys.decodeDouble(Math.max(prefixMaximum, suffixMaxima[starts[i]]) ^ inversion);
        }
    }
}
