package org.skyshard.ingest.reader.input;

import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.commons.io.function.IOSupplier;

/** The JDK's stream ends without an error at a later member whose header is damaged. This one allows only padding there. */
final class StrictGzipInputStream extends GZIPInputStream {
    private static final int TRAILER_BYTES = 8;

    private final CountingInputStream compressed;
    private final IOSupplier<InputStream> reopen;

    /** The offset in the file of the end of the inflater's input. */
    private long inputEndOffset;

    private boolean isEndChecked;

    /** {@code reopen} opens the bytes of {@code compressed} again. */
    StrictGzipInputStream(CountingInputStream compressed, IOSupplier<InputStream> reopen, int bufferBytes)
            throws IOException {
        super(compressed, bufferBytes);
        this.compressed = compressed;
        this.reopen = reopen;
    }

    @Override
    protected void fill() throws IOException {
        super.fill();
        inputEndOffset = compressed.getCount();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        if (count < 0 && !isEndChecked) {
            checkPadding(inputEndOffset - inf.getRemaining() + TRAILER_BYTES);
            isEndChecked = true;
        }
        return count;
    }

    private void checkPadding(long startOffset) throws IOException {
        try (InputStream padding = new BufferedInputStream(reopen.get())) {
            padding.skipNBytes(startOffset);
            for (int value; (value = padding.read()) >= 0; ) {
                if (value != 0 && !Character.isWhitespace(value)) {
                    throw new ZipException("the bytes from offset " + startOffset + " are not a gzip member");
                }
            }
        }
    }
}
