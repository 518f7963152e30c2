package org.skyshard.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungDisksTest {
    @TempDir
    Path directory;

    private volatile boolean isHung;

    @BeforeEach
    void registerDisk() {
        HungDisks.registerDisk(directory, () -> isHung);
    }

    @AfterEach
    void unregisterDisk() {
        HungDisks.unregisterDisk(directory);
    }

    @Test
    void passesOnWritesAndErrorsOfAResponsiveDisk() throws IOException {
        try (OutputStream output = DiskFiles.newOutputStream(directory.resolve("file"), IoClass.TEMPORARY)) {
            output.write(new byte[] {1, 2});
        }

        assertThat(directory.resolve("file")).hasBinaryContent(new byte[] {1, 2});
        assertThatThrownBy(() -> DiskFiles.newOutputStream(directory.resolve("absent/file"), IoClass.TEMPORARY))
                .isInstanceOf(NoSuchFileException.class);
    }

    /** A write to a named pipe blocks once its buffer is full. */
    @Test
    void freesABlockedWriterWhenTheDiskIsMarked() throws Exception {
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (RandomAccessFile reader = new RandomAccessFile(pipe.toFile(), "rw")) {
            FutureTask<Path> write = new FutureTask<>(() -> {
                try (OutputStream output = DiskFiles.newOutputStream(pipe, IoClass.TEMPORARY)) {
                    output.write(new byte[8 << 20]);
                }
                return pipe;
            });
            Thread.ofPlatform().daemon().start(write);
            assertThat(reader.read()).isZero();

            isHung = true;

            assertThat(write)
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableThat()
                    .withMessageContaining("hangs");
        }
    }
}
