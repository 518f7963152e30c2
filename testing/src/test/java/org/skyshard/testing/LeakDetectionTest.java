package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;

class LeakDetectionTest {
    @TempDir
    Path directory;

    /** Netty reports a buffer once it has been collected, so the small young generation makes collections frequent. */
    @Test
    void leaksNoBufferOfAbandonedResults() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 1, 1, 2, Map.of(), "-Xmn16m");
                TapClient client = new TapClient(cluster.getUrl(0))) {
            ProcessCluster.runCommand(
                            "release", "generate", "dr1", "--url=" + cluster.getUrl(0), "--objects=20000", "--publish")
                    .getSuccessfulOutput();
            String jobId = client.submitJob(new TapQuery("SELECT * FROM detection", "csv"));
            client.waitForJob(jobId).checkCompleted();
            for (int index = 0; index < 6; index++) {
                try (TapResult download = client.openResult(jobId)) {
                    assertThat(download.body().read()).isPositive();
                }
                try (TapResult result = client.executeQuery(new TapQuery("SELECT * FROM detection", "csv"))) {
                    assertThat(result.body().read()).isPositive();
                }
                assertThat(client.fetchRows("SELECT TOP 3 * FROM myjobs.\"" + jobId + "\""))
                        .hasSize(3);
            }
        }
    }

    @Test
    void failsIfANodeHasReportedALeak() throws IOException {
        ProcessCluster cluster = ProcessCluster.startCluster(directory, 1, 1, 1, Map.of());
        Files.writeString(
                cluster.getNode("worker-0").getLogFile(),
                "LEAK: ByteBuf.release() was not called",
                StandardOpenOption.APPEND);
        assertThatThrownBy(cluster::close).hasMessageContaining("worker-0 leaked a network buffer");
    }
}
