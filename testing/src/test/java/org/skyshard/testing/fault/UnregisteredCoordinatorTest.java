package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.testing.NodeDebugger;
import org.skyshard.testing.ProcessCluster;

/** Drains workers during a submission to a coordinator that has left the membership, and which a drain therefore does not ask. */
class UnregisteredCoordinatorTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private ProcessCluster cluster;
    private TapClient client;

    /** A named pipe without a reader blocks the probe of the coordinator's disk. */
    @BeforeEach
    void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                2,
                4,
                Map.of("job.replication", "2"),
                NodeDebugger.AGENT_OPTION,
                "-Djdk.virtualThreadScheduler.parallelism=16");
        client = new TapClient(cluster.getUrl(0));
        cluster.stopNodes("coordinator-0");
        cluster.restartNode("coordinator-0", Map.of("disk.timeout", "4s"));
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.move(
                pipe,
                cluster.getNode("coordinator-0").getDataDirectory().resolve("tmp/skyshard-probe"),
                StandardCopyOption.ATOMIC_MOVE);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(() -> client.getText("/health/ready"))
                        .hasMessageContaining("status 503"));
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    private void removeWorker(String workerId, boolean stopsGracefully) throws IOException {
        ProcessCluster.runCommand("cluster", "drain", workerId, "--dir=" + cluster.getDirectory())
                .getSuccessfulOutput();
        if (stopsGracefully) {
            cluster.stopNodes(workerId);
        }
        cluster.wipeNode(workerId);
    }

    /** A worker that is killed and emptied is also still registered, and lacks the file. */
    @Test
    void refusesJobWhoseHoldersWereDrainedAndUndrainedUnderOneRegistration() throws Exception {
        TapQuery query = new TapQuery("SELECT * FROM TAP_UPLOAD.t", "csv")
                .withUpload("t", Files.writeString(directory.resolve("t.csv"), "id\n7\n"));
        FutureTask<String> submission = new FutureTask<>(() -> client.submitJob(query, "key"));
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            debugger.addBreakpoint("coordinator.job.store.JobFiles.writePayload");
            Thread.startVirtualThread(submission);
            debugger.waitForBreakpoint("writePayload");
            for (String workerId : cluster.listNodeIds(NodeRole.WORKER)) {
                Path jobs = cluster.getNode(workerId).getDataDirectory().resolve("files/jobs");
                if (Files.exists(jobs)) {
                    ProcessCluster.runCommand("cluster", "drain", workerId, "--dir=" + cluster.getDirectory())
                            .getSuccessfulOutput();
                    LocalFileStore.deleteTree(jobs);
                    ProcessCluster.runCommand("cluster", "undrain", workerId, "--dir=" + cluster.getDirectory())
                            .getSuccessfulOutput();
                }
            }
        }

        assertThatThrownBy(submission::get).hasMessageContaining("were drained or stopped during the request");
    }

    @ParameterizedTest
    @CsvSource({
        "store.JobFiles, writePayload, 1, false, false",
        "store.JobFiles, writePayload, 2, false, false",
        "store.JobFiles, writePayload, 2, true, true",
        "store.JobFiles, writePayload, 2, false, true",
        "SubmissionPlaceholder, replaceRecord, 2, false, false"
    })
    void confirmsOnlyJobWhoseUploadHasHolderThatIsNotDrained(
            String className, String methodName, int removedCount, boolean restartsWorkers, boolean undrainsWorkers)
            throws Exception {
        TapQuery query = new TapQuery("SELECT * FROM TAP_UPLOAD.t", "csv")
                .withUpload("t", Files.writeString(directory.resolve("t.csv"), "id\n7\n"));
        FutureTask<String> submission = new FutureTask<>(() -> client.submitJob(query, "key"));
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            debugger.addBreakpoint("coordinator.job." + className + "." + methodName);
            Thread.startVirtualThread(submission);
            debugger.waitForBreakpoint(methodName);
            List<String> holderIds = cluster.listNodeIds(NodeRole.WORKER).stream()
                    .filter(id ->
                            Files.exists(cluster.getNode(id).getDataDirectory().resolve("files/jobs")))
                    .toList();
            assertThat(holderIds).hasSize(2);
            for (String workerId : holderIds.subList(0, removedCount)) {
                removeWorker(workerId, undrainsWorkers && !restartsWorkers);
                if (restartsWorkers) {
                    cluster.restartNodes(workerId);
                }
                if (undrainsWorkers) {
                    ProcessCluster.runCommand("cluster", "undrain", workerId, "--dir=" + cluster.getDirectory())
                            .getSuccessfulOutput();
                }
            }
        }

        if (removedCount == 2) {
            assertThatThrownBy(submission::get).hasMessageContaining("were drained or stopped during the request");
            if (methodName.equals("replaceRecord")) {
                assertThatThrownBy(() -> client.submitJob(query, "key"))
                        .hasMessageContaining("first had this Idempotency-Key");
            }
        } else {
            client.waitForJob(submission.get()).checkCompleted();
            assertThat(client.openResult(submission.get()).readCsvRows()).containsExactly(List.of("7"));
        }
    }
}
