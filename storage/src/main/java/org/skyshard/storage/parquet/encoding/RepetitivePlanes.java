package org.skyshard.storage.parquet.encoding;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.lang.ref.Cleaner;
import java.util.Arrays;

/**
 * Converts a page's last planes to and from the last blocks of a Zstandard frame, with the library. No earlier block of that
 * frame may have sequences, since the library assumes the initial repeat offsets. For one thread.
 */
final class RepetitivePlanes {
    /** The magic number, a descriptor without a content size, and a window of 128 KiB. */
    private static final long FRAME_HEADER = 0x38_00_FD2FB528L;

    private static final int FRAME_HEADER_BYTES = 6;
    /** Shorter matches are larger and slower than their literals. */
    private static final int MINIMUM_MATCH_BYTES = 7;

    private static final Cleaner CLEANER = Cleaner.create();

    private final ZstdDecompressCtx context = new ZstdDecompressCtx();

    RepetitivePlanes() {
        CLEANER.register(this, context::close);
    }

    static byte[] compressBlocks(byte[] planes) {
        try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
            byte[] frame = compressor
                    .setLevel(1)
                    .setMinMatch(MINIMUM_MATCH_BYTES)
                    .setContentSize(false)
                    .compress(planes);
            return Arrays.copyOfRange(frame, FRAME_HEADER_BYTES, frame.length);
        }
    }

    /** Decompresses {@code bytes[start, end)} into the same array. It temporarily overwrites the 8 bytes before them. */
    void decompressBlocks(byte[] bytes, int start, int end, int targetOffset, int targetLength) {
        long previous = LittleEndian.getLong(bytes, start - Long.BYTES);
        LittleEndian.putLong(bytes, start - Long.BYTES, FRAME_HEADER << (Long.BYTES - FRAME_HEADER_BYTES) * Byte.SIZE);
        int frameOffset = start - FRAME_HEADER_BYTES;
        context.decompressByteArray(bytes, targetOffset, targetLength, bytes, frameOffset, end - frameOffset);
        LittleEndian.putLong(bytes, start - Long.BYTES, previous);
    }
}
