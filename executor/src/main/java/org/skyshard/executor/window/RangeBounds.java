package org.skyshard.executor.window;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.util.function.IntBinaryOperator;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.aggregate.input.OrderedKeys;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.aggregate.input.ValueKernels;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.Literal;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.WindowCall;

/** The bounds of RANGE frames with an offset, which apply to the value of the only order key. */
final class RangeBounds {
    private RangeBounds() {}

    /**
     * Returns for each position the first position at (side 0) or beyond (side 1) its value plus the offset. NULL is
     * infinitely far from every value, and at distance zero from NULL.
     */
    static int[] computeBounds(WindowCall.Bound bound, int side, OrderedRows ordered) {
        SortKey key = ordered.getOrderKeys().getFirst();
        ColumnVector column = ordered.getBatch().getColumn(key.getColumn());
        int[] realBounds = RealValues.isSupported(column) && !key.getDescending()
                ? computeRealBounds(bound, side, column, ordered)
                : null;
        if (realBounds != null) {
            return realBounds;
        }
        IntBinaryOperator comparator = createRowComparator(bound, key, column);
        int[] rows = ordered.getRows();
        int[] offsets = ordered.getPartitions().offsets();
        int[] bounds = new int[ordered.getCount()];
        for (int partition = 0; partition < ordered.getPartitions().count(); partition++) {
            int position = offsets[partition];
            int end = offsets[partition + 1];
            for (int i = position; i < end; i++) {
                while (position < end && comparator.applyAsInt(rows[position], rows[i]) < side) {
                    position++;
                }
                bounds[i] = position;
            }
        }
        return bounds;
    }

    /** As {@link #computeBounds}, for an ascending REAL or DOUBLE key. Returns null if a value or the offset is not finite. */
    private static int @Nullable [] computeRealBounds(
            WindowCall.Bound bound, int side, ColumnVector column, OrderedRows ordered) {
        double shift = getRealShift(bound.getOffset(), bound.getKind() == WindowCall.Bound.Kind.PRECEDING);
        int[] offsets = ordered.getPartitions().offsets();
        int[] bounds = new int[ordered.getCount()];
        try (ArrayLease lease = new ArrayLease()) {
            double[] values = ordered.getInputRows().gatherDoubles(column, lease);
            for (int partition = 0; partition < ordered.getPartitions().count(); partition++) {
                int start = offsets[partition];
                int end = offsets[partition + 1];
                // NULL and the infinities are sorted to the ends.
                if (start < end && !Double.isFinite(values[start] + values[end - 1] + shift)) {
                    return null;
                }
                for (int i = start, position = start; i < end; i++) {
                    position = skipLesserValues(values, position, end, values[i] + shift, side > 0);
                    bounds[i] = position;
                }
            }
        }
        return bounds;
    }

    /** Counts a vector of the ascending values at a time, since a scalar loop would end with a mispredicted branch. */
    private static int skipLesserValues(double[] values, int start, int end, double limit, boolean skipsEqual) {
        int position = start;
        int skippedCount;
        do {
            DoubleVector vector = DoubleVector.fromArray(ValueKernels.DOUBLES, values, position);
            long isSkipped = skipsEqual
                    ? vector.compare(VectorOperators.LE, limit).toLong()
                    : vector.lt(limit).toLong();
            skippedCount = Math.min(Long.numberOfTrailingZeros(~isSkipped), end - position);
            position += skippedCount;
        } while (skippedCount == ValueKernels.LANES);
        return position;
    }

    private static double getRealShift(Literal offset, boolean subtracted) {
        return (subtracted ? -1 : 1)
                * (offset.hasDoubleValue()
                        ? offset.getDoubleValue()
                        : toDecimal(offset).doubleValue());
    }

    /** Returns a function that compares its first row with the bound of its second row, in window order. */
    static IntBinaryOperator createRowComparator(WindowCall.Bound bound, SortKey key, ColumnVector column) {
        boolean subtracted = (bound.getKind() == WindowCall.Bound.Kind.PRECEDING) != key.getDescending();
        IntBinaryOperator comparator = createComparator(column, bound.getOffset(), subtracted);
        int direction = key.getDescending() ? -1 : 1;
        int nullOrder = key.getNullsFirst() ? -1 : 1;
        return (other, current) -> column.isNull(other) || column.isNull(current)
                ? Integer.signum(Boolean.compare(column.isNull(other), column.isNull(current))) * nullOrder
                : comparator.applyAsInt(other, current) * direction;
    }

    /** Returns a function that compares its first row's value with its second row's value plus or minus the offset. */
    private static IntBinaryOperator createComparator(ColumnVector column, Literal offset, boolean subtracted) {
        int sign = subtracted ? -1 : 1;
        if (column instanceof DoubleColumn || column instanceof FloatColumn) {
            double shift = getRealShift(offset, subtracted);
            return (other, current) ->
                    Double.compare(getDouble(column, other) + 0.0, getDouble(column, current) + shift + 0.0);
        }
        if (offset.hasLongValue() && offset.getLongValue() < Long.MAX_VALUE && !(column instanceof DecimalColumn)) {
            long shift = sign * offset.getLongValue();
            return (other, current) -> Long.compare(
                    LongMath.saturatedSubtract(
                            OrderedKeys.encodeValue(column, other), OrderedKeys.encodeValue(column, current)),
                    shift);
        }
        BigDecimal shift = toDecimal(offset).multiply(BigDecimal.valueOf(sign));
        return (other, current) ->
                getDecimal(column, other).compareTo(getDecimal(column, current).add(shift));
    }

    private static double getDouble(ColumnVector column, int row) {
        return column instanceof FloatColumn(float[] values) ? values[row] : ((DoubleColumn) column).values()[row];
    }

    private static BigDecimal getDecimal(ColumnVector column, int row) {
        return column instanceof DecimalColumn decimals
                ? new BigDecimal(decimals.getBigInteger(row))
                : BigDecimal.valueOf(OrderedKeys.encodeValue(column, row));
    }

    private static BigDecimal toDecimal(Literal offset) {
        if (offset.hasDoubleValue()) {
            return new BigDecimal(Math.min(offset.getDoubleValue(), Double.MAX_VALUE));
        }
        return offset.hasStringValue()
                ? new BigDecimal(offset.getStringValue())
                : BigDecimal.valueOf(offset.getLongValue());
    }
}
