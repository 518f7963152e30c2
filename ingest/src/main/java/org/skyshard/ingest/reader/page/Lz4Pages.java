package org.skyshard.ingest.reader.page;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** Parquet's deprecated codec LZ4, which means Hadoop's frames in parquet-java's files and a raw block in fastparquet's. */
public final class Lz4Pages {
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.safeInstance().safeDecompressor();

    private Lz4Pages() {}

    /** {@link HardwoodPatches} makes the library call this. */
    public static byte[] decompressPage(ByteBuffer compressed, int pageBytes) throws IOException {
        byte[] page = new byte[pageBytes];
        decompressPage(compressed, ByteBuffer.wrap(page));
        return page;
    }

    /** Fills {@code page}. */
    static void decompressPage(ByteBuffer compressed, ByteBuffer page) throws IOException {
        ByteBuffer input = compressed.slice();
        try {
            // A raw block starts with a positive count of literals in four bits, and a frame with a size below 256 MiB.
            if (page.hasRemaining() && (input.get(0) & 0xF0) != 0) {
                decompressBlock(input, input.remaining(), page);
            }
            while (page.hasRemaining() && input.hasRemaining()) {
                // Hadoop divides a frame that exceeds its buffer into several blocks.
                long frameEnd = page.position() + (long) input.getInt();
                while (page.position() < frameEnd) {
                    decompressBlock(input, input.getInt(), page);
                }
            }
        } catch (LZ4Exception | IndexOutOfBoundsException | IllegalArgumentException | BufferUnderflowException e) {
            throw new IOException("an LZ4 page is damaged", e);
        }
        if (page.hasRemaining()) {
            throw new IOException("an LZ4 page does not have the " + page.limit() + " bytes that its header declares");
        }
    }

    private static void decompressBlock(ByteBuffer input, int blockBytes, ByteBuffer page) {
        int byteCount =
                DECOMPRESSOR.decompress(input, input.position(), blockBytes, page, page.position(), page.remaining());
        input.position(input.position() + blockBytes);
        page.position(page.position() + byteCount);
    }
}
