package org.skyshard.ingest.reader.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.metadata.CompressionCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedPagesTest {
    /** Pyarrow writes this page for a column that has only NULLs. The byte 0 is Snappy's empty block. */
    @Test
    void readsAnEmptyDictionaryPage(@TempDir Path directory) throws IOException {
        InputStream input = new ByteArrayInputStream(new byte[] {0, 42});
        PageHeader header = new PageHeader(PageType.DICTIONARY_PAGE, 0, 1);
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer page = MappedPages.decompressPage(
                    input, header, CompressionCodec.SNAPPY, directory.resolve("page"), arena);
            assertThat(page.remaining()).isZero();
        }
        assertThat(input.read()).isEqualTo(42);
    }

    /** Parquet-java's LZ4 pages are Hadoop's frames, each with one or more blocks. */
    @Test
    void readsALargePageOfLz4Frames(@TempDir Path directory) throws IOException {
        int blockBytes = 256 << 10;
        int frameBytes = 2 * blockBytes;
        ByteBuffer expected = ByteBuffer.allocate(20 * frameBytes);
        new Random(1).ints(expected.capacity() / Integer.BYTES, 0, 1000).forEach(expected::putInt);
        ByteBuffer frames = ByteBuffer.allocate(2 * expected.capacity());
        for (int start = 0; start < expected.capacity(); start += blockBytes) {
            if (start % frameBytes == 0) {
                frames.putInt(frameBytes);
            }
            byte[] block = LZ4Factory.safeInstance().fastCompressor().compress(expected.array(), start, blockBytes);
            frames.putInt(block.length).put(block);
        }
        PageHeader header = new PageHeader(PageType.DATA_PAGE, expected.capacity(), frames.position());
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer page = MappedPages.decompressPage(
                    new ByteArrayInputStream(frames.array()),
                    header,
                    CompressionCodec.LZ4,
                    directory.resolve("page"),
                    arena);
            assertThat(page.mismatch(expected.flip())).isEqualTo(-1);
        }
    }
}
