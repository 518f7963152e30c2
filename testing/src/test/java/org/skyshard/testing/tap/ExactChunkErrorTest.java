package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.ReleaseContents;
import org.skyshard.testing.ProcessCluster;

/** With two of four workers down at replication factor 2, every client must name exactly the chunks that only they hold. */
class ExactChunkErrorTest {
    private static final String SCAN = "SELECT SUM(ra) FROM object";
    private static final Pattern CHUNK_LIST = Pattern.compile("no reachable replica of chunks \\[([\\d, ]+)]");

    @TempDir
    Path directory;

    private static List<Integer> parseChunkIds(String message) {
        Matcher matcher = CHUNK_LIST.matcher(message);
        assertThat(matcher.find()).as(message).isTrue();
        return Arrays.stream(matcher.group(1).split(", ")).map(Integer::valueOf).toList();
    }

    private static String formatCone(ReleaseContents.Chunk chunk) {
        return "SELECT object_id FROM object WHERE DISTANCE(POINT(ra, dec), POINT(%s, %s)) < 5 ORDER BY object_id"
                .formatted(chunk.ra(), chunk.dec());
    }

    @Test
    void namesExactlyTheUnavailableChunksAndAnswersOtherQueries() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory.resolve("cluster"), 1, 1, 4, Map.of("query.unavailable_grace", "2s"));
                TapClient client = new TapClient(cluster.getUrl(0))) {
            ReleaseClient releases = new ReleaseClient(client);
            releases.generateRelease(
                    new GenerateRequest("dr1", 20_000, 1L, 1.0, 100, null, null, null, new LoadOptions(2, null, 1)),
                    _ -> {});
            releases.publishRelease("dr1");
            List<ReleaseContents.Chunk> chunks = releases.listChunks("dr1");
            List<String> downIds = chunks.getFirst().replicas();
            Map<Boolean, List<ReleaseContents.Chunk>> chunksByLoss =
                    chunks.stream().collect(Collectors.partitioningBy(chunk -> downIds.containsAll(chunk.replicas())));
            List<Integer> lostIds = chunksByLoss.get(true).stream()
                    .map(ReleaseContents.Chunk::id)
                    .toList();
            Map<String, List<List<String>>> expectedRows = chunksByLoss.get(false).stream()
                    .map(ExactChunkErrorTest::formatCone)
                    .collect(Collectors.toMap(sql -> sql, client::fetchRows));
            assertThat(expectedRows.values()).anyMatch(rows -> !rows.isEmpty());

            cluster.killNodes(downIds.toArray(String[]::new));

            expectedRows.forEach(
                    (sql, rows) -> assertThat(client.fetchRows(sql)).isEqualTo(rows));
            assertThatThrownBy(() -> client.fetchRows(SCAN))
                    .satisfies(failure ->
                            assertThat(parseChunkIds(failure.getMessage())).isEqualTo(lostIds));
            assertThatThrownBy(() -> client.fetchRows(formatCone(chunks.getFirst())))
                    .satisfies(failure ->
                            assertThat(parseChunkIds(failure.getMessage())).containsExactly(0));
            String url = cluster.getUrl(0) + "/tap";
            Programs programs = new Programs(directory, Map.of("URL", url));
            List<Programs.Outcome> outcomes = new ArrayList<>();
            for (boolean synchronous : List.of(true, false)) {
                outcomes.add(programs.runPython(Files.writeString(
                        directory.resolve("query.py"),
                        "import os, pyvo; pyvo.dal.TAPService(os.environ['URL']).%s('%s')"
                                .formatted(synchronous ? "run_sync" : "run_async", SCAN))));
                outcomes.add(programs.runStilts("tapquery", "tapurl=" + url, "adql=" + SCAN, "sync=" + synchronous));
            }
            assertThat(outcomes).allSatisfy(outcome -> {
                assertThat(outcome.exitStatus()).isNotZero();
                assertThat(parseChunkIds(outcome.output())).isEqualTo(lostIds);
            });
        }
    }
}
