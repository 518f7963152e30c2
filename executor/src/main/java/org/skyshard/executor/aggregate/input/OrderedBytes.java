package org.skyshard.executor.aggregate.input;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;

/** Maps the values that {@link OrderedKeys} does not support to byte arrays with the same order, compared unsigned. */
public final class OrderedBytes {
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

    /** Returns an encoded DECIMAL as the nearest double. */
    public static double convertToDouble(byte[] bytes) {
        byte[] signed = bytes.clone();
        signed[0] ^= Byte.MIN_VALUE;
        return new BigInteger(signed).doubleValue();
    }
}
