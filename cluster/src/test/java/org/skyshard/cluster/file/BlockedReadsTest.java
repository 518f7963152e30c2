package org.skyshard.cluster.file;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockedReadsTest {
    private static final long TIMEOUT_NANOS = 100;

    private long nanos;
    private List<Path> directories = List.of(Path.of("first"), Path.of("second"));
    private final BlockedReads reads =
            new BlockedReads(Duration.ofNanos(TIMEOUT_NANOS), () -> directories, () -> nanos);

    @Test
    void refusesAFileOnlyWhileItsReadMakesNoProgress() {
        BlockedReads.Read read = reads.beginRead("slow");
        nanos += TIMEOUT_NANOS;
        read.recordProgress();
        nanos += TIMEOUT_NANOS;
        reads.beginRead("slow").close();

        nanos++;
        assertThatThrownBy(() -> reads.beginRead("slow")).hasMessageContaining("an earlier read of file slow");
        reads.beginRead("healthy").close();

        read.close();
        reads.beginRead("slow").close();
    }

    @Test
    void refusesAllFilesAtTheMaximumCountOfHungFiles() {
        for (int index = 1; index < BlockedReads.MAXIMUM_FILE_COUNT; index++) {
            var _ = reads.beginRead("hung-" + index);
            var _ = reads.beginRead("hung-" + index);
        }
        nanos += 2 * TIMEOUT_NANOS;
        var _ = reads.beginRead("last");
        nanos += 2 * TIMEOUT_NANOS;

        assertThatThrownBy(() -> reads.beginRead("healthy")).hasMessageContaining("128 files");
    }

    @Test
    void admitsAFileAgainOnceADiskIsMarkedAsHung() {
        var _ = reads.beginRead("copied");
        nanos += 2 * TIMEOUT_NANOS;

        directories = directories.subList(0, 1);

        var _ = reads.beginRead("copied");
        nanos += 2 * TIMEOUT_NANOS;
        assertThatThrownBy(() -> reads.beginRead("copied")).hasMessageContaining("has been blocked");
    }
}
