package org.skyshard.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SkyshardExceptionTest {
    @Test
    void classifiesTheFaultOfATruncatedMappedFileAsCorruptData(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("chunk"), new byte[1 << 20]);
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            channel.truncate(0);
            Throwable fault = catchThrowable(() -> {
                var _ = mapping.toArray(ValueLayout.JAVA_BYTE);
                // The JVM raises the fault at the latest when the thread returns from a native method.
                Thread.sleep(1);
            });
            assertThat(SkyshardException.classify(fault).getCode()).isEqualTo(ErrorCode.CORRUPT_DATA);
        }
        assertThat(SkyshardException.classify(new InternalError("other")).getCode())
                .isEqualTo(ErrorCode.INTERNAL);
    }
}
