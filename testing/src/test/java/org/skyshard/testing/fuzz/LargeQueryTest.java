package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cli.cluster.ClusterLayout;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.node.Ports;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.testing.ProcessCluster;

/**
 * Queries whose state is far larger than the 1 GB heap of every node, checked with DuckDB on the chunk files. It needs
 * minutes and 6 kB of temporary disk for each object; 2,050,000 objects give 100 million detections.
 */
@EnabledIfSystemProperty(named = "large.objects", matches = "\\d+")
class LargeQueryTest {
    private static final long HEAP_BYTES = 1L << 30;

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static TapClient client;
    private static Connection reference;

    @BeforeAll
    static void generateRelease() throws IOException, SQLException {
        cluster = new ProcessCluster(
                directory,
                new ClusterLayout(
                        ClusterLayout.FORMAT_VERSION,
                        MemberAddress.allocateLocalAddresses(1),
                        1,
                        4,
                        Ports.findFreeRange(1),
                        3,
                        HEAP_BYTES,
                        HEAP_BYTES,
                        Map.of(),
                        List.of("-Xmx1g")));
        var _ = ProcessCluster.runCommand(
                        "release",
                        "generate",
                        "large",
                        "--url",
                        cluster.getUrl(0),
                        "--objects",
                        System.getProperty("large.objects"),
                        "--replication",
                        "1",
                        "--publish")
                .getSuccessfulOutput();
        client = new TapClient(cluster.getUrl(0));
        reference = DriverManager.getConnection("jdbc:duckdb:");
        try (Statement statement = reference.createStatement()) {
            statement.execute("SET threads = 4; SET memory_limit = '12GB'; SET temp_directory = '"
                    + directory.resolve("duckdb") + "'");
            statement.execute("CREATE VIEW detection AS SELECT * REPLACE (psf_flux::DOUBLE AS psf_flux) FROM '"
                    + directory.resolve("data/*/files/releases/*/detection/**/*.parquet") + "'");
        }
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        reference.close();
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*), SUM(n * d), MAX(f) FROM (SELECT ra, dec, COUNT(*) AS n, MAX(detector) AS d, AVG(psf_flux) AS f FROM detection GROUP BY ra, dec) AS s",
                "SELECT MEDIAN(psf_flux), MEDIAN(ra), PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY dec) FROM detection",
                "SELECT SUM(m) FROM (SELECT MEDIAN(psf_flux) AS m FROM detection GROUP BY band) AS s",
                "SELECT COUNT(DISTINCT detection_id), COUNT(DISTINCT ra) FROM detection",
                "SELECT COUNT(*) FROM detection AS a JOIN detection AS b ON a.detection_id = b.detection_id + 1",
                "SELECT MAX(r), AVG(r) FROM (SELECT RANK() OVER (ORDER BY psf_flux) AS r FROM detection) AS s"
            })
    void matchesReference(String sql) throws SQLException {
        long startNanos = System.nanoTime();
        List<String> actual = client.fetchRows(sql).getFirst();
        System.out.printf("%.1f s: %s = %s%n", (System.nanoTime() - startNanos) / 1e9, sql, actual);
        double[] expected = fetchReferenceRow(sql);
        assertThat(actual).hasSize(expected.length);
        for (int column = 0; column < expected.length; column++) {
            assertThat(Double.parseDouble(actual.get(column))).isCloseTo(expected[column], withinPercentage(1e-11));
        }
    }

    @Test
    void sortsEveryRow() throws SQLException {
        long startNanos = System.nanoTime();
        OrderChecker checker = new OrderChecker();
        client.executeQuery(new TapQuery(
                        "SELECT psf_flux, detection_id FROM detection ORDER BY psf_flux DESC, detection_id", "csv"))
                .forEachCsvRow(checker::checkRow);
        System.out.printf(
                "%.1f s: sorted and read %d rows%n", (System.nanoTime() - startNanos) / 1e9, checker.rowCount);
        assertThat(new double[] {(double) checker.rowCount, (double) checker.checksum})
                .isEqualTo(fetchReferenceRow("SELECT COUNT(*), SUM(detection_id % 1000003) FROM detection"));
    }

    private static double[] fetchReferenceRow(String sql) throws SQLException {
        try (Statement statement = reference.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            assertThat(result.next()).isTrue();
            double[] values = new double[result.getMetaData().getColumnCount()];
            for (int column = 0; column < values.length; column++) {
                values[column] = result.getDouble(column + 1);
            }
            return values;
        }
    }

    private static final class OrderChecker {
        long rowCount;
        long checksum;
        private float previousFlux = Float.POSITIVE_INFINITY;
        private long previousId;

        void checkRow(List<String> row) {
            float flux = row.get(0) == null ? Float.NEGATIVE_INFINITY : Float.parseFloat(row.get(0));
            long id = Long.parseLong(row.get(1));
            if (flux > previousFlux || flux == previousFlux && id <= previousId) {
                throw new AssertionError("row " + rowCount + " is out of order: " + row);
            }
            previousFlux = flux;
            previousId = id;
            checksum += id % 1_000_003;
            rowCount++;
        }
    }
}
