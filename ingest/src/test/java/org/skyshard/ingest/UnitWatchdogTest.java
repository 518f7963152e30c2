package org.skyshard.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitRequest;

/** Opening a named pipe without a writer hangs in the kernel, as a file on a dead mount does. */
@Timeout(60)
@Tag("process")
class UnitWatchdogTest {
    private final UnitWatchdog watchdog = new UnitWatchdog("worker-0", Duration.ofSeconds(1), 2);
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private Path pipe;

    @BeforeEach
    void createPipe(@TempDir Path directory) throws Exception {
        pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
    }

    @AfterEach
    void releaseThreads() throws IOException {
        new RandomAccessFile(pipe.toFile(), "rw").close();
        executor.shutdownNow();
        watchdog.close();
    }

    @Test
    void failsOnlyTheReleaseOfAHungUnitWhileAThreadIsFree() {
        Future<?> first = startUnit("dr1", () -> Files.newInputStream(pipe));
        assertThatThrownBy(() -> watchdog.waitForResult("dr1", first))
                .hasMessageStartingWith("a file operation of release dr1 has hung on worker worker-0");
        assertThatCode(() -> watchdog.checkRelease("dr2")).doesNotThrowAnyException();
        first.cancel(true);
        assertThatCode(() -> watchdog.checkRelease("dr1")).doesNotThrowAnyException();

        Future<?> second = startUnit("dr1", () -> Files.newInputStream(pipe));
        assertThatThrownBy(() -> watchdog.waitForResult("dr2", second)).hasMessageContaining("has hung");
    }

    @Test
    void namesAnInputFileThatHangsOnAnotherThread() {
        Future<?> unit = startUnit(
                "dr1",
                () -> executor.submit(() -> DiskFiles.newInputStream(pipe, IoClass.LOAD))
                        .get());
        assertThatThrownBy(() -> watchdog.waitForResult("dr1", unit)).hasMessageStartingWith("reading " + pipe);
    }

    @Test
    void ignoresAUnitThatWaitsForItsTurn() {
        var _ = startUnit("dr1", () -> {
            new CountDownLatch(1).await();
            return 0;
        });
        Future<?> hungUnit = startUnit("dr2", () -> Files.newInputStream(pipe));
        assertThatThrownBy(() -> watchdog.waitForResult("dr2", hungUnit)).hasMessageContaining("release dr2");
        assertThatCode(() -> watchdog.checkRelease("dr1")).doesNotThrowAnyException();
    }

    private Future<?> startUnit(String release, Callable<?> work) {
        UnitRequest request = UnitRequest.newBuilder()
                .addSplits(InputSplit.newBuilder().setPath(pipe.toString()))
                .build();
        return executor.submit(() -> watchdog.watchUnit(release, request, work));
    }
}
