package org.skyshard.common.vector;

import java.util.Arrays;

/** The ascending order of ORDER BY, which is also that of stored rows. Compared vectors have the same class. */
public final class ValueOrder {
    private ValueOrder() {}

    public static int compareNullsLast(ColumnVector first, int firstRow, ColumnVector second, int secondRow) {
        boolean firstIsNull = first.isNull(firstRow);
        boolean secondIsNull = second.isNull(secondRow);
        return firstIsNull || secondIsNull
                ? Boolean.compare(firstIsNull, secondIsNull)
                : compareValues(first, firstRow, second, secondRow);
    }

    /** Neither value may be NULL. -0.0 equals 0.0, and text is in code point order. */
    public static int compareValues(ColumnVector first, int firstRow, ColumnVector second, int secondRow) {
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
