package org.skyshard.storage.parquet.encoding;

import java.io.IOException;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The checksums of a file's parts. */
public final class Checksums {
    private Checksums() {}

    /** Parquet's checksum, which takes twice the time of CRC-32C on processors without AVX-512. */
    public static int computeCrc32(byte[] bytes, int length) {
        CRC32 checksum = new CRC32();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    public static int computeCrc32c(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    public static void verifyChecksum(String part, long fileOffset, int expected, int actual) throws IOException {
        if (actual != expected) {
            throw new IOException("%s checksum mismatch: offset=%d, expected=%08x, actual=%08x"
                    .formatted(part, fileOffset, expected, actual));
        }
    }

    /** Returns the SplitMix64 finalizer, a bijection. Part of the stored formats. */
    public static long mixBits(long value) {
        long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
