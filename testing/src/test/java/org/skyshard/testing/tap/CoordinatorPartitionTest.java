package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.grpc.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.CoordinatorNode;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.tap.TapServer;
import org.skyshard.testing.ProcessCluster;

/** Adds a coordinator in this JVM to a cluster. Its requests to chosen nodes go to a socket that never answers. */
class CoordinatorPartitionTest {
    private static final String EXTRACTION = "SELECT * FROM detection ORDER BY detection_id";

    @TempDir
    static Path directory;

    private static volatile Predicate<String> isUnreachable = _ -> false;
    private static ProcessCluster cluster;
    private static ServerSocket silentSocket;
    private static ClusterRuntime runtime;
    private static CoordinatorNode coordinator;
    private static TapServer server;
    private static TapClient client;
    private static String objectId;
    private static String lookup;

    private record PartitionedChannels(RpcChannels channels) implements RpcChannels {
        @Override
        public Channel getChannel(NodeInfo node, PriorityClass priorityClass) {
            return isUnreachable.test(node.id())
                    ? getChannel(node.id(), null)
                    : channels.getChannel(node, priorityClass);
        }

        @Override
        public Channel getChannel(String nodeId, HostAndPort address) {
            return channels.getChannel(
                    nodeId,
                    isUnreachable.test(nodeId)
                            ? HostAndPort.fromParts("127.0.0.1", silentSocket.getLocalPort())
                            : address);
        }
    }

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 2, Map.of());
        try (ReleaseClient releases = new ReleaseClient(cluster.getUrl(0))) {
            releases.generateRelease(GenerateRequest.createDefault("dr1", 500, LoadOptions.DEFAULT), _ -> {});
            releases.publishRelease("dr1");
        }
        silentSocket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        runtime =
                new ClusterRuntime(NodeConfiguration.createLocal(
                        "coordinator-1",
                        NodeRole.COORDINATOR,
                        directory.resolve("coordinator"),
                        cluster.getMetadataAddresses(),
                        new Settings(Map.of()))) {
                    @Override
                    public RpcChannels getChannels() {
                        return new PartitionedChannels(super.getChannels());
                    }
                };
        coordinator = new CoordinatorNode(runtime);
        coordinator.start();
        server = TapServer.start(runtime, coordinator);
        runtime.registerNode();
        client = new TapClient(server.getUrl());
        objectId =
                client.fetchRows("SELECT MAX(object_id) FROM object").getFirst().getFirst();
        lookup = "SELECT object_id FROM object WHERE object_id = " + objectId;
    }

    @AfterEach
    void healPartition() {
        isUnreachable = _ -> false;
        // A probe that was sent into the partition stays unanswered until its deadline, which would affect the next
        // test.
        await().atMost(Duration.ofMinutes(1))
                .until(() -> runtime.getCounters().createSnapshot().get("silent_nodes") == 0);
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            long reroutedCount = getCount("forwarded_requests") + getCount("redirected_queries");
            assertThat(client.fetchRows(lookup)).containsExactly(List.of(objectId));
            return getCount("forwarded_requests") + getCount("redirected_queries") == reroutedCount;
        });
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        server.close();
        coordinator.close();
        runtime.close();
        silentSocket.close();
        cluster.close();
    }

    private static long getCount(String counterName) {
        return runtime.getCounters().getCounter(counterName).sum();
    }

    /** Each client knows only the URL of the partitioned coordinator. */
    private static void assertClientsAreServed(String counterName) throws Exception {
        long countBefore = getCount(counterName);
        assertThat(client.fetchRows(lookup)).containsExactly(List.of(objectId));
        String url = server.getUrl() + "/tap";
        Programs programs = new Programs(directory, Map.of("URL", url, "ID", objectId));
        Path script = Files.writeString(directory.resolve("query.py"), """
                import os, astropy.table, pyvo
                ids = astropy.table.Table({'id': [int(os.environ['ID'])]})
                sql = 'SELECT o.object_id FROM object AS o JOIN TAP_UPLOAD.ids AS u ON o.object_id = u.id'
                print('found', *pyvo.dal.TAPService(os.environ['URL']).run_sync(sql, uploads={'ids': ids})['object_id'])
                """);
        assertThat(programs.runPython(script).getSuccessfulOutput()).contains("found " + objectId);
        assertThat(programs.runStilts("tapquery", "tapurl=" + url, "adql=" + lookup, "sync=true", "ofmt=csv")
                        .getSuccessfulOutput())
                .contains("object_id\n" + objectId);
        assertThat(getCount(counterName) - countBefore).isGreaterThanOrEqualTo(3);
    }

    @Test
    void forwardsQueriesAndDownloadsWhileCutOffFromTheWorkers() throws Exception {
        String jobId = client.submitJob(new TapQuery(EXTRACTION, "csv"));
        client.waitForJob(jobId).checkCompleted();
        List<List<String>> expectedRows = client.openResult(jobId).readCsvRows();
        String storedId = client.submitJob(new TapQuery(
                "SELECT d.*, v.visit_id + 0 AS v FROM detection AS d, (SELECT TOP 8 visit_id FROM visit) AS v",
                "parquet"));
        client.waitForJob(storedId).checkCompleted();
        byte[] expectedBytes = client.openResult(storedId).body().readAllBytes();

        isUnreachable = nodeId -> nodeId.startsWith("worker");
        assertClientsAreServed("forwarded_requests");
        assertThat(client.fetchRows(EXTRACTION)).isEqualTo(expectedRows);
        long forwardedCount = getCount("forwarded_requests");
        assertThat(client.openResult(jobId).readCsvRows()).isEqualTo(expectedRows);
        assertThat(Arrays.mismatch(client.openResult(storedId).body().readAllBytes(), expectedBytes))
                .isEqualTo(-1);
        assertThat(getCount("forwarded_requests")).isGreaterThan(forwardedCount);
    }

    /** The statement's job is stored before the partition is detected. It reads no chunk, so it fails with UNAVAILABLE here. */
    @Test
    @Timeout(value = 3, unit = TimeUnit.MINUTES)
    void handsOverTheJobOfATableChangeInsteadOfRepeatingIt() {
        isUnreachable = nodeId -> nodeId.startsWith("worker");
        long forwardedCount = getCount("forwarded_requests");
        assertThat(client.fetchRows("CREATE TABLE mydb.once AS SELECT AVG(seeing) AS seeing FROM visit"))
                .hasSize(1);
        assertThat(getCount("forwarded_requests")).isEqualTo(forwardedCount);
    }

    @Test
    void redirectsQueriesOnceThePeerIsUnreachableToo() throws Exception {
        isUnreachable = nodeId -> nodeId.startsWith("worker");
        assertThat(client.fetchRows(lookup)).containsExactly(List.of(objectId));
        // The next lookup is forwarded to a peer that stays registered but is silent.
        isUnreachable = _ -> true;
        assertClientsAreServed("redirected_queries");
    }

    @Test
    @Timeout(value = 3, unit = TimeUnit.MINUTES)
    void acceptsJobWithUploadAndLongQueryWhileCutOffFromTheWorkers() throws Exception {
        isUnreachable = nodeId -> nodeId.startsWith("worker");
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            assertThat(client.fetchRows(lookup)).hasSize(1);
            assertThatThrownBy(() -> runtime.getReplicatedFiles().writeFile("probe", new byte[1], 2))
                    .hasMessageContaining("failure domains");
        });
        String sql = "CREATE TABLE mydb.uploaded AS SELECT id FROM TAP_UPLOAD.ids -- " + "x".repeat(20_000);
        Path upload = Files.writeString(directory.resolve("ids.csv"), "id,flag\n7,1\n");

        String jobId = client.submitJob(new TapQuery(sql, "csv").withUpload("ids", upload));

        assertThat(client.waitForJob(jobId).checkCompleted().query()).isEqualTo(sql);
        assertThat(client.fetchRows("SELECT id FROM mydb.uploaded")).containsExactly(List.of("7"));
    }
}
