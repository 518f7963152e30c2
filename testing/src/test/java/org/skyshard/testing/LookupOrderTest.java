package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

/**
 * Lookups must not wait behind scans. Each test suspends scans while they occupy all of one resource, and resumes them only after
 * lookups of every class have been answered. A lookup that needs that resource therefore never ends, on a machine of any speed. With
 * one worker, no hedge can hide the wait.
 */
class LookupOrderTest {
    private static final String SCAN = "SELECT COUNT(*), SUM(psf_flux) FROM dr1.detection";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int SCAN_THREAD_COUNT = 2;
    private static final int SCAN_SLOT_COUNT = 4;
    private static final int CARRIER_COUNT = 3;

    /** Each has the parameters release, ID, ID list, right ascension and declination. */
    private static final List<String> LOOKUP_FORMATS = List.of(
            "SELECT * FROM %s.object WHERE object_id = %s",
            "SELECT object_id, ra FROM %s.object WHERE object_id IN (%3$s) ORDER BY object_id",
            "SELECT mjd, psf_flux FROM %s.detection WHERE object_id = %s ORDER BY detection_id",
            "SELECT object_id FROM %s.object WHERE DISTANCE(ra, dec, %4$s, %5$s) < 0.1 ORDER BY object_id",
            "SELECT o.object_id, COUNT(*) FROM %s.object AS o JOIN %1$s.detection AS d ON d.object_id = o.object_id"
                    + " WHERE DISTANCE(o.ra, o.dec, %4$s, %5$s) < 0.1 GROUP BY 1 ORDER BY 1",
            "SELECT band, COUNT(*) FROM %s.visit GROUP BY band ORDER BY band");

    private static ProcessCluster cluster;
    private static TapClient client;
    private static List<List<String>> sampledObjects;
    private static List<List<String>> expectedScanRows;
    private static List<List<List<String>>> expectedLookupRows;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        // No timeout of the product may free a resource before the test's own timeout.
        Map<String, String> settings = Map.of(
                "query.progress_timeout", "1h",
                "disk.timeout", "1h",
                "scan.mode", "direct",
                "scan.threads", Integer.toString(SCAN_THREAD_COUNT),
                "admission.scan_slots", Integer.toString(SCAN_SLOT_COUNT));
        cluster = ProcessCluster.startCluster(
                directory,
                1,
                1,
                1,
                settings,
                NodeDebugger.AGENT_OPTION,
                "-Djdk.virtualThreadScheduler.parallelism=" + CARRIER_COUNT,
                "-Djdk.virtualThreadScheduler.maxPoolSize=" + CARRIER_COUNT);
        client = new TapClient(cluster.getUrl(0));
        generateRelease("dr1");
        sampledObjects = client.fetchRows(
                "SELECT TOP 20 object_id, ra, dec FROM dr1.object WHERE detection_count > 0 ORDER BY photo_z, object_id");
        expectedScanRows = client.fetchRows(SCAN);
        expectedLookupRows = runLookups("dr1");
        assertThat(expectedLookupRows).noneMatch(List::isEmpty);
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void answersLookupsWhileScansOccupyAllScanThreadsAndSlots() throws Exception {
        List<String> jobIds;
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("worker-0"))) {
            debugger.addBreakpoint("worker.convoy.SliceRunner.executeSlice");
            jobIds = submitScans();
            suspendThreads(debugger, "executeSlice", SCAN_THREAD_COUNT);
            await().atMost(TIMEOUT).until(() -> readCounter("coordinator-0", "queued_scans") > 0);

            assertLookupsAreAnswered("dr1");

            assertThat(jobIds).noneMatch(jobId -> client.getJob(jobId).isFinal());
        }
        assertScansComplete(jobIds);
    }

    /** The breakpoint suspends every request that the disk's queue admits, before the queue learns of its end. */
    @Test
    void readsUncachedRowsWhileScansOccupyTheDiskQueue() throws Exception {
        Path dataDirectory = cluster.getNode("worker-0").getDataDirectory();
        assumeFalse(Files.getFileStore(dataDirectory).type().equals("tmpfs"), "tmpfs has no uncached files");
        generateRelease("uncached");
        // The worker has mapped some of the files, whose pages cannot be evicted.
        cluster.restartWorkers(Map.of());
        assertThat(client.fetchRows(SCAN)).isEqualTo(expectedScanRows);
        evictFiles(dataDirectory);
        List<String> jobIds;
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("worker-0"))) {
            debugger.addBreakpoint("common.io.RequestQueue.finishRequest");
            jobIds = submitScans();
            suspendThreads(debugger, "executeRead", 1);
            long readCount = readCounter("worker-0", "disk_lookup_operations");

            assertLookupsAreAnswered("uncached");

            assertThat(readCounter("worker-0", "disk_lookup_operations")).isGreaterThan(readCount);
            assertThat(jobIds).noneMatch(jobId -> client.getJob(jobId).isFinal());
        }
        assertScansComplete(jobIds);
    }

    /** A virtual thread keeps its carrier at a breakpoint, as it does while it computes. */
    @Test
    void answersLookupsWhileJobsOccupyAllCarriersOfTheCoordinator() throws Exception {
        List<CompletableFuture<String>> submissions;
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            debugger.addBreakpoint("tap.protocol.JobWriteRoutes.createJob");
            submissions = Stream.generate(() ->
                            CompletableFuture.supplyAsync(LookupOrderTest::submitScan, Thread::startVirtualThread))
                    .limit(CARRIER_COUNT)
                    .toList();
            suspendThreads(debugger, "createJob", CARRIER_COUNT);

            assertLookupsAreAnswered("dr1");

            assertThat(submissions).noneMatch(CompletableFuture::isDone);
        }
        assertScansComplete(submissions.stream().map(CompletableFuture::join).toList());
    }

    /** Equal options give equal rows. */
    private static void generateRelease(String name) {
        ReleaseClient releases = new ReleaseClient(client);
        releases.generateRelease(
                GenerateRequest.createDefault(name, 10_000, new LoadOptions(null, 300_000L, null)), _ -> {});
        releases.publishRelease(name);
    }

    private static void evictFiles(Path directory) throws IOException, InterruptedException {
        String command = "find . -name *.parquet -exec dd if={} iflag=nocache count=0 status=none ;";
        assertThat(new ProcessBuilder(command.split(" "))
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();
    }

    private static String submitScan() {
        return client.submitJob(new TapQuery(SCAN, "csv"));
    }

    private static List<String> submitScans() {
        return IntStream.range(0, 2 * SCAN_SLOT_COUNT)
                .mapToObj(_ -> submitScan())
                .toList();
    }

    private static void suspendThreads(NodeDebugger debugger, String caller, int threadCount) throws Exception {
        for (int index = 0; index < threadCount; index++) {
            debugger.waitForBreakpoint(caller);
            debugger.detachThread();
        }
    }

    private static List<List<List<String>>> runLookups(String release) {
        List<String> object = sampledObjects.getFirst();
        String ids =
                String.join(", ", sampledObjects.stream().map(List::getFirst).toList());
        try (TapClient lookupClient = new TapClient(cluster.getUrl(0))) {
            return LOOKUP_FORMATS.stream()
                    .map(format -> format.formatted(release, object.get(0), ids, object.get(1), object.get(2)))
                    .map(lookupClient::fetchRows)
                    .toList();
        }
    }

    private static void assertLookupsAreAnswered(String release) {
        assertThat(assertTimeoutPreemptively(TIMEOUT, () -> runLookups(release), "a lookup waits for a suspended scan"))
                .isEqualTo(expectedLookupRows);
    }

    private static void assertScansComplete(List<String> jobIds) {
        for (String jobId : jobIds) {
            client.waitForJob(jobId).checkCompleted();
            assertThat(client.openResult(jobId).readCsvRows()).isEqualTo(expectedScanRows);
        }
    }

    private static long readCounter(String nodeId, String name) throws IOException {
        return new ObjectMapper()
                .readTree(client.getText("/admin/counters"))
                .requiredAt("/" + nodeId + "/" + name)
                .asLong();
    }
}
