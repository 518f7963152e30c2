package org.skyshard.testing.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class MetadataLoadTest {
    @Test
    void countsEachChunkOnceAcrossRestartOfAllWorkers(@TempDir Path directory) {
        int exitStatus = new CommandLine(new MetadataLoad())
                .execute(
                        "--dir=" + directory,
                        "--coordinators=1",
                        "--workers=6",
                        "--chunks=600",
                        "--retained-jobs=300",
                        "--scans=4",
                        "--lookups-per-second=10",
                        "--dispatches=1",
                        "--idle-seconds=0",
                        "--pass-seconds=4",
                        "--downtime-seconds=0",
                        "--jvm-option=-XX:TieredStopAtLevel=1");

        assertThat(exitStatus).isZero();
    }
}
