package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.HashMultiset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;

/** Scans of 1,000 columns, on workers that have no page cache and buffers smaller than a chunk. */
class WideScanTest {
    private static ProcessCluster cluster;
    private static TapClient client;
    /** False for every row, and reads nearly all columns. */
    private static String wideCondition;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = ProcessCluster.startCluster(
                directory,
                1,
                1,
                2,
                Map.of("scan.page_cache", "0", "scan.read_ahead", "12m", "query.duplicated_percent", "0"),
                // The vector kernels that decode wide tables need the optimizing compiler.
                "-XX:TieredStopAtLevel=4");
        client = new TapClient(cluster.getUrl(0));
        ProcessCluster.runCommand(
                        "release",
                        "generate",
                        "dr1",
                        "--url=" + cluster.getUrl(0),
                        "--wide",
                        "--objects=40000",
                        "--detections=3",
                        "--orphans",
                        "--replication=2",
                        "--chunk-size=20MB",
                        "--publish")
                .getSuccessfulOutput();
        wideCondition = client
                .fetchRows("SELECT column_name FROM TAP_SCHEMA.columns WHERE table_name = 'dr1.object'"
                        + " AND datatype = 'float'")
                .stream()
                .map(List::getFirst)
                .collect(Collectors.joining(", ", "COALESCE(", ", 0) > 1e38"));
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    /** With the wide condition a stage has no prefilter, and so gives the expected rows. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT * FROM object WHERE MOD(object_id, 997) = 5 OR %s; 0.02
            SELECT TOP 7 * FROM object WHERE NOT (%s) ORDER BY pm_ra * pm_dec DESC, object_id; 0.03
            SELECT * FROM object WHERE (MOD(object_id, 997) = 5 OR ra < 45 AND MOD(object_id, 3) = 0) OR %s; 0.5
            SELECT o.*, d.mjd FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE MOD(o.object_id, 9973) = 5 OR %s; 0.5
            SELECT o.*, d.mjd FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE MOD(d.detection_id, 19997) = 5 OR %s; 0.5
            SELECT o.*, d.mjd FROM detection AS d LEFT JOIN object AS o ON d.object_id = o.object_id AND MOD(o.object_id, 9973) = 5 WHERE MOD(d.detection_id, 499) = 5 OR %s; 1.1
            """)
    void readsOtherColumnsOnlyForSelectedRows(String sql, double maximumByteShare) throws IOException {
        long startBytes = readScanBytes();
        List<List<String>> expectedRows = client.fetchRows(sql.formatted(wideCondition));
        long fullBytes = readScanBytes() - startBytes;
        List<List<String>> rows = client.fetchRows(sql.formatted("1 = 0"));
        assertThat(rows.size()).isPositive().isEqualTo(expectedRows.size());
        assertThat(HashMultiset.create(rows).equals(HashMultiset.create(expectedRows)))
                .isTrue();
        assertThat((double) (readScanBytes() - startBytes - fullBytes))
                .isPositive()
                .isLessThan(maximumByteShare * fullBytes);
    }

    @Test
    void reportsAnErrorInTheFilter() {
        assertThatThrownBy(() -> client.fetchRows("SELECT * FROM object WHERE CAST(ra * 1e30 AS INTEGER) = 1"))
                .hasMessageContaining("cannot CAST");
    }

    private static long readScanBytes() throws IOException {
        return new ObjectMapper()
                .readTree(client.getText("/admin/counters")).findValues("scan_bytes_read").stream()
                        .mapToLong(JsonNode::asLong)
                        .sum();
    }

    /** Each holds batches of 1,000 columns, which together exceed the workers' heaps. */
    @Test
    void completesManyWideScansAtOnce() {
        List<String> jobIds = IntStream.range(0, 72)
                .mapToObj(index -> client.submitJob(
                        new TapQuery("SELECT TOP 1500 * FROM object WHERE ra > " + index + " ORDER BY dec", "parquet")))
                .toList();
        for (String jobId : jobIds) {
            assertThat(client.waitForJob(jobId).checkCompleted().rowCount()).isEqualTo(1500);
        }
        for (String workerId : cluster.listNodeIds(NodeRole.WORKER)) {
            assertThat(cluster.getNode(workerId).getLogFile()).content().doesNotContain("Java heap space");
        }
    }
}
