package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.testing.NodeDebugger;
import org.skyshard.testing.ProcessCluster;

/** Interrupts requests between the write of their files and the commit that refers to them. */
class FailedSubmissionTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String AFTER_UPLOADS = "coordinator.job.store.JobFiles.writePayload";

    @TempDir
    Path directory;

    private ProcessCluster cluster;
    private TapClient client;
    private TapQuery query;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                1,
                2,
                Map.of("job.sweep_interval", "200ms"),
                NodeDebugger.AGENT_OPTION,
                "-Djdk.virtualThreadScheduler.parallelism=16");
        client = new TapClient(cluster.getUrl(0));
        query = new TapQuery("SELECT * FROM TAP_UPLOAD.t", "csv")
                .withUpload("t", Files.writeString(directory.resolve("t.csv"), "id\n1\n"));
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    private List<Path> listJobFiles() {
        return cluster.listNodeIds(NodeRole.WORKER).stream()
                .flatMap(id ->
                        NodeDisks.listFiles(
                                cluster.getNode(id).getDataDirectory().resolve("files/jobs"))
                                .stream())
                .toList();
    }

    private void awaitNoJobFiles() {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(listJobFiles()).isEmpty());
    }

    /** Returns once {@code request} has stored its upload on both workers, and is suspended before its commit. */
    private FutureTask<?> suspendRequest(NodeDebugger debugger, Callable<?> request) throws Exception {
        debugger.addBreakpoint(AFTER_UPLOADS);
        FutureTask<?> task = new FutureTask<>(request);
        Thread.startVirtualThread(task);
        debugger.waitForBreakpoint("writePayload");
        assertThat(listJobFiles()).hasSize(2);
        return task;
    }

    private void expireRecordOfUpload() {
        String jobId =
                listJobFiles().getFirst().getParent().getParent().getFileName().toString();
        try (ZooKeeperStore metadata =
                new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
            new JobStore(metadata, null, null).updateRecord(jobId, record -> {
                assertThat(record.getDestructionTime() - record.getCreationTime())
                        .isLessThan(Duration.ofHours(2).toMillis());
                record.setDestructionTime(1);
            });
        }
    }

    /** The sender of a cancelled write may already have deleted the job's directory. */
    @Test
    void discardsUploadThatIsCancelledDuringItsSync() throws Exception {
        Path dataDirectory = cluster.getNode("worker-0").getDataDirectory();
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("worker-0"))) {
            debugger.addBreakpoint("cluster.file.LocalFileStore$LocalPendingFile.commit");
            Thread.startVirtualThread(new FutureTask<>(() -> client.submitJob(query)));
            debugger.waitForBreakpoint("onCompleted");
            debugger.keepThreadSuspended();
            cluster.killNodes("coordinator-0");
            try (ZooKeeperStore metadata =
                    new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
                // The worker has long seen the connection close when the session expires.
                await().atMost(TIMEOUT)
                        .until(() -> metadata.getValue("/nodes/coordinator-0").isEmpty());
            }
        }

        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertThat(dataDirectory.resolve("tmp")).isDirectoryNotContaining("regex:.*/skyshard-[0-9]+"));
        assertThat(dataDirectory.resolve("files/jobs")).doesNotExist();
    }

    @Test
    void deletesUploadAfterCrashOfCoordinator() throws Exception {
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            // A retry of the request could create a valid job after the restart.
            var _ = suspendRequest(debugger, () -> client.submitJob(query, "single-attempt"));
            cluster.killNodes("coordinator-0");
        }
        expireRecordOfUpload();
        cluster.restartNodes("coordinator-0");

        awaitNoJobFiles();
    }

    @Test
    void acknowledgesNoJobWhoseUploadWasDeletedBeforeItsCommit() throws Exception {
        FutureTask<?> submission;
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            submission = suspendRequest(debugger, () -> client.submitJob(query));
            assertThat(client.listJobs(10)).isEmpty();
            expireRecordOfUpload();
            awaitNoJobFiles();
        }

        assertThatThrownBy(submission::get).hasMessageContaining("submit it again");
    }

    @Test
    void deletesUploadFromWorkerThatWasDownWhenSubmissionFailed() throws Exception {
        FutureTask<?> submission;
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            // The long text needs a second file, which cannot be stored in two failure domains.
            TapQuery longQuery = new TapQuery("SELECT * FROM TAP_UPLOAD.t -- " + "x".repeat(20_000), "csv")
                    .withUpload("t", directory.resolve("t.csv"));
            submission = suspendRequest(debugger, () -> client.submitJob(longQuery));
            cluster.stopNodes("worker-1");
        }
        assertThatThrownBy(submission::get).hasMessageContaining("failure domains");

        cluster.restartNodes("worker-1");

        awaitNoJobFiles();
    }

    @Test
    void deletesUploadOfInterruptedUpdateWithItsJob() throws Exception {
        try (HttpClient http = HttpClient.newHttpClient();
                NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            String jobId = createPendingJob(http, "SELECT+1");
            HttpRequest update = createUploadRequest(jobId, 1);
            var _ = suspendRequest(debugger, () -> http.send(update, BodyHandlers.discarding()));
            cluster.killNodes("coordinator-0");
            cluster.restartNodes("coordinator-0");

            client.deleteJob(jobId);
        }

        awaitNoJobFiles();
    }

    @Test
    void deletesOnlyTheReplicasOfRefusedUpload() throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            String jobId = createPendingJob(http, "SELECT+id+FROM+TAP_UPLOAD.t");
            var _ = http.send(createUploadRequest(jobId, 1), BodyHandlers.discarding());
            List<Path> earlierFiles = listJobFiles();
            assertThat(earlierFiles).hasSize(2);
            cluster.pauseNode("worker-1");
            Future<HttpResponse<Void>> response;
            // The breakpoint keeps the third file until the poll has seen it, even if the upload has timed out by then.
            try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("worker-0"))) {
                debugger.addBreakpoint("cluster.transfer.FileService.deleteFiles");
                response = http.sendAsync(createUploadRequest(jobId, 2), BodyHandlers.discarding());
                await().atMost(TIMEOUT).until(() -> listJobFiles().size() == 3);
            }
            cluster.killNodes("worker-1");
            assertThat(response.get().statusCode()).isEqualTo(503);

            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(listJobFiles()).isEqualTo(earlierFiles));
        }
    }

    private String createPendingJob(HttpClient http, String encodedSql) throws Exception {
        var _ = http.send(
                HttpRequest.newBuilder(URI.create(cluster.getUrl(0) + "/tap/async?LANG=ADQL&QUERY=" + encodedSql))
                        .POST(BodyPublishers.noBody())
                        .build(),
                BodyHandlers.discarding());
        return client.listJobs(1).getFirst().id();
    }

    private HttpRequest createUploadRequest(String jobId, int value) {
        return HttpRequest.newBuilder(
                        URI.create(cluster.getUrl(0) + "/tap/async/" + jobId + "/parameters?UPLOAD=t,param:file"))
                .header("Content-Type", "multipart/form-data; boundary=part")
                .POST(BodyPublishers.ofString("--part\r\nContent-Disposition: form-data; name=\"file\";"
                        + " filename=\"t.csv\"\r\n\r\nid\n" + value + "\n\r\n--part--\r\n"))
                .build();
    }
}
