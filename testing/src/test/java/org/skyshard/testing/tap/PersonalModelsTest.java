package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.testing.NodeDebugger;
import org.skyshard.testing.ProcessCluster;

/** Fits, functions and models on real processes. The Python tests compare them with SciPy and ONNX Runtime. */
class PersonalModelsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Path MODEL_DIRECTORY = Programs.MODULE_DIRECTORY.resolve("src/test/resources/testing/models");
    private static final String QUERY =
            "SELECT SUM(mydb.shift(PREDICT(mydb.network, ra / 100, dec / 100, 0, 1, 2))) FROM object";

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static Programs programs;
    private static TapClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                2,
                3,
                Map.of("job.sweep_interval", "500ms"),
                NodeDebugger.AGENT_OPTION,
                // A virtual thread at a breakpoint occupies its carrier.
                "-Djdk.virtualThreadScheduler.parallelism=16");
        ProcessCluster.runCommand(
                        "release", "generate", "dr1", "--url", cluster.getUrl(0), "--objects", "5000", "--publish")
                .getSuccessfulOutput();
        programs = new Programs(directory, Map.of("SKYSHARD_URL", cluster.getUrl(0), "SECOND_URL", cluster.getUrl(1)));
        client = new TapClient(cluster.getUrl(1));
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void servesFunctionsAndFitsToPyvo() throws Exception {
        assertThat(programs.runPythonTests("test_functions.py").getSuccessfulOutput())
                .contains("\nOK");
    }

    @Test
    void predictsAsOnnxRuntimeDoes() throws Exception {
        Programs.Outcome imports =
                programs.runPython(Files.writeString(directory.resolve("imports.py"), "import onnxruntime"));
        assumeTrue(
                imports.exitStatus() == 0,
                "SKYSHARD_TEST_PYTHON lacks ONNX Runtime; unset it, so that bin/test installs an environment");
        assertThat(programs.runPythonTests("test_models.py").getSuccessfulOutput())
                .contains("\nOK");
    }

    @Test
    void resumesAJobWithTheVersionsThatItPinned() throws Exception {
        String modelJobId = createModel("residual_script.onnx");
        client.fetchRows("CREATE FUNCTION mydb.shift(x DOUBLE) AS x + 1");
        List<List<String>> expected = client.fetchRows(QUERY);
        String jobId;
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"));
                TapClient owner = new TapClient(cluster.getUrl(0))) {
            debugger.addBreakpoint("coordinator.job.JobObserver.handleResultPartial");
            jobId = owner.submitJob(new TapQuery("CREATE TABLE mydb.total AS " + QUERY, "csv"));
            debugger.waitForBreakpoint("runAttempt");
            debugger.keepThreadSuspended();
            createModel("classifier_script.onnx");
            client.fetchRows("CREATE OR REPLACE FUNCTION mydb.shift(x DOUBLE) AS x + 2");
            assertThat(client.fetchRows(QUERY)).isNotEqualTo(expected);
            // No node keeps the replaced model in memory, except the worker whose replica the others read.
            cluster.killNodes("coordinator-0", "worker-0", "worker-1");
        }
        cluster.restartNodes();
        client.waitForJob(jobId).checkCompleted();
        assertThat(client.fetchRows("SELECT * FROM mydb.total")).isEqualTo(expected);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.listNodeIds(NodeRole.WORKER))
                        .allSatisfy(worker -> assertThat(cluster.getNode(worker)
                                        .getDataDirectory()
                                        .resolve("files/jobs/" + modelJobId))
                                .doesNotExist()));
        client.fetchRows("DROP MODEL mydb.network");
        client.fetchRows("DROP FUNCTION mydb.shift");
    }

    @Test
    void keepsALaterVersionWhenADelayedReplacementCommits() throws Exception {
        String jobId;
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"));
                TapClient owner = new TapClient(cluster.getUrl(0))) {
            debugger.addBreakpoint("coordinator.job.TableChangeRun.commitChange");
            jobId = owner.submitJob(new TapQuery("CREATE OR REPLACE TABLE mydb.version AS SELECT 1", "csv"));
            debugger.waitForBreakpoint("runAttempt");
            debugger.keepThreadSuspended();
            client.fetchRows("CREATE OR REPLACE TABLE mydb.version AS SELECT 2");
            cluster.killNodes("coordinator-0");
        }
        cluster.restartNodes();
        client.waitForJob(jobId).checkCompleted();
        assertThat(client.fetchRows("SELECT * FROM mydb.version")).containsExactly(List.of("2"));
    }

    private static String createModel(String fileName) throws IOException {
        String jobId = client.submitJob(new TapQuery("CREATE OR REPLACE MODEL mydb.network FROM TAP_UPLOAD.file", "csv")
                .withUpload("file", MODEL_DIRECTORY.resolve(fileName)));
        client.waitForJob(jobId).checkCompleted();
        return jobId;
    }
}
