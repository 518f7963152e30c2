package org.skyshard.executor.kernel;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Set;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.LongColumn;

/** IN lists as hash sets. The operations are thread-safe and two-valued: NULL is in no list. */
public final class MembershipKernels {
    private MembershipKernels() {}

    /** {@code values} are those of {@link ColumnVector#getObject} for the type, without NULL. */
    public static Operation create(DataType type, List<Object> values) {
        if (type != DataType.BIGINT && type != DataType.TIMESTAMP && type != DataType.DOUBLE) {
            Set<Object> objects = Set.copyOf(values);
            return RowKernels.createPredicate(Operation.CALL_NANOS, (arguments, row) -> {
                Object value = arguments[0].getObject(row);
                return value != null && objects.contains(value);
            });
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

    private static long getKey(double value) {
        return Double.doubleToRawLongBits(value + 0.0);
    }
}
