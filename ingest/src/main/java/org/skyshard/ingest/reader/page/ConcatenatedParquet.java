package org.skyshard.ingest.reader.page;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.skyshard.ingest.reader.input.TableFile;

/** Detects Parquet files that were joined byte by byte. The last file's footer would select bytes of the first. */
public final class ConcatenatedParquet {
    /** The end of one file and the start of the next. */
    private static final byte[] BOUNDARY = "PAR1PAR1".getBytes(StandardCharsets.US_ASCII);

    private static final int TRAILER_BYTES = 2 * Integer.BYTES;
    private static final int BLOCK_BYTES = 1 << 18;

    /** A footer ends with Thrift's stop byte, and its length follows. */
    private static final int PREFIX_BYTES = 1 + Integer.BYTES;

    private static final int MINIMUM_FOOTER_BYTES = 16;

    private ConcatenatedParquet() {}

    /** The files before the last are no longer than the bytes that no column chunk accounts for, so only that many are searched. */
    public static void checkSingleFile(TableFile file, InputFile input, List<RowGroup> rowGroups) throws IOException {
        long footerStart = input.length()
                - TRAILER_BYTES
                - input.readRange(input.length() - TRAILER_BYTES, Integer.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getInt();
        long dataEnd = rowGroups.stream()
                .flatMap(rowGroup -> rowGroup.columns().stream())
                .mapToLong(chunk -> chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize())
                .reduce(Integer.BYTES, Math::max);
        int overlapBytes = PREFIX_BYTES + BOUNDARY.length;
        for (long end = footerStart - dataEnd + Integer.BYTES; end > overlapBytes; end -= BLOCK_BYTES - overlapBytes) {
            long start = Math.max(0, end - BLOCK_BYTES);
            byte[] block = new byte[(int) (end - start)];
            input.readRange(start, block.length).get(block);
            for (int offset = PREFIX_BYTES; offset + BOUNDARY.length <= block.length; offset++) {
                if (block[offset] == BOUNDARY[0] && isBoundary(block, offset, start + offset)) {
                    throw file.createError("another Parquet file starts at byte " + (start + offset + Integer.BYTES)
                            + ", as in concatenated files; list each file by itself");
                }
            }
        }
    }

    private static boolean isBoundary(byte[] block, int offset, long fileOffset) {
        int footerBytes = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN).getInt(offset - Integer.BYTES);
        return Arrays.equals(block, offset, offset + BOUNDARY.length, BOUNDARY, 0, BOUNDARY.length)
                && block[offset - PREFIX_BYTES] == 0
                && footerBytes >= MINIMUM_FOOTER_BYTES
                && footerBytes < fileOffset;
    }
}
