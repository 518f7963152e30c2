package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class InputWatchdogTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final InputWatchdog watchdog = new InputWatchdog(TIMEOUT);

    @Test
    void waitsBeyondTimeoutForAccessThatProgresses(@TempDir Path directory) {
        Stopwatch time = Stopwatch.createStarted();
        assertThat(watchdog.<Boolean>runAccess("listing", () -> {
                    boolean exists = true;
                    while (time.elapsed().compareTo(TIMEOUT.multipliedBy(2)) < 0) {
                        exists &= Files.exists(directory);
                    }
                    return exists;
                }))
                .isTrue();
    }

    /** Opening a named pipe without a writer blocks in the kernel. */
    @Test
    void failsIfOneElementOfParallelStreamHangs(@TempDir Path directory) throws Exception {
        Path pipe = directory.resolve("77");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        assertThatThrownBy(() -> watchdog.runAccess(
                        "listing",
                        () -> IntStream.range(0, 100)
                                .parallel()
                                .mapToObj(index -> canOpen(directory.resolve(Integer.toString(index))))
                                .toList()))
                .hasMessageContaining("listing has hung on the coordinator");

        Files.newOutputStream(pipe).close();
    }

    private static boolean canOpen(Path file) {
        try {
            Files.newInputStream(file).close();
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
