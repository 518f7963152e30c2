package org.skyshard.testing.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.testing.ProcessCluster;

class VersionScanTest {
    private static final List<String> QUERIES = List.of(
            "SELECT COUNT(*), SUM(d.flux * v.flux) FROM $.detection AS d JOIN $.visit AS v ON d.visit_id = v.id WHERE v.flux > 0.3",
            "SELECT o.visit_id, COUNT(d.id), SUM(d.flux - o.flux) FROM $.object AS o FULL JOIN $.detection AS d ON o.id = d.id GROUP BY 1 ORDER BY 1",
            "SELECT COUNT(*), SUM(b.flux) FROM $.object AS a JOIN $.object AS b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.5");

    @TempDir
    Path directory;

    private final Random random = new Random(1);

    @Test
    void sharesChunkReadsAmongVersionsWithOtherRowsChunksAndTypes() throws Exception {
        List<String> manifests = List.of(
                """
        overlap_arcsec: 1800
        tables:
          - {name: object, kind: partitioned, id_column: id, ra_column: ra, dec_column: dec, files: %s}
          - {name: detection, kind: child, parent: object, parent_id_column: id, files: %s}
          - {name: visit, kind: replicated, files: %s}
        """.formatted(
                                writeRows(IntStream.range(0, 5000), 360),
                                writeRows(random.ints(30_000, 0, 5100), 360),
                                writeRows(IntStream.range(0, 50), 360)),
                "tables: {name: visit, mode: replace, files: %s}".formatted(writeRows(IntStream.range(0, 50), 360)),
                "tables: {name: detection, mode: append, files: %s}"
                        .formatted(writeRows(random.ints(2000, 0, 5100), 360)),
                "tables: {name: object, mode: append, files: %s}"
                        .formatted(writeRows(IntStream.range(6000, 26_000), 30)),
                "tables: {name: detection, mode: replace, columns: {name: flux, type: REAL}, files: %s}"
                        .formatted(writeRows(random.ints(20_000, 0, 9000), 360)));
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory.resolve("cluster"), 1, 1, 2, Map.of("scan.reads_per_second", "100"));
                TapClient client = new TapClient(cluster.getUrl(0))) {
            ReleaseClient releases = new ReleaseClient(client);
            Map<String, List<List<String>>> expectedRows = new LinkedHashMap<>();
            for (int version = 0; version < manifests.size(); version++) {
                String name = "v" + version;
                Path manifest = Files.writeString(
                        directory.resolve("release.yaml"),
                        "release: " + name + (version == 0 ? "" : "\nbase: v" + (version - 1)) + "\n"
                                + manifests.get(version));
                releases.loadRelease(new LoadRequest(manifest.toString(), new LoadOptions(2, 120_000L, null)), _ -> {});
                releases.publishRelease(name);
                QUERIES.forEach(query -> expectedRows.computeIfAbsent(query.replace("$", name), client::fetchRows));
            }
            assertThat(releases.getSummary("v3").chunkCount())
                    .isGreaterThan(releases.getSummary("v2").chunkCount());
            long initialReadCount = sumCounter(client, "chunk_reads");
            long initialExecutionCount = sumCounter(client, "chunk_executions");

            assertThat(Concurrency.mapInParallel(expectedRows.keySet(), client::fetchRows))
                    .containsExactlyElementsOf(expectedRows.values());

            // The scans of one version alone make at least two chunk reads for three executions.
            assertThat(sumCounter(client, "chunk_reads") - initialReadCount)
                    .isLessThan((sumCounter(client, "chunk_executions") - initialExecutionCount) * 6 / 10);
        }
    }

    private static long sumCounter(TapClient client, String name) throws IOException {
        return new ObjectMapper()
                .readTree(client.getText("/admin/counters")).findValues(name).stream()
                        .mapToLong(JsonNode::asLong)
                        .sum();
    }

    private Path writeRows(IntStream ids, double maximumRa) throws IOException {
        return Files.writeString(
                        Files.createTempFile(directory, "rows", ".csv"),
                        ids.mapToObj(id -> String.format(
                                        Locale.ROOT,
                                        "%d,%.5f,%.5f,%d,%.5f%n",
                                        id,
                                        maximumRa * random.nextDouble(),
                                        120 * random.nextDouble() - 60,
                                        random.nextInt(50),
                                        random.nextDouble()))
                                .collect(Collectors.joining("", "id,ra,dec,visit_id,flux\n", "")))
                .getFileName();
    }
}
