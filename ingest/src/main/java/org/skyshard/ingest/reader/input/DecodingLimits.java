package org.skyshard.ingest.reader.input;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.Reader;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.input.ProxyReader;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * What reading a file may produce. Exceeding a limit is LIMIT_EXCEEDED.
 *
 * @param maximumBytes the limit on the decoded size
 * @param maximumLineLength in characters; an XML element may have twice as many bytes
 */
public record DecodingLimits(long maximumBytes, long maximumRowCount, int maximumLineLength) {
    public static final DecodingLimits LOAD = new DecodingLimits(Long.MAX_VALUE, Long.MAX_VALUE, 64 << 20);

    /** Equal strings or arrays of up to this size may be stored once, and then count once toward {@link #maximumBytes}. */
    public static final int MAXIMUM_SHARED_BYTES = 64;

    /** Text and XML are longer than their decoded values. */
    private static final int DECOMPRESSED_BYTES_FACTOR = 8;

    private static final int MAXIMUM_SKIP_BYTES = 16 << 20;

    public static DecodingLimits createForUpload(long maximumBytes, long maximumRowCount) {
        return new DecodingLimits(maximumBytes, maximumRowCount, 16 << 20);
    }

    public boolean isUpload() {
        return !equals(LOAD);
    }

    public void checkRowCount(long rowCount) {
        if (rowCount > maximumRowCount) {
            throw createError(
                    "an upload has at least " + rowCount + " rows; the limit (max_upload_rows) is " + maximumRowCount);
        }
    }

    public void checkByteCount(long byteCount) {
        if (byteCount > maximumBytes) {
            throw createError("an upload exceeds the limit of " + maximumBytes + " decoded bytes (max_upload_bytes)");
        }
    }

    public void checkDecompressedBytes(long byteCount) {
        if (byteCount / DECOMPRESSED_BYTES_FACTOR > maximumBytes) {
            throw createError("an upload decompresses to over " + DECOMPRESSED_BYTES_FACTOR
                    + " times the limit (max_upload_bytes) of " + maximumBytes);
        }
    }

    /** A cell of a binary VOTable has the limit of an XML element. */
    public void checkBinaryCell(long rowNumber, long byteCount) {
        if (byteCount > 2L * maximumLineLength) {
            throw createError("a cell in row " + rowNumber + " of a binary VOTable declares " + byteCount
                    + " bytes, which exceeds the limit of " + 2L * maximumLineLength
                    + "; the stream may be damaged, or not match its FIELDs");
        }
    }

    /** The returned stream also fails once its thread is interrupted, which a decompressor ignores. */
    InputStream limitStream(InputStream decompressed) {
        return new ProxyInputStream(decompressed) {
            private long byteCount;

            @Override
            public long skip(long count) throws IOException {
                long skippedCount = super.skip(Math.min(count, MAXIMUM_SKIP_BYTES));
                afterRead((int) skippedCount);
                return skippedCount;
            }

            @Override
            protected void afterRead(int count) throws IOException {
                if (Thread.currentThread().isInterrupted()) {
                    throw new InterruptedIOException();
                }
                byteCount += Math.max(0, count);
                checkDecompressedBytes(byteCount);
            }
        };
    }

    Reader limitLines(Reader text, String fileName) {
        return new ProxyReader(text) {
            private long lineLength;

            @Override
            public int read(char[] buffer, int offset, int length) throws IOException {
                int count = super.read(buffer, offset, length);
                int lineStart = count;
                while (lineStart > 0
                        && buffer[offset + lineStart - 1] != '\n'
                        && buffer[offset + lineStart - 1] != '\r') {
                    lineStart--;
                }
                lineLength = (lineStart > 0 ? 0 : lineLength) + count - lineStart;
                if (lineLength > maximumLineLength) {
                    throw createError(fileName + ": a line exceeds the limit of " + maximumLineLength + " characters");
                }
                return count;
            }
        };
    }

    private static SkyshardException createError(String message) {
        return new SkyshardException(ErrorCode.LIMIT_EXCEEDED, message);
    }
}
