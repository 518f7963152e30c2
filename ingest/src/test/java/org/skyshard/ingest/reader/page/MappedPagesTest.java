package org.skyshard.ingest.reader.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.metadata.CompressionCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

class MappedPagesTest {
    /** Pyarrow writes this page for a column that has only NULLs. The byte 0 is Snappy's empty block. */
    @Test
    void readsAnEmptyDictionaryPage(@TempDir Path directory) throws IOException {
        InputStream input = new ByteArrayInputStream(new byte[] {0, 42});
        PageHeader header = new PageHeader(PageType.DICTIONARY_PAGE, 0, 1);
        List<Integer> pageSizes = new ArrayList<>();
        MappedPages.readPage(
                input,
                header,
                CompressionCodec.SNAPPY,
                directory.resolve("page"),
                page -> pageSizes.add(page.remaining()));
        assertThat(pageSizes).containsExactly(0);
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
        List<Integer> mismatchOffsets = new ArrayList<>();
        MappedPages.readPage(
                new ByteArrayInputStream(frames.array()),
                header,
                CompressionCodec.LZ4,
                directory.resolve("page"),
                page -> mismatchOffsets.add(page.mismatch(expected.flip())));
        assertThat(mismatchOffsets).containsExactly(-1);
    }

    /** Offset 3 is in the copy of the input, and offset 103 is in the decompressed page. */
    @ParameterizedTest
    @CsvSource({"3, false", "103, false", "103, true"})
    void detectsAChangedByteOfTheTemporaryFile(int offset, boolean consumerFails, @TempDir Path directory) {
        Path path = directory.resolve("page");
        PageHeader header = new PageHeader(PageType.DATA_PAGE, 100, 100);
        MappedPages.PageConsumer consumer = _ -> {
            try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
                assertThat(file.write(ByteBuffer.wrap(new byte[] {1}), offset)).isEqualTo(1);
            }
            if (consumerFails) {
                throw new IOException("invalid page");
            }
        };
        assertThatThrownBy(() -> MappedPages.readPage(
                        new ByteArrayInputStream(new byte[100]), header, CompressionCodec.UNCOMPRESSED, path, consumer))
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
    }
}
