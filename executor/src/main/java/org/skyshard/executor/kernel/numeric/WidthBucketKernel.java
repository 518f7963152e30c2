package org.skyshard.executor.kernel.numeric;

import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Nulls;
import org.skyshard.executor.kernel.VectorBuffer;

/** WIDTH_BUCKET over (value, start, end, bucket count). Gives NULL unless the width is finite and not 0, and the count is a positive INTEGER. */
record WidthBucketKernel() implements Kernel {
    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] values = ((DoubleColumn) arguments[0]).values();
        double[] starts = ((DoubleColumn) arguments[1]).values();
        double[] ends = ((DoubleColumn) arguments[2]).values();
        long[] counts = ((LongColumn) arguments[3]).values();
        long[] buckets = output.getLongs(rowCount);
        long[] nulls = null;
        for (int row = 0; row < rowCount; row++) {
            double width = ends[row] - starts[row];
            if (Double.isNaN(values[row])
                    || !Double.isFinite(width)
                    || width == 0
                    || arguments[3].isNull(row)
                    || counts[row] <= 0
                    || counts[row] > Integer.MAX_VALUE) {
                nulls = Nulls.setRow(nulls, row, rowCount);
                buckets[row] = 0;
            } else {
                buckets[row] = computeBucket(values[row], starts[row], ends[row], counts[row]);
            }
        }
        return new LongColumn(buckets, nulls);
    }

    private static long computeBucket(double value, double start, double end, long bucketCount) {
        if (start < end ? value < start : value > start) {
            return 0;
        }
        if (start < end ? value >= end : value <= end) {
            return bucketCount + 1;
        }
        double width = Math.abs(end - start);
        // The scale is exact, and keeps the products finite.
        double scale = width > 1 ? 0x1p-32 : 1;
        double product = Math.abs(value - start) * scale * (double) bucketCount;
        long index = (long) (product / (width * scale));
        // For a value on an edge, the quotient can be rounded down, whereas these products are rounded alike.
        boolean reachesNextEdge = product >= (double) (index + 1) * (width * scale);
        return Math.min(index + (reachesNextEdge ? 2 : 1), bucketCount);
    }
}
