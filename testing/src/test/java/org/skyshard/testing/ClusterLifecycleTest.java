package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.node.Ports;
import org.skyshard.common.client.TapClient;

/** The operator's commands on a cluster of real processes. */
class ClusterLifecycleTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String QUERY = "SELECT COUNT(*), SUM(ra) FROM detection WHERE dec > -100";

    @TempDir
    Path directory;

    private String runOnCluster(String... arguments) throws IOException {
        return ProcessCluster.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory))
                        .toArray(String[]::new))
                .getSuccessfulOutput();
    }

    private List<String> listDownNodes() throws IOException {
        JsonNode nodes = new ObjectMapper()
                .readTree(runOnCluster("cluster", "status", "--json"))
                .get("nodes");
        assertThat(nodes)
                .allSatisfy(node -> assertThat(node.fieldNames())
                        .toIterable()
                        .contains("id", "role", "pid", "state", "data_directory", "url"));
        return nodes.valueStream()
                .filter(node -> node.get("state").asText().equals("down"))
                .map(node -> node.get("id").asText())
                .toList();
    }

    private static List<List<String>> fetchRows(ProcessCluster cluster) {
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            return client.fetchRows(QUERY);
        }
    }

    @Test
    void keepsDataThroughCrashesLostDisksDrainingAndRestore(@TempDir Path backupDirectory) throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 3, 1, 3, Map.of())) {
            var _ = ProcessCluster.runCommand(
                            "release",
                            "generate",
                            "dr1",
                            "--url=" + cluster.getUrl(0),
                            "--objects=2000",
                            "--replication=2",
                            "--publish")
                    .getSuccessfulOutput();
            List<List<String>> expected = fetchRows(cluster);
            assertThat(Long.parseLong(expected.getFirst().getFirst())).isGreaterThan(2000);

            cluster.wipeNode("worker-0");
            cluster.wipeNode("metadata-1");
            assertThat(listDownNodes()).containsExactly("metadata-1", "worker-0");
            runOnCluster("cluster", "start");
            assertThat(listDownNodes()).isEmpty();

            // Half of these units now exist only as the copies that worker-0 has just restored.
            cluster.pauseNode("worker-1");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(ProcessCluster.runCommand("cluster", "health", "--dir=" + directory)
                                    .errorOutput())
                            .contains("are down: worker-1"));
            assertThat(fetchRows(cluster)).isEqualTo(expected);
            cluster.resumeNode("worker-1");
            await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> runOnCluster("cluster", "health"));

            assertThat(runOnCluster("cluster", "drain", "worker-2")).contains("holds no replica");
            Path backup = backupDirectory.resolve("metadata.zip");
            runOnCluster("metadata", "backup", backup.toString());
            runOnCluster("cluster", "stop");
            assertThat(listDownNodes()).hasSize(7);

            for (String nodeId : List.of("metadata-0", "metadata-1", "metadata-2", "coordinator-0", "worker-2")) {
                cluster.wipeNode(nodeId);
            }
            var _ = ProcessCluster.runCommand(
                            "metadata",
                            "restore",
                            "--member-dir=" + cluster.getNode("metadata-2").getDataDirectory(),
                            backup.toString())
                    .getSuccessfulOutput();
            runOnCluster("cluster", "start", "--workers=2");
            assertThat(fetchRows(cluster)).isEqualTo(expected);
        }
    }

    @Test
    void namesEmptyMajorityAndLeavesMembersRunningForAForcedStart() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 3, 1, 1, Map.of())) {
            runOnCluster("cluster", "stop");
            cluster.wipeNode("metadata-0");
            cluster.wipeNode("metadata-1");
            assertThat(ProcessCluster.runCommand("cluster", "start", "--dir=" + directory)
                            .errorOutput())
                    .hasLineCount(1)
                    .contains("metadata-0 and metadata-1, a majority, are empty", "force-start");
            assertThat(ProcessCluster.runCommand("metadata", "status", "--dir=" + directory)
                            .errorOutput())
                    .contains("metadata-2 is waiting: the directories of");
            runOnCluster("metadata", "force-start");
            runOnCluster("cluster", "start");
            assertThat(listDownNodes()).isEmpty();

            // metadata-2 is gone for good.
            cluster.killAllNodes();
            assertThat(ProcessCluster.runCommand(
                                    "cluster", "start", "--dir=" + directory, "--node=metadata-0", "--node=metadata-1")
                            .errorOutput())
                    .contains("no answer from metadata-2", "force-start", "left running");
            runOnCluster("metadata", "force-start");
        }
    }

    @Test
    void deletesOnlyItsOwnLibraries() throws IOException {
        Path userFile = Files.createFile(
                Files.createDirectories(directory.resolve("lib/incomplete")).resolve("analysis.py"));
        Path oldSnapshot = Files.createDirectories(directory.resolve("lib/0123456789abcdef"));
        Files.createFile(oldSnapshot.resolve("skyshard-cli-0.1.0.jar"));
        ProcessCluster.startCluster(directory, 1, 1, 1, Map.of()).close();
        assertThat(userFile).exists();
        assertThat(oldSnapshot).doesNotExist();
    }

    @Test
    void deletesOnlyItsOwnUploads() throws IOException {
        try (ProcessCluster restarted = ProcessCluster.startCluster(directory, 1, 1, 1, Map.of())) {
            restarted.stopNodes("coordinator-0");
            Path uploads = restarted.getNode("coordinator-0").getDataDirectory().resolve("http/uploads");
            Path userFile = Files.createFile(uploads.resolve("targets.csv"));
            Path leftover = Files.createTempFile(uploads, "MultiPart", "");
            restarted.restartNodes();
            assertThat(userFile).exists();
            assertThat(leftover).doesNotExist();
        }
    }

    @Test
    void rejectsUnknownSettingBeforeStoringLayout() throws IOException {
        var result = ProcessCluster.runCommand(
                "cluster",
                "start",
                "--dir=" + directory,
                "--port=" + Ports.findFreeRange(2),
                "--set=query.disk_qouta=1g");
        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.errorOutput()).hasLineCount(1).contains("unknown setting 'query.disk_qouta'");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void namesCauseOfFailureInOneLine() throws IOException {
        assertThat(ProcessCluster.runCommand("cluster", "status", "--dir=" + directory))
                .satisfies(result -> {
                    assertThat(result.exitStatus()).isEqualTo(1);
                    assertThat(result.errorOutput()).hasLineCount(1).contains("contains no cluster");
                });
        try (ServerSocket occupied = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThat(ProcessCluster.runCommand(
                                    "cluster", "start", "--dir=" + directory, "--port=" + occupied.getLocalPort())
                            .errorOutput())
                    .hasLineCount(1)
                    .contains("port " + occupied.getLocalPort() + " is in use");
        }
        assertThat(ProcessCluster.runCommand(
                                "cluster", "start", "--dir=" + directory, "--set=disk.reserved_bytes=plenty")
                        .errorOutput())
                .hasLineCount(1)
                .contains("disk.reserved_bytes", "plenty");
        assertThat(ProcessCluster.runCommand(
                                "cluster",
                                "start",
                                "--dir=" + directory,
                                "--port=" + Ports.findFreeRange(1),
                                "--metadata=1",
                                "--coordinators=1",
                                "--workers=1",
                                "--set=http.configuration=absent.yaml")
                        .errorOutput())
                .hasLineCount(1)
                .contains("failed to start", "absent.yaml");
        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(listDownNodes()).hasSize(3));
    }
}
