package org.skyshard.testing.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.TapClient;
import org.skyshard.testing.ProcessCluster;

class LargePageLoadTest {
    @Test
    void loadsAParquetFileWithVeryLargePages(@TempDir Path directory) throws Exception {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    COPY (SELECT i AS id, (i %% 360)::DOUBLE AS ra, (i %% 89)::DOUBLE AS dec FROM range(20000000) AS t(i))
                    TO '%s' (ROW_GROUP_SIZE 20000000, DICTIONARY_SIZE_LIMIT 0)""".formatted(directory.resolve("t.parquet")));
        }
        Path manifest = Files.writeString(directory.resolve("release.yaml"), """
                release: dr1
                tables: [{name: t, kind: partitioned, files: [t.parquet], id_column: id, ra_column: ra, dec_column: dec}]
                """);
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory.resolve("cluster"),
                        1,
                        1,
                        1,
                        Map.of(),
                        "-Xmx256m",
                        "-XX:InitialHeapSize=64m",
                        "-XX:NewSize=32m");
                TapClient client = new TapClient(cluster.getUrl(0))) {
            // The memory for writing a chunk grows with its rows, and a default chunk of these narrow rows needs over
            // half of this heap.
            ProcessCluster.CommandResult load = ProcessCluster.runCommand(
                    "release", "load", manifest.toString(), "--url", client.getBaseUrl(), "--chunk-size=8MB");
            assertThat(load.exitStatus()).as(load.errorOutput()).isZero();
            assertThat(client.fetchRows(
                            "SELECT COUNT(*), SUM(id) FROM dr1.t WHERE ra = MOD(id, 360) AND dec = MOD(id, 89)"))
                    .containsExactly(List.of("20000000", "199999990000000"));
        }
    }
}
