package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

/** Faults of one worker's process or links, which must fail no job. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LocalFaultTest {
    /** Its partials exceed 1 MiB, so other workers copy them from their holders. */
    private static final String EXTRACTION =
            "SELECT d.detection_id, d.mjd, v.visit_id + 0 AS visit_id FROM detection AS d, (SELECT TOP 20 visit_id FROM visit ORDER BY visit_id) AS v";

    private ProcessCluster cluster;
    private TapClient client;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = ProcessCluster.startCluster(directory, 1, 1, 2, Map.of(), NodeDebugger.AGENT_OPTION);
        client = new TapClient(cluster.getUrl(0));
        ReleaseClient releases = new ReleaseClient(client);
        releases.generateRelease(GenerateRequest.createDefault("dr1", 500, new LoadOptions(2, null, null)), _ -> {});
        releases.publishRelease("dr1");
    }

    @AfterAll
    void stopCluster() {
        client.close();
        cluster.close();
    }

    /** A library that is unpacked at its first use can meet a full directory. */
    @Test
    void loadsTheNativeCodecsAtTheStart() throws IOException {
        long processId =
                cluster.getNode("coordinator-0").findProcess().orElseThrow().pid();
        assertThat(Files.readString(Path.of("/proc/" + processId + "/maps")))
                .contains("libzstd-jni", "libsnappyjava", "libbrotli");
    }

    @Test
    void storesALargeResultThatTheWorkersCannotCopyFromEachOther() throws Exception {
        try (NodeDebugger first = new NodeDebugger(cluster.getNode("worker-0"));
                NodeDebugger second = new NodeDebugger(cluster.getNode("worker-1"))) {
            first.addBreakpoint("cluster.transfer.FileService.copyFile");
            second.addBreakpoint("cluster.transfer.FileService.copyFile");
            String jobId = client.submitJob(new TapQuery(EXTRACTION, "csv"));
            await().atMost(Duration.ofMinutes(3))
                    .untilAsserted(
                            () -> assertThat(client.getJob(jobId).phase()).hasToString("COMPLETED"));
        }
    }
}
