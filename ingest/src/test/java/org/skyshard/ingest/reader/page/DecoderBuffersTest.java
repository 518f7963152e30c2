package org.skyshard.ingest.reader.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.hardwood.internal.compression.UncompressedDecompressor;
import dev.hardwood.internal.compression.ZstdDecompressor;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.skyshard.ingest.reader.ParquetFormat;

class DecoderBuffersTest {
    private static final int LARGE_PAGE_BYTES = 4 << 20;

    @BeforeAll
    static void applyPatches() throws IllegalAccessException {
        MethodHandles.lookup().ensureInitialized(ParquetFormat.class);
    }

    @Test
    void reusesOnlySmallDecompressionBuffers() throws IOException {
        ByteBuffer page = ByteBuffer.allocate(LARGE_PAGE_BYTES);
        assertThat(new UncompressedDecompressor().decompress(page.slice(0, 100), 100)
                        == new UncompressedDecompressor().decompress(page.slice(0, 100), 100))
                .isTrue();
        assertThat(new UncompressedDecompressor().decompress(page.slice(), LARGE_PAGE_BYTES)
                        == new UncompressedDecompressor().decompress(page.slice(), LARGE_PAGE_BYTES))
                .isFalse();
        ByteBuffer compressed = ByteBuffer.wrap(Zstd.compress(page.array()));
        assertThat(new ZstdDecompressor().decompress(compressed.slice(), LARGE_PAGE_BYTES)
                        == new ZstdDecompressor().decompress(compressed.slice(), LARGE_PAGE_BYTES))
                .isFalse();
    }

    @Test
    void retainsNoIndexesOfALargePage() throws ReflectiveOperationException {
        int valueCount = 1 << 20;
        // One run of 2^20 zeros.
        byte[] run = {(byte) 0x80, (byte) 0x80, (byte) 0x80, 1, 0};
        int[] values = new int[valueCount];
        new RleBitPackingHybridDecoder(run, 1).readDictionaryInts(values, new int[] {7}, null, 0);
        assertThat(values[valueCount - 1]).isEqualTo(7);
        Field slot = RleBitPackingHybridDecoder.class.getDeclaredField("TEMP_INDICES");
        slot.setAccessible(true);
        assertThat(((ThreadLocal<?>) slot.get(null)).get() instanceof int[] indexes ? indexes.length : 0)
                .isLessThan(valueCount);
    }
}
