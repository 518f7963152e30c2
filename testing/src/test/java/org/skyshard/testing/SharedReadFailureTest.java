package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.TapClient;

class SharedReadFailureTest {
    private static final int OBJECT_COUNT = 2000;
    private static final int DETECTION_COUNT = 600_000;
    private static final int SCAN_COUNT = 20;
    private static final String SCAN = "SELECT COUNT(*), MAX(flux) FROM %s.detection WHERE flux >= 0";

    @TempDir
    Path directory;

    /** FAIL42. The scans of both versions arrive in one burst, so they share their chunk reads and their retries. */
    @Test
    void failsOnlyTheScansThatNeedALostFile() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 2, Map.of());
                TapClient client = new TapClient(cluster.getUrl(0))) {
            deleteAppendedFile(cluster);
            // A first scan warms the workers up, which would otherwise spread the burst.
            assertThat(client.fetchRows(SCAN.formatted("dr1"))).hasSize(1);

            List<Future<List<List<String>>>> baseResults = new ArrayList<>();
            List<Future<List<List<String>>>> derivedResults = new ArrayList<>();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int index = 0; index < SCAN_COUNT; index++) {
                    baseResults.add(threads.submit(() -> client.fetchRows(SCAN.formatted("dr1"))));
                    derivedResults.add(threads.submit(() -> client.fetchRows(SCAN.formatted("dr1_v2"))));
                }
            }

            for (Future<List<List<String>>> result : baseResults) {
                assertThat(result.get()).containsExactly(List.of("" + DETECTION_COUNT, "" + (DETECTION_COUNT - 1)));
            }
            derivedResults.forEach(result ->
                    assertThatThrownBy(result::get).hasMessageContaining("no reachable replica of chunks [20]"));
        }
    }

    private void deleteAppendedFile(ProcessCluster cluster) throws IOException {
        writeTable(
                "object",
                "object_id,ra,dec",
                OBJECT_COUNT,
                row -> row + "," + row * 137.5 % 360 + "," + (row * 160.0 / OBJECT_COUNT - 80));
        writeTable("detection", "object_id,flux", DETECTION_COUNT, row -> row % OBJECT_COUNT + "," + row);
        writeTable("night", "object_id,flux", OBJECT_COUNT, row -> row + "," + row);
        loadRelease(cluster, """
                release: dr1
                tables:
                  - {name: object, kind: partitioned, files: [object.csv], id_column: object_id, ra_column: ra, dec_column: dec}
                  - {name: detection, kind: child, files: [detection.csv], parent: object, parent_id_column: object_id}
                """, "--replication=2", "--grid-order=1");
        Set<Path> baseFiles = findChunkFiles(cluster);
        loadRelease(cluster, """
                release: dr1_v2
                base: dr1
                tables:
                  - {name: detection, mode: append, files: [night.csv]}
                """);
        Set<Path> appendedFiles = findChunkFiles(cluster);
        appendedFiles.removeAll(baseFiles);
        assertThat(appendedFiles).hasSize(2);
        for (Path replica : appendedFiles) {
            Files.delete(replica);
        }
    }

    private void writeTable(String name, String header, int rowCount, IntFunction<String> formatRow)
            throws IOException {
        Files.write(
                directory.resolve(name + ".csv"),
                Stream.concat(Stream.of(header), IntStream.range(0, rowCount).mapToObj(formatRow))
                        .toList());
    }

    private void loadRelease(ProcessCluster cluster, String manifest, String... options) throws IOException {
        Path path = Files.writeString(directory.resolve("manifest.yaml"), manifest);
        ProcessCluster.runCommand(Stream.concat(
                                Stream.of("release", "load", path.toString(), "--url", cluster.getUrl(0), "--publish"),
                                Stream.of(options))
                        .toArray(String[]::new))
                .getSuccessfulOutput();
    }

    private static Set<Path> findChunkFiles(ProcessCluster cluster) throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.getDirectory())) {
            return paths.filter(path -> path.endsWith("detection/rows/20.parquet"))
                    .collect(Collectors.toCollection(HashSet::new));
        }
    }
}
