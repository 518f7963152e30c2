package org.skyshard.common.vector;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** VARCHAR (UTF-8, whose unsigned byte order is code point order), BINARY and array values, as dictionary codes. */
public record BytesColumn(int[] codes, BytesDictionary dictionary) implements ColumnVector {
    public static final int NULL_CODE = -1;

    @Override
    public boolean isNull(int row) {
        return codes[row] == NULL_CODE;
    }

    @Override
    public @Nullable Object getObject(int row) {
        return isNull(row) ? null : dictionary.getString(codes[row]);
    }

    /** Returns 0 for NULL. */
    public int getLength(int row) {
        return isNull(row) ? 0 : dictionary.getLength(codes[row]);
    }

    public @Nullable ByteBuffer copyBytes(int row) {
        int[] offsets = dictionary.offsets();
        return isNull(row)
                ? null
                : ByteBuffer.wrap(Arrays.copyOfRange(dictionary.data(), offsets[codes[row]], offsets[codes[row] + 1]));
    }
}
