package org.skyshard.ingest.reader;

import com.google.common.io.ByteStreams;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * An input file.
 *
 * @param name how error messages refer to the file
 */
public record TableFile(Path path, String name) {
    private static final int BUFFER_BYTES = 1 << 16;

    /** Opens the contents, decompressed if the file is gzipped. The stream supports {@code mark}. */
    InputStream openStream() throws IOException {
        boolean compressed = isCompressed();
        InputStream stream = Files.newInputStream(path);
        try {
            return new BufferedInputStream(
                    compressed ? new GZIPInputStream(stream, BUFFER_BYTES) : stream, BUFFER_BYTES);
        } catch (IOException e) {
            stream.close();
            throw e;
        }
    }

    /** Opens bytes {@code [startByte, endByte)} of an uncompressed file, or with {@code startByte} 0 of any file. */
    InputStream openRange(long startByte, long endByte) throws IOException {
        InputStream stream = openStream();
        stream.skipNBytes(startByte);
        return ByteStreams.limit(stream, endByte - startByte);
    }

    /** Decodes UTF-8 text, or UTF-16 text after its byte order mark. Malformed bytes are an error. */
    static Reader decodeText(InputStream bytes) throws IOException {
        BOMInputStream stream = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        return new InputStreamReader(
                stream,
                Charset.forName(Objects.requireNonNullElse(stream.getBOMCharsetName(), "UTF-8"))
                        .newDecoder());
    }

    Reader openText() throws IOException {
        return decodeText(openStream());
    }

    boolean isCompressed() throws IOException {
        try (InputStream stream = Files.newInputStream(path)) {
            return stream.read() == 0x1f && stream.read() == 0x8b;
        }
    }

    public SkyshardException createError(String problem) {
        return new SkyshardException(ErrorCode.INVALID_INPUT, name + ": " + problem);
    }

    /** {@code row} is zero-based; the message counts data rows from 1. */
    public SkyshardException createError(long row, String column, String problem) {
        return new SkyshardException(
                ErrorCode.INVALID_INPUT, name + ", row " + (row + 1) + ", column " + column + ": " + problem);
    }
}
