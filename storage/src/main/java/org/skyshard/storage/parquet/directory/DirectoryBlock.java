package org.skyshard.storage.parquet.directory;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/** The location and CRC-32C of a part of the page directory that is read on demand. */
public record DirectoryBlock(long offset, int length, int checksum) {
    static final int STORED_BYTES = 16;

    public static DirectoryBlock writeBlock(ByteSink contents, CountingOutputStream file) throws IOException {
        DirectoryBlock block = new DirectoryBlock(
                file.getCount(), contents.size(), Checksums.computeCrc32c(contents.getArray(), 0, contents.size()));
        contents.writeTo(file);
        return block;
    }

    static DirectoryBlock parse(byte[] bytes, int position) {
        return new DirectoryBlock(
                LittleEndian.getLong(bytes, position),
                LittleEndian.getInt(bytes, position + 8),
                LittleEndian.getInt(bytes, position + 12));
    }

    void writeTo(ByteSink output) {
        output.writeLong(offset);
        output.writeInt(length);
        output.writeInt(checksum);
    }

    long getEnd() {
        return offset + length;
    }
}
