package org.skyshard.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

class MappedFilesTest {
    private static final long SPARSE_FILE_BYTES = 1L << 40;

    @Test
    void reportsExhaustedAddressSpaceWithoutAHeapError(@TempDir Path directory) {
        assertThatThrownBy(() -> exhaustAddressSpace(directory.resolve("sparse")))
                .hasMessageContaining("vm.max_map_count")
                .hasNoCause()
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED));
    }

    private static void exhaustAddressSpace(Path path) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
                Arena arena = Arena.ofConfined()) {
            file.setLength(SPARSE_FILE_BYTES);
            for (int mappingCount = 0; mappingCount < 1024; mappingCount++) {
                var _ = MappedFiles.mapRange(
                        file.getChannel(), FileChannel.MapMode.READ_ONLY, 0, SPARSE_FILE_BYTES, arena);
            }
        }
    }
}
