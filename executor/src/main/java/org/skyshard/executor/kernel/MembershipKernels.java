package org.skyshard.executor.kernel;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;

/** IN lists as bitmaps or hash sets. The operations are thread-safe and two-valued: NULL is in no list. */
public final class MembershipKernels {
    /** Integers within a range of this size are looked up in a bitmap. */
    private static final int MAXIMUM_BITMAP_SIZE = 1 << 21;

    private MembershipKernels() {}

    /** {@code values} are those of {@link Vectors#getValue} for the type, without NULL. */
    public static Operation create(DataType type, List<Object> values) {
        if (type != DataType.BIGINT && type != DataType.TIMESTAMP && type != DataType.DOUBLE) {
            Set<Object> objects = Set.copyOf(values);
            return RowKernels.createPredicate(Operation.CALL_NANOS, (arguments, row) -> {
                Object value = Vectors.getValue(arguments[0], type, row);
                return value != null && objects.contains(value);
            });
        }
        if (type != DataType.DOUBLE && !values.isEmpty()) {
            LongSummaryStatistics range =
                    values.stream().mapToLong(Long.class::cast).summaryStatistics();
            if (Long.compareUnsigned(range.getMax() - range.getMin(), MAXIMUM_BITMAP_SIZE) < 0) {
                return createBitmapLookup(values, range.getMin(), (int) (range.getMax() - range.getMin()) + 1);
            }
        }
        LongOpenHashSet keys = new LongOpenHashSet(values.size(), 0.5f);
        for (Object value : values) {
            keys.add(value instanceof Double number ? getKey(number) : (long) value);
        }
        return RowKernels.createPredicate(
                6 * Operation.SCALAR_NANOS,
                (arguments, row) -> arguments[0] instanceof LongColumn column
                        ? keys.contains(column.values()[row]) && !column.isNull(row)
                        : keys.contains(getKey(((DoubleColumn) arguments[0]).values()[row])));
    }

    private static Operation createBitmapLookup(List<Object> values, long minimum, int size) {
        long[] table = Bitmaps.allocate(size + 1);
        values.forEach(value -> Bitmaps.set(table, (int) ((Long) value - minimum) + 1));
        Kernel kernel = (arguments, rowCount, output) -> {
            LongColumn column = (LongColumn) arguments[0];
            long[] keys = column.values();
            int[] indexes = output.getInts(rowCount);
            for (int row = 0; row < rowCount; row++) {
                long index = keys[row] - minimum;
                indexes[row] = (int) (index | (index | size - 1 - index) >> 63);
            }
            long[] bitmap = output.getBitmap(rowCount);
            BitmapKernels.lookUpTable(table, 1, indexes, rowCount, bitmap);
            Nulls.clearRows(bitmap, column.nulls(), rowCount);
            return new BooleanColumn(bitmap, null);
        };
        return new Operation(kernel, DataType.BOOLEAN, Operation.SCALAR_NANOS);
    }

    private static long getKey(double value) {
        return Double.doubleToRawLongBits(value + 0.0);
    }
}
