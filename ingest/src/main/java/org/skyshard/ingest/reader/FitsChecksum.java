package org.skyshard.ingest.reader;

import com.google.common.primitives.Longs;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import uk.ac.starlink.fits.FitsHeader;

/** The ones' complement sums of the keywords CHECKSUM and DATASUM (FITS 4.0, section 4.4.2.7). */
final class FitsChecksum {
    private static final int BLOCK_BYTES = 2880;
    private static final long NEGATIVE_ZERO = 0xFFFFFFFFL;

    private FitsChecksum() {}

    /**
     * Returns DATASUM, or null unless CHECKSUM shows that it was written for this header. A program that rewrites a table often
     * copies both keywords without updating them.
     */
    static @Nullable Long findDataSum(FitsHeader header, long headerSum) {
        Long dataSum =
                Longs.tryParse(String.valueOf(header.getStringValue("DATASUM")).strip());
        return dataSum != null && foldCarries(headerSum + dataSum) == NEGATIVE_ZERO ? dataSum : null;
    }

    /** Reads and sums {@code byteCount} bytes, which are whole blocks. The padding of the last block may be missing. */
    static long computeSum(InputStream stream, long byteCount) throws IOException {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        long sum = 0;
        for (long offset = 0; offset < byteCount; offset += BLOCK_BYTES) {
            int length = stream.readNBytes(block.array(), 0, BLOCK_BYTES);
            if (length == 0) {
                throw new EOFException();
            }
            Arrays.fill(block.array(), length, BLOCK_BYTES, (byte) 0);
            for (int index = 0; index < BLOCK_BYTES; index += Integer.BYTES) {
                sum += Integer.toUnsignedLong(block.getInt(index));
            }
            sum = foldCarries(sum);
        }
        return sum;
    }

    /** Skips whole blocks, as {@link #computeSum} reads them. */
    static void skipBlocks(InputStream stream, long byteCount) throws IOException {
        stream.skipNBytes(Math.max(0, byteCount - BLOCK_BYTES));
        var _ = computeSum(stream, Math.min(byteCount, BLOCK_BYTES));
    }

    private static long foldCarries(long sum) {
        long folded = (sum & NEGATIVE_ZERO) + (sum >>> Integer.SIZE);
        return (folded & NEGATIVE_ZERO) + (folded >>> Integer.SIZE);
    }
}
