package org.skyshard.ingest.reader.page;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import com.aayushatharva.brotli4j.decoder.BrotliInputStream;
import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import com.github.luben.zstd.Zstd;
import com.google.common.io.ByteStreams;
import dev.hardwood.metadata.CompressionCodec;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.input.NullInputStream;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.io.MappedFiles;
import org.xerial.snappy.Snappy;

/** Decompresses a page outside the heap, in a mapped temporary file. Snappy and LZ4 blocks cannot be streamed. */
final class MappedPages {
    interface PageConsumer {
        /** {@code page} is valid until this method returns. */
        void acceptPage(ByteBuffer page) throws IOException;
    }

    private MappedPages() {}

    static boolean isSupported(CompressionCodec codec) {
        return switch (codec) {
            case UNCOMPRESSED, SNAPPY, ZSTD, GZIP, LZ4, LZ4_RAW, BROTLI -> true;
            default -> false;
        };
    }

    /**
     * Passes the page that follows {@code header} to {@code consumer}. Throws CORRUPT_DATA if {@code temporaryFile} was damaged
     * before {@code consumer} ended, so the caller must discard its output after a failure.
     */
    static void readPage(
            InputStream input, PageHeader header, CompressionCodec codec, Path temporaryFile, PageConsumer consumer)
            throws IOException {
        int compressedBytes = header.getCompressed_page_size();
        int pageBytes = header.getUncompressed_page_size();
        if (pageBytes == 0) {
            // The dictionary of a column of NULLs. An empty mapping is not a direct buffer, which the codecs require.
            input.skipNBytes(compressedBytes);
            consumer.acceptPage(ByteBuffer.allocate(0));
            return;
        }
        CRC32 inputChecksum = new CRC32();
        try (OutputStream output = DiskFiles.newOutputStream(temporaryFile, IoClass.LOAD)) {
            if (ByteStreams.limit(new CheckedInputStream(input, inputChecksum), compressedBytes)
                            .transferTo(output)
                    != compressedBytes) {
                throw new EOFException();
            }
            // On a full disk, native code that wrote to a hole of the mapping would end the process.
            new NullInputStream(pageBytes).transferTo(output);
        }
        if (header.isSetCrc() && (int) inputChecksum.getValue() != header.getCrc()) {
            throw new IOException("a page does not match its CRC");
        }
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(temporaryFile, READ, WRITE)) {
            ByteBuffer compressed = MappedFiles.mapRange(
                            channel, FileChannel.MapMode.READ_ONLY, 0, compressedBytes, arena)
                    .asByteBuffer();
            ByteBuffer page = MappedFiles.mapRange(
                            channel, FileChannel.MapMode.READ_WRITE, compressedBytes, pageBytes, arena)
                    .asByteBuffer();
            // A failure is the input's only if the file is intact, so both checks also follow an exception.
            try {
                decompressPage(compressed, header, codec, page);
                try {
                    consumer.acceptPage(page.duplicate());
                } finally {
                    // The codec writes into the file, so a checksum of its first output could already cover damage.
                    long consumedChecksum = computeChecksum(page);
                    decompressPage(compressed, header, codec, page);
                    verifyChecksum(page, consumedChecksum, temporaryFile);
                }
            } finally {
                verifyChecksum(compressed, inputChecksum.getValue(), temporaryFile);
            }
        }
    }

    private static void verifyChecksum(ByteBuffer bytes, long expectedChecksum, Path path) {
        if (computeChecksum(bytes) != expectedChecksum) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "checksum mismatch in temporary file " + path);
        }
    }

    private static long computeChecksum(ByteBuffer bytes) {
        CRC32 checksum = new CRC32();
        checksum.update(bytes.duplicate());
        return checksum.getValue();
    }

    private static void decompressPage(
            ByteBuffer compressed, PageHeader header, CompressionCodec codec, ByteBuffer page) throws IOException {
        int compressedBytes = compressed.remaining();
        int pageBytes = page.remaining();
        // The levels of a version 2 page are never compressed.
        DataPageHeaderV2 version2 = header.getData_page_header_v2();
        int levelBytes = version2 == null
                ? 0
                : version2.getRepetition_levels_byte_length() + version2.getDefinition_levels_byte_length();
        boolean isCompressed = version2 == null || version2.isIs_compressed();
        page.put(0, compressed, 0, levelBytes);
        if (pageBytes > levelBytes
                && !decompressValues(
                        compressed.slice(levelBytes, compressedBytes - levelBytes),
                        isCompressed ? codec : CompressionCodec.UNCOMPRESSED,
                        page.slice(levelBytes, pageBytes - levelBytes))) {
            throw new IOException("a page does not have the " + pageBytes + " bytes that its header declares");
        }
    }

    /** Returns whether {@code compressed} has exactly filled {@code values}. */
    private static boolean decompressValues(ByteBuffer compressed, CompressionCodec codec, ByteBuffer values)
            throws IOException {
        int expectedBytes = values.remaining();
        int byteCount = switch (codec) {
            case UNCOMPRESSED -> values.put(compressed).position();
            case SNAPPY ->
                Snappy.uncompressedLength(compressed) == expectedBytes ? Snappy.uncompress(compressed, values) : -1;
            case ZSTD -> Zstd.decompress(values, compressed);
            case LZ4, LZ4_RAW -> {
                Lz4Pages.decompressPage(compressed, values);
                yield expectedBytes;
            }
            case GZIP -> readStream(new GZIPInputStream(new ByteBufferBackedInputStream(compressed), 1 << 16), values);
            case BROTLI -> {
                Brotli4jLoader.ensureAvailability();
                yield readStream(new BrotliInputStream(new ByteBufferBackedInputStream(compressed)), values);
            }
            default -> throw new IllegalArgumentException("codec " + codec);
        };
        return byteCount == expectedBytes;
    }

    /** Closes {@code stream}, and returns its size, or -1 if it does not fit in {@code values}. */
    private static int readStream(InputStream stream, ByteBuffer values) throws IOException {
        try (ReadableByteChannel channel = Channels.newChannel(stream)) {
            for (int count = 0; count >= 0 && values.hasRemaining(); ) {
                count = channel.read(values);
            }
            return stream.read() < 0 ? values.position() : -1;
        }
    }
}
