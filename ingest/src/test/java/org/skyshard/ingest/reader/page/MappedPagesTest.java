package org.skyshard.ingest.reader.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.metadata.CompressionCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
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
}
