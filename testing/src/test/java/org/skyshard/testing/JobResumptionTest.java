package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

/** A scan that cannot end while the workers' read rate is limited, in a cluster with one scan slot. */
class JobResumptionTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final TapQuery SCAN = new TapQuery("SELECT COUNT(*) FROM detection WHERE x + y + mjd > 0", "csv");

    private ProcessCluster cluster;
    private ZooKeeperStore metadata;
    private JobStore store;
    private TapClient client;
    private List<List<String>> expectedRows;
    private String jobId;

    @BeforeEach
    void startScan(@TempDir Path directory) throws IOException {
        cluster = ProcessCluster.startCluster(
                directory, 1, 1, 4, Map.of("admission.scan_slots", "1", "job.replication", "2"));
        metadata = new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null);
        store = new JobStore(metadata, null, null);
        client = new TapClient(cluster.getUrl(0));
        ReleaseClient releases = new ReleaseClient(client);
        releases.generateRelease(
                new GenerateRequest("dr1", 10_000, 1L, 20.0, null, null, null, null, new LoadOptions(4, null, 2)),
                _ -> {});
        releases.publishRelease("dr1");
        expectedRows = client.fetchRows(SCAN.parameters().get("QUERY"));
        String[] workerIds = cluster.listNodeIds(NodeRole.WORKER).toArray(String[]::new);
        cluster.stopNodes(workerIds);
        cluster.restartWithSettings(Map.of("scan.mode", "buffered", "scan.reads_per_second", "1"), workerIds);
        jobId = client.submitJob(SCAN);
        await().atMost(TIMEOUT).until(() -> store.getCurrentRecord(jobId).hasCheckpoint());
    }

    @AfterEach
    void stopCluster() {
        client.close();
        metadata.close();
        cluster.close();
    }

    /** Restarts the coordinator, and the named workers without the limit, and returns the record of the completed scan. */
    private JobRecord finishScan(List<String> workerIds) throws IOException {
        cluster.stopNodes(cluster.listNodeIds(NodeRole.WORKER).toArray(String[]::new));
        cluster.restartNodes(workerIds.toArray(String[]::new));
        cluster.restartNodes("coordinator-0");
        JobRecord record = await().atMost(TIMEOUT)
                .until(() -> store.getCurrentRecord(jobId), current -> !JobStore.isActive(current));
        try (TapClient reader = new TapClient(cluster.getUrl(0))) {
            assertThat(reader.openResult(jobId).readCsvRows()).isEqualTo(expectedRows);
        }
        return record;
    }

    @Test
    void resumesExecutingJobBeforeQueuedJobs() throws IOException {
        List<String> queuedIds =
                Stream.generate(() -> client.submitJob(SCAN)).limit(20).toList();
        cluster.killNodes("coordinator-0");

        JobRecord resumed = finishScan(cluster.listNodeIds(NodeRole.WORKER));

        assertThat(queuedIds)
                .map(id -> store.getCurrentRecord(id).getStartTime())
                .allMatch(startMillis -> startMillis == 0 || startMillis >= resumed.getEndTime());
    }

    @Test
    void waitsForNoDrainedHolderOfItsCheckpoint() throws IOException {
        cluster.killNodes("coordinator-0");
        List<String> holderIds = store.getCurrentRecord(jobId).getCheckpoint().getHolderIdsList();
        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null)) {
            holderIds.forEach(id -> administration.setDraining(id, true));
        }

        JobRecord resumed = finishScan(cluster.listNodeIds(NodeRole.WORKER).stream()
                .filter(id -> !holderIds.contains(id))
                .toList());

        assertThat(resumed.getPhase()).isEqualTo(JobRecord.Phase.COMPLETED);
    }
}
