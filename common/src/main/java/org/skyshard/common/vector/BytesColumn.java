package org.skyshard.common.vector;

import org.jspecify.annotations.Nullable;

/** VARCHAR (UTF-8, whose unsigned byte order is code point order) and BINARY values, as dictionary codes. */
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
}
