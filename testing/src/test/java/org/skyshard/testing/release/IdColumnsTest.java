package org.skyshard.testing.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.TapClient;
import org.skyshard.testing.ProcessCluster;

/** Generated IDs, and lookups by the ID of a child table's own rows. */
class IdColumnsTest {
    private static final int STAR_COUNT = 3000;
    private static final int EPOCH_COUNT = 40_000;
    private static final String MANIFEST = """
    release: source
    tables:
      - {name: star, kind: partitioned, files: ["star-*.csv"], id_column: id, ra_column: ra, dec_column: dec}
      - {name: numbered, kind: partitioned, files: ["star-*.csv"], generated_id_column: row_id, ra_column: ra, dec_column: dec}
      - {name: epoch, kind: child, files: [epoch.csv], parent: star, parent_id_column: star_id, id_column: epoch_id}
      - {name: note, kind: child, files: [epoch.csv], parent: star, parent_id_column: star_id, id_column: label}
    """;

    @Test
    void numbersRowsAndLocatesChildrenAlsoAfterAnExport(@TempDir Path directory) throws Exception {
        for (int part = 0; part < 3; part++) {
            writeRows(
                    directory.resolve("star-" + part + ".csv"),
                    "id,ra,dec",
                    IntStream.range(part * STAR_COUNT / 3, (part + 1) * STAR_COUNT / 3)
                            .mapToObj(row -> row + "," + row * 37 % 360 + "," + (row * 11 % 179 - 89)));
        }
        // Each label occurs twice, and every tenth is NULL.
        writeRows(
                directory.resolve("epoch.csv"),
                "star_id,epoch_id,label",
                IntStream.range(0, EPOCH_COUNT)
                        .mapToObj(row -> Objects.toString(findParentId(row), "") + "," + row + ","
                                + (row % 10 == 0 ? "" : "L" + row % (EPOCH_COUNT / 2))));
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 2, Map.of());
                TapClient client = new TapClient(cluster.getUrl(0))) {
            loadAndVerify(client, Files.writeString(directory.resolve("release.yaml"), MANIFEST));
            Path exported = directory.resolve("export/release.yaml");
            ReleaseCommandTest.runRelease(
                    client, "export", "source", exported.getParent().toString());
            loadAndVerify(
                    client,
                    Files.writeString(
                            exported, Files.readString(exported).replace("release: source", "release: reloaded")));
        }
    }

    private static void loadAndVerify(TapClient client, Path manifest) throws IOException {
        ReleaseCommandTest.runRelease(client, "load", manifest.toString(), "--grid-order", "1", "--publish");
        assertThat(client.fetchRows("SELECT COUNT(*) FROM numbered WHERE row_id - 1 = id"))
                .containsExactly(List.of("" + STAR_COUNT));
        assertThat(client.fetchRows("SELECT id FROM numbered WHERE row_id = 2500"))
                .containsExactly(List.of("2499"));

        // An attached row, one with an unknown parent, and one with a NULL parent.
        for (int row : new int[] {31_234, 3051, 100}) {
            assertThat(client.fetchRows("SELECT star_id FROM epoch WHERE epoch_id = " + row))
                    .containsExactly(Collections.singletonList(findParentId(row)));
        }
        String listQuery =
                "SELECT e.epoch_id, s.id FROM epoch e LEFT JOIN star s ON s.id = e.star_id WHERE e.epoch_id IN (7, 100, 3051, -1) OR e.epoch_id = 3109 ORDER BY 1";
        assertThat(client.fetchRows(listQuery)).hasToString("[[7, 7], [100, null], [3051, null], [3109, 9]]");
        assertThat(client.fetchRows("EXPLAIN " + listQuery).toString()).contains("5 own ID(s)", "interactive");
        assertThat(client.fetchRows("SELECT epoch_id FROM note WHERE label = 'L77' ORDER BY 1"))
                .hasToString("[[77], [20077]]");
        assertThat(client.fetchRows("SELECT COUNT(*) FROM epoch WHERE epoch_id = 7 OR star_id = 8"))
                .hasToString("[[14]]");
        assertThat(client.fetchRows("SELECT epoch_id FROM epoch WHERE epoch_id = 3107 AND star_id IN (7, 8)"))
                .hasToString("[[3107]]");
        assertThat(client.fetchRows("SELECT epoch_id FROM epoch WHERE epoch_id IN (7.0, 8.5)"))
                .hasToString("[[7]]");
        assertThat(
                        client.fetchRows(
                                "SELECT COUNT(*), COUNT(e.epoch_id) FROM star s LEFT JOIN epoch e ON s.id = e.star_id AND e.epoch_id = 7"))
                .hasToString("[[3000, 1]]");
    }

    private static String findParentId(int row) {
        return row % 50 == 0 ? null : Integer.toString(row % (STAR_COUNT + 100));
    }

    private static void writeRows(Path file, String header, Stream<String> rows) throws IOException {
        Files.write(file, Stream.concat(Stream.of(header), rows).toList());
    }
}
