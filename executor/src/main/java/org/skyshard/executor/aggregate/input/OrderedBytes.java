package org.skyshard.executor.aggregate.input;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.Vectors;

/** Maps the values that {@link OrderedKeys} does not support to byte arrays with the same order, compared unsigned. */
public final class OrderedBytes {
    /** Groups and results share the array of a longer value. */
    public static final int MAXIMUM_COPIED_BYTES = 64;

    private OrderedBytes() {}

    public static byte[] encodeValue(ColumnVector column, int row) {
        if (column instanceof BytesColumn(int[] codes, BytesDictionary dictionary)) {
            int[] offsets = dictionary.offsets();
            return Arrays.copyOfRange(dictionary.data(), offsets[codes[row]], offsets[codes[row] + 1]);
        }
        DecimalColumn decimal = (DecimalColumn) column;
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(decimal.high()[row] ^ Long.MIN_VALUE)
                .putLong(decimal.low()[row])
                .array();
    }

    public static void appendValue(byte @Nullable [] bytes, DataType type, ColumnBuilder output) {
        if (bytes == null) {
            output.appendNull();
        } else if (type == DataType.DECIMAL) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            output.appendDecimal(buffer.getLong() ^ Long.MIN_VALUE, buffer.getLong());
        } else {
            output.appendBytes(bytes, 0, bytes.length);
        }
    }

    /** Returns a column of {@code count} values. The frames of a window share a long array, whose copies could exceed the heap. */
    public static ColumnVector decodeValues(DataType type, int count, IntFunction<byte @Nullable []> values) {
        ColumnBuilder results = ColumnBuilder.create(type);
        IdentityHashMap<byte[], Integer> longValueIndexes = new IdentityHashMap<>();
        int[] indexes = new int[count];
        int valueCount = 0;
        for (int i = 0; i < count; i++) {
            byte[] value = values.apply(i);
            Integer earlier = value != null && value.length > MAXIMUM_COPIED_BYTES
                    ? longValueIndexes.putIfAbsent(value, valueCount)
                    : null;
            if (earlier == null) {
                appendValue(value, type, results);
            }
            indexes[i] = earlier == null ? valueCount++ : earlier;
        }
        return valueCount == count ? results.build() : Vectors.gather(results.build(), indexes, count);
    }

    /** Returns an encoded DECIMAL as the nearest double. */
    public static double convertToDouble(byte[] bytes) {
        byte[] signed = bytes.clone();
        signed[0] ^= Byte.MIN_VALUE;
        return new BigInteger(signed).doubleValue();
    }
}
