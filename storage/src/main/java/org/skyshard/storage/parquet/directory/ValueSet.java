package org.skyshard.storage.parquet.directory;

import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/** Locates a block that lists every value of a numeric column in its file, and possibly some more. */
public record ValueSet(DirectoryBlock block, int column, int valueCount, boolean hasNull) {
    public static final int STORED_BYTES = 2 * DirectoryBlock.STORED_BYTES;

    static ValueSet parse(byte[] bytes, int position) {
        int fields = position + DirectoryBlock.STORED_BYTES;
        return new ValueSet(
                DirectoryBlock.parse(bytes, position),
                LittleEndian.getInt(bytes, fields),
                LittleEndian.getInt(bytes, fields + 4),
                LittleEndian.getLong(bytes, fields + 8) != 0);
    }

    void writeTo(ByteSink output) {
        block.writeTo(output);
        output.writeInt(column);
        output.writeInt(valueCount);
        output.writeLong(hasNull ? 1 : 0);
    }
}
