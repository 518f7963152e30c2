package org.skyshard.ingest.reader.page;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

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
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.commons.io.input.NullInputStream;
import org.apache.parquet.format.PageHeader;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.xerial.snappy.Snappy;

/** Decompresses a page outside the heap, in a mapped temporary file. Snappy and LZ4 blocks cannot be streamed. */
final class MappedPages {
    private MappedPages() {}

    static boolean isSupported(CompressionCodec codec) {
        return switch (codec) {
            case UNCOMPRESSED, SNAPPY, ZSTD, GZIP, LZ4, LZ4_RAW -> true;
            default -> false;
        };
    }

    /** Reads the page that follows {@code header}. The result is valid until {@code arena} closes. */
    static ByteBuffer decompressPage(
            InputStream input, PageHeader header, CompressionCodec codec, Path temporaryFile, Arena arena)
            throws IOException {
        int compressedBytes = header.getCompressed_page_size();
        int pageBytes = header.getUncompressed_page_size();
        if (pageBytes == 0) {
            // The dictionary of a column of NULLs. An empty mapping is not a direct buffer, which the codecs require.
            input.skipNBytes(compressedBytes);
            return ByteBuffer.allocate(0);
        }
        try (OutputStream output = DiskFiles.newOutputStream(temporaryFile, IoClass.LOAD)) {
            if (ByteStreams.limit(input, compressedBytes).transferTo(output) != compressedBytes) {
                throw new EOFException();
            }
            // On a full disk, native code that wrote to a hole of the mapping would end the process.
            new NullInputStream(pageBytes).transferTo(output);
        }
        ByteBuffer compressed;
        ByteBuffer page;
        try (FileChannel channel = FileChannel.open(temporaryFile, READ, WRITE)) {
            compressed = channel.map(FileChannel.MapMode.READ_ONLY, 0, compressedBytes, arena)
                    .asByteBuffer();
            page = channel.map(FileChannel.MapMode.READ_WRITE, compressedBytes, pageBytes, arena)
                    .asByteBuffer();
        }
        CRC32 checksum = new CRC32();
        if (header.isSetCrc()) {
            checksum.update(compressed.duplicate());
        }
        if (header.isSetCrc() && (int) checksum.getValue() != header.getCrc()) {
            throw new IOException("a page does not match its CRC");
        }
        int byteCount = switch (codec) {
            case UNCOMPRESSED -> page.duplicate().put(compressed).position();
            case SNAPPY ->
                Snappy.uncompressedLength(compressed) == pageBytes
                        ? Snappy.uncompress(compressed, page.duplicate())
                        : -1;
            case ZSTD -> Zstd.decompress(page.duplicate(), compressed);
            case LZ4 -> {
                Lz4Pages.decompressPage(compressed, page.duplicate());
                yield pageBytes;
            }
            case LZ4_RAW ->
                LZ4Factory.safeInstance()
                        .safeDecompressor()
                        .decompress(compressed, 0, compressedBytes, page, 0, pageBytes);
            case GZIP -> inflatePage(temporaryFile, compressedBytes, page.duplicate());
            default -> throw new IllegalArgumentException("codec " + codec);
        };
        if (byteCount != pageBytes) {
            throw new IOException("a page does not have the " + pageBytes + " bytes that its header declares");
        }
        return page;
    }

    private static int inflatePage(Path temporaryFile, int compressedBytes, ByteBuffer page) throws IOException {
        try (InputStream file = DiskFiles.newInputStream(temporaryFile, IoClass.LOAD);
                InputStream stream = new GZIPInputStream(ByteStreams.limit(file, compressedBytes), 1 << 16);
                ReadableByteChannel channel = Channels.newChannel(stream)) {
            for (int count = 0; count >= 0 && page.hasRemaining(); ) {
                count = channel.read(page);
            }
            return stream.read() < 0 ? page.position() : -1;
        }
    }
}
