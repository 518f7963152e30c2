package org.skyshard.testing.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.testing.ProcessCluster;

class LargePageLoadTest {
    private static final String PARENT_TABLE =
            "{name: t, kind: partitioned, files: [t.parquet], id_column: id, ra_column: ra, dec_column: dec}";

    /** Every row is in one base cell, whose IDs and positions exceed the heap. */
    @Test
    void loadsNarrowParentsWithDefaultChunksOnASmallWorker(@TempDir Path directory) throws Exception {
        executeInDuckDb("""
                COPY (SELECT i AS id, (40 + i %% 1009 / 100)::FLOAT AS ra, (40 + i %% 1013 / 100)::FLOAT AS dec FROM range(16000000) AS t(i))
                TO '%s'""".formatted(directory.resolve("t.parquet")));
        Files.writeString(directory.resolve("c.csv"), "id,flux\n7,1.5\n");
        assertLoadedRows(
                directory,
                PARENT_TABLE + ", {name: c, kind: child, parent: t, files: [c.csv], parent_id_column: id}",
                "SELECT COUNT(*), SUM(flux) FROM dr1.t LEFT JOIN dr1.c USING (id)",
                List.of("16000000", "1.5"));
    }

    /** The IDs and positions of one chunk's parents exceed the heap. */
    @Test
    void loadsAChunkOfARequestedSizeOnASmallWorker(@TempDir Path directory) throws Exception {
        executeInDuckDb("""
                COPY (SELECT i AS id, (40 + i %% 1009 / 100)::FLOAT AS ra, (40 + i %% 1013 / 100)::FLOAT AS dec FROM range(6000000) AS t(i))
                TO '%s'""".formatted(directory.resolve("t.parquet")));
        Files.writeString(directory.resolve("c.csv"), "id,flux\n7,1.5\n");
        runLoad(
                directory,
                PARENT_TABLE + ", {name: c, kind: child, parent: t, files: [c.csv], parent_id_column: id}",
                (load, client) -> {
                    assertThat(load.exitStatus()).as(load.errorOutput()).isZero();
                    assertThat(client.fetchRows("SELECT COUNT(*), SUM(flux) FROM dr1.t LEFT JOIN dr1.c USING (id)"))
                            .containsExactly(List.of("6000000", "1.5"));
                },
                "--grid-order=0");
    }

    /** A worker with 300 MB of memory has a heap of 150 MB, of which a row group with VARCHAR IDs takes about half. */
    @Test
    void loadsAChunkWithVarcharIdsBelowTheMinimumUnitHeap(@TempDir Path directory) throws Exception {
        executeInDuckDb("""
                COPY (SELECT 'Gaia DR3 ' || i * 7919 AS id, 40 + hash(i) %% 100000 / 10000 AS ra, 32 + hash(i, 1) %% 100000 / 10000 AS dec, i AS v
                FROM range(3000000) AS t(i)) TO '%s'""".formatted(directory.resolve("t.parquet")));
        Files.writeString(directory.resolve("c.csv"), "id,flux\nGaia DR3 7919,1.5\n");
        runLoadWithHeap(
                150,
                directory,
                PARENT_TABLE + ", {name: c, kind: child, parent: t, files: [c.csv], parent_id_column: id}",
                (load, client) -> {
                    assertThat(load.exitStatus()).as(load.errorOutput()).isZero();
                    assertThat(client.fetchRows("SELECT COUNT(*), SUM(flux) FROM dr1.t LEFT JOIN dr1.c USING (id)"))
                            .containsExactly(List.of("3000000", "1.5"));
                },
                "--grid-order=0");
    }

    /** Version 2 has the delta and byte-stream-split encodings. */
    @ParameterizedTest
    @ValueSource(strings = {"v1", "v2"})
    void loadsAParquetFileWithVeryLargePages(String version, @TempDir Path directory) throws Exception {
        executeInDuckDb("""
                COPY (SELECT i AS id, (i %% 360)::DOUBLE AS ra, (i %% 89)::DOUBLE AS dec FROM range(20000000) AS t(i))
                TO '%s' (ROW_GROUP_SIZE 20000000, DICTIONARY_SIZE_LIMIT 0, PARQUET_VERSION %s)""".formatted(directory.resolve("t.parquet"), version));
        assertLoadedRows(
                directory,
                PARENT_TABLE,
                "SELECT COUNT(*), SUM(id) FROM dr1.t WHERE ra = MOD(id, 360) AND dec = MOD(id, 89)",
                List.of("20000000", "199999990000000"));
    }

    @Test
    void refusesADictionaryThatExceedsTheHeapByName(@TempDir Path directory) throws Exception {
        executeInDuckDb("""
                COPY (SELECT i AS id, 1.5::DOUBLE AS ra, 2.5::DOUBLE AS dec, (i %% 1500) || repeat('x', 100000) AS s FROM range(3000) AS t(i))
                TO '%s' (DICTIONARY_SIZE_LIMIT 3000, STRING_DICTIONARY_PAGE_SIZE_LIMIT 1000000000)""".formatted(directory.resolve("t.parquet")));
        runLoad(directory, PARENT_TABLE, (load, client) -> {
            assertThat(load.errorOutput())
                    .contains("t.parquet: column s has a dictionary of 143 MiB")
                    .doesNotContain("retry");
            new ReleaseClient(client)
                    .generateRelease(GenerateRequest.createDefault("dr2", 100, LoadOptions.DEFAULT), _ -> {});
        });
    }

    private static void executeInDuckDb(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static void assertLoadedRows(Path directory, String tables, String sql, List<String> expectedRow)
            throws Exception {
        runLoad(directory, tables, (load, client) -> {
            assertThat(load.exitStatus()).as(load.errorOutput()).isZero();
            assertThat(client.fetchRows(sql)).containsExactly(expectedRow);
        });
    }

    private static void runLoad(
            Path directory,
            String tables,
            BiConsumer<ProcessCluster.CommandResult, TapClient> checkResult,
            String... options)
            throws Exception {
        runLoadWithHeap(256, directory, tables, checkResult, options);
    }

    private static void runLoadWithHeap(
            int heapMegabytes,
            Path directory,
            String tables,
            BiConsumer<ProcessCluster.CommandResult, TapClient> checkResult,
            String... options)
            throws Exception {
        Path manifest = Files.writeString(directory.resolve("release.yaml"), "release: dr1\ntables: [" + tables + "]");
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory.resolve("cluster"),
                        1,
                        1,
                        1,
                        Map.of(),
                        "-Xmx" + heapMegabytes + "m",
                        "-XX:InitialHeapSize=64m",
                        "-XX:NewSize=32m");
                TapClient client = new TapClient(cluster.getUrl(0))) {
            ProcessCluster.CommandResult load = ProcessCluster.runCommand(ObjectArrays.concat(
                    new String[] {"release", "load", manifest.toString(), "--url", client.getBaseUrl()},
                    options,
                    String.class));
            checkResult.accept(load, client);
        }
    }
}
