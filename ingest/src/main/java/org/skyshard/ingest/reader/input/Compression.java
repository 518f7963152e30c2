package org.skyshard.ingest.reader.input;

import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.io.function.IOSupplier;
import org.tukaani.xz.XZInputStream;

/** The compression of a whole file. Every decoder reads concatenated streams and verifies their checksums. */
enum Compression {
    GZIP("\\x1f\\x8b"),
    BZIP2("BZh[1-9](1AY&SY|\\x17rE8P\\x90)"),
    XZ("\\xfd7zXZ\\x00"),
    NONE("");

    private static final int SIGNATURE_BYTES = 10;

    /** The highest preset, {@code xz -9}, needs 65 MiB. */
    private static final int MAXIMUM_XZ_KIBIBYTES = 128 << 10;

    private final Pattern signature;

    Compression(String signature) {
        this.signature = Pattern.compile(signature);
    }

    static Compression detectCompression(InputStream stream) throws IOException {
        String prefix = new String(stream.readNBytes(SIGNATURE_BYTES), StandardCharsets.ISO_8859_1);
        return Arrays.stream(values())
                .filter(compression -> compression.signature.matcher(prefix).lookingAt())
                .findFirst()
                .orElseThrow();
    }

    /** {@code reopen} opens the bytes of {@code stream} again. */
    InputStream decompressStream(InputStream stream, IOSupplier<InputStream> reopen, int bufferBytes)
            throws IOException {
        return switch (this) {
            case GZIP -> new StrictGzipInputStream(new CountingInputStream(stream), reopen, bufferBytes);
            case BZIP2 -> new BZip2CompressorInputStream(new BufferedInputStream(stream, bufferBytes), true);
            case XZ -> new XZInputStream(new BufferedInputStream(stream, bufferBytes), MAXIMUM_XZ_KIBIBYTES);
            case NONE -> stream;
        };
    }
}
