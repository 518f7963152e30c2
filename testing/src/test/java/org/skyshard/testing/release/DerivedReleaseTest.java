package org.skyshard.testing.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cli.release.ReleaseExporter;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.testing.ProcessCluster;

/** Compares derived releases with one load of the same files, through the commands and queries of users. */
class DerivedReleaseTest {
    private static final LoadOptions OPTIONS = new LoadOptions(2, 20_000L, null);
    private static final Map<String, String> DEFINITIONS = ImmutableMap.of(
            "object", "kind: partitioned, id_column: id, ra_column: ra, dec_column: dec, indexes: [label]",
            "detection",
                    "kind: child, parent: object, parent_id_column: id, id_column: serial, ra_column: ra, dec_column: dec, order_by: [label]",
            "flag", "kind: child, parent: object, parent_id_column: id",
            "star", "kind: partitioned, generated_id_column: star_id, ra_column: ra, dec_column: dec",
            "visit", "kind: replicated, indexes: [serial], columns: [{name: ra, unit: deg, type: REAL}]");

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static TapClient client;
    private static ReleaseClient releases;
    private final Random random = new Random(Long.getLong("skyshard.seed", 1));

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 3, Map.of("release.lease", "3s"));
        client = new TapClient(cluster.getUrl(0));
        releases = new ReleaseClient(client);
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"release", "catalog"})
    void answersAsOneLoadAfterEachChangeAndTheDropOfItsBase(String key) throws IOException {
        Map<String, String> files = new TreeMap<>();
        for (String table : List.of("object", "detection", "visit")) {
            files.put(table, writeRows(table));
        }
        loadFiles(key, key + "_0", files);
        List<String> changes = key.equals("release")
                ? List.of(
                        "visit",
                        "star",
                        "flag",
                        "object",
                        "-detection visit",
                        "-object -flag",
                        "object detection -visit")
                : List.of("star visit", "detection", "object -star");
        for (int step = 1; step <= changes.size(); step++) {
            List<String> tables = new ArrayList<>();
            for (String change : Splitter.on(' ').split(changes.get(step - 1))) {
                if (change.startsWith("-")) {
                    files.remove(change.substring(1));
                    tables.add("{name: " + change.substring(1) + ", mode: drop}");
                } else {
                    boolean isNew = files.put(change, writeRows(change)) == null;
                    tables.add(
                            formatTable(change, isNew ? DEFINITIONS.get(change) : "mode: replace", files.get(change)));
                }
            }
            String name = key + "_" + step;
            loadManifest(key + ": " + name + "\nbase: " + key + "_" + (step - 1) + "\ntables: " + tables);
            assertThat(releases.dropRelease(key + "_" + (step - 1))).isTrue();
            assertEqualsOneLoad(name, files);
        }
    }

    @Test
    void sharesFilesWhileAWorkerIsDownAndRetiresOldVersions() throws IOException {
        Map<String, String> files = new TreeMap<>(Map.of("object", writeRows("object"), "visit", writeRows("visit")));
        loadFiles("release", "night_0", files);
        files.put("star", writeRows("star"));
        cluster.stopNodes("worker-1");
        try {
            loadManifest("release: night_1\nbase: night_0\ntables: "
                    + formatTable("star", DEFINITIONS.get("star"), files.get("star")));
        } finally {
            cluster.restartNodes();
        }
        loadManifest("catalog: photoz\ntables: "
                + formatTable("z", "kind: child, parent: night_1.object, parent_id_column: id", files.get("object")));
        String manifest = "";
        for (int night = 2; night <= 3; night++) {
            files.put("visit", writeRows("visit"));
            manifest = "release: night_" + night + "\nbase: night_" + (night - 1) + "\ntables: "
                    + formatTable("VISIT", "mode: replace", files.get("visit"));
            loadManifest(manifest);
        }

        assertThat(runCommand("drop", "--keep", "1"))
                .contains("Dropped night_0.", "Kept night_1, which is the parent", "Dropped night_2.");
        assertThatThrownBy(() -> releases.dropOldVersion(releases.listReleases().stream()
                        .filter(ReleaseStatus::current)
                        .findAny()
                        .orElseThrow()))
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CONFLICT))
                .hasMessageContaining("night_3 is current");

        loadManifest(manifest);
        assertThat(releases.listReleases())
                .filteredOn(ReleaseStatus::current)
                .singleElement()
                .satisfies(release -> assertThat(release.ownBytes()).isBetween(1L, release.totalBytes() / 2));
        assertThat(runCommand("list")).containsPattern("night_3 +published +yes .* night_2 +[0-9.]+ kB");
        assertThat(client.fetchRows("SELECT COUNT(*) FROM photoz.z JOIN night_1.object USING (id)"))
                .isEqualTo(client.fetchRows("SELECT COUNT(*) FROM object"));
        assertEqualsOneLoad("night_3", files);
        Path exported =
                new ReleaseExporter(releases, "night_3", directory.resolve("export")).exportRelease((_, _) -> {});
        releases.dropRelease("night_3");
        releases.loadRelease(new LoadRequest(exported.toString(), OPTIONS), _ -> {});
        releases.publishRelease("night_3");
        assertEqualsOneLoad("night_3", files);
        assertThatThrownBy(() -> loadManifest("catalog: photoz_2\nbase: photoz\ntables: {name: z, mode: drop}"))
                .hasMessageContaining("catalog photoz has value-added tables");
    }

    @Test
    void appendsWithoutARetryWhileOneWorkerLacksTheFilesOfTheBase() throws IOException {
        loadFiles("release", "complete", Map.of("object", writeRows("object"), "star", writeRows("star")));
        String lineage = releases.listReleases().stream()
                .filter(ReleaseStatus::current)
                .findFirst()
                .orElseThrow()
                .lineage();
        MoreFiles.deleteRecursively(cluster.getDirectory().resolve("data/worker-0/files/" + lineage + "/star"));
        String stars = writeRows("star");
        Path manifest = Files.writeString(
                directory.resolve("release.yaml"),
                "release: extended\nbase: complete\ntables: " + formatTable("star", "mode: append", stars));

        releases.loadRelease(new LoadRequest(manifest.toString(), OPTIONS), _ -> {});
        releases.publishRelease("extended");

        assertThat(Files.readString(cluster.getDirectory().resolve("logs/coordinator-0.log")))
                .doesNotContain("retrying the load of release extended");
        loadFiles("catalog", "new_stars", Map.of("star", stars));
        assertThat(client.fetchRows("SELECT serial, ra FROM extended.star ORDER BY 1, 2"))
                .isEqualTo(
                        client.fetchRows(
                                "SELECT serial, ra FROM complete.star UNION ALL SELECT serial, ra FROM new_stars.star ORDER BY 1, 2"));
        List.of("complete", "extended", "new_stars").forEach(releases::dropRelease);
    }

    @Test
    void appendsWhileEachReplicaOfAUnitLacksAnotherFile() throws IOException {
        List<String> tables = List.of("object", "detection", "flag");
        loadFiles(
                "release",
                "damaged",
                Map.of("object", writeRows("object"), "detection", writeRows("detection"), "flag", writeRows("flag")));
        String lineage = releases.listReleases().stream()
                .filter(ReleaseStatus::current)
                .findFirst()
                .orElseThrow()
                .lineage();
        String query = "SELECT COUNT(*) FROM %s.detection";
        long baseRowCount = Long.parseLong(
                client.fetchRows(query.formatted("damaged")).getFirst().getFirst());
        for (int index = 0; index < tables.size(); index++) {
            MoreFiles.deleteRecursively(cluster.getDirectory()
                    .resolve("data/worker-" + index + "/files/" + lineage + "/" + tables.get(index)));
        }
        String flags = writeRows("flag");

        loadManifest("release: repaired\nbase: damaged\ntables: [" + formatTable("flag", "mode: append", flags) + "]");

        assertThat(client.fetchRows(query.formatted("repaired"))).containsExactly(List.of(Long.toString(baseRowCount)));
        List.of("damaged", "repaired").forEach(releases::dropRelease);
    }

    @Test
    void findsAValueAddedRowWhoseIdOnlyADroppedChildTableHad() throws IOException {
        String detections = writeRows("detection");
        loadFiles("release", "with_child", Map.of("object", writeRows("object"), "detection", detections));
        loadManifest("release: without_child\nbase: with_child\ntables: {name: detection, mode: drop}");
        loadManifest("catalog: added\ntables: "
                + formatTable(
                        "detection", "kind: child, parent: without_child.object, parent_id_column: id", detections));

        String query = "SELECT serial FROM %s.detection WHERE id IN (601, 602, 603, 604, 605) ORDER BY 1";
        assertThat(client.fetchRows(query.formatted("added")))
                .hasSizeGreaterThan(2)
                .isEqualTo(client.fetchRows(query.formatted("with_child")));
    }

    @Test
    void keepsTheVersionsOfABackupThroughLaterLoadsAndDrops() throws IOException {
        Map<String, String> files = new TreeMap<>(Map.of("object", writeRows("object"), "flag", writeRows("flag")));
        loadFiles("release", "saved_0", files);
        files.put("flag", writeRows("flag"));
        loadManifest(
                "release: saved_1\nbase: saved_0\ntables: " + formatTable("flag", "mode: replace", files.get("flag")));
        String backup = directory.resolve("metadata.zip").toString();
        ProcessCluster.runCommand("metadata", "backup", backup, "--dir=" + cluster.getDirectory())
                .getSuccessfulOutput();
        String laterManifest = "release: saved_2\nbase: saved_1\ntables: {name: flag, mode: drop}";
        loadManifest(laterManifest);
        releases.dropRelease("saved_0");

        cluster.killAllNodes();
        cluster.wipeNode("metadata-0");
        ProcessCluster.runCommand(
                        "metadata",
                        "restore",
                        "--member-dir=" + cluster.getNode("metadata-0").getDataDirectory(),
                        backup)
                .getSuccessfulOutput();
        cluster.restartNodes();
        releases.dropRelease("saved_0");

        assertEqualsOneLoad("saved_1", files);
        loadManifest(laterManifest);
        releases.dropRelease("saved_1");
        files.remove("flag");
        assertEqualsOneLoad("saved_2", files);
    }

    @Test
    void namesTheCauseOfAnInvalidManifestAndChangesNothing() throws IOException {
        loadFiles("release", "valid", Map.of("object", writeRows("object"), "flag", writeRows("flag")));
        Files.writeString(directory.resolve("text.csv"), "id,ra,dec,label\nx,1,2,a\n");
        Files.writeString(directory.resolve("twice.csv"), "id,ra,dec,label\n1,1,2,a\n1,2,3,b\n");
        List<ReleaseStatus> expected = releases.listReleases();
        ImmutableMap.<String, String>builder()
                .put("base: absent\ntables: {name: flag, mode: drop}", "the base 'absent' is not a staged or published")
                .put("base: invalid\ntables: {name: flag, mode: drop}", "cannot be its own base")
                .put("tables: {name: flag, mode: drop}", "mode needs the key 'base'")
                .put("base: valid\ntables: {name: other, mode: drop}", "has no table 'other'")
                .put("base: valid\ntables: {name: other, mode: replace, files: text.csv}", "has no table 'other'")
                .put("base: valid\ntables: {name: flag, files: text.csv}", "needs the key 'mode'")
                .put(
                        "base: valid\ntables: {name: Flag, kind: replicated, files: text.csv}",
                        "already has the table 'flag'")
                .put("base: valid\ntables: {name: object, mode: drop}", "table 'flag' needs its parent 'object'")
                .put("base: valid\ntables: [{name: object, mode: drop}, {name: flag, mode: drop}]", "drops every table")
                .put(
                        "base: valid\noverlap_arcsec: 5\ntables: {name: flag, mode: drop}",
                        "overlap_arcsec must be omitted")
                .put("base: valid\ntables: {name: object, mode: replace, files: text.csv}", "must be an integer")
                .put("base: valid\ntables: {name: object, mode: replace, files: twice.csv}", "duplicate ID 1")
                .buildOrThrow()
                .forEach((manifest, message) -> assertThatThrownBy(() -> loadManifest("release: invalid\n" + manifest))
                        .hasMessageContaining(message));
        assertThat(releases.listReleases()).isEqualTo(expected);
        assertThat(releases.verifyRelease("valid")).isEmpty();
    }

    /** Returns the name of a new file. A child's parent IDs include NULL, unknown ones above 600, and the sentinel 0. */
    private String writeRows(String table) throws IOException {
        boolean isChild = DEFINITIONS.get(table).contains("child");
        StringBuilder text = new StringBuilder("id,serial,ra,dec,label\n");
        for (int row = 1; row <= (isChild ? 3000 : 600); row++) {
            String id = !isChild ? "" + row : row % 50 == 0 ? "" : row % 4 == 0 ? "0" : "" + (1 + random.nextInt(620));
            if (random.nextInt(10) > 0) {
                text.append(String.format(
                        Locale.ROOT,
                        "%s,%d,%.5f,%.5f,label_%d%n",
                        id,
                        row,
                        360 * random.nextDouble(),
                        120 * random.nextDouble() - 60,
                        random.nextInt(40)));
            }
        }
        return Files.writeString(Files.createTempFile(directory, table, ".csv"), text)
                .getFileName()
                .toString();
    }

    private static void assertEqualsOneLoad(String name, Map<String, String> files) throws IOException {
        loadFiles("catalog", "expected", files);
        for (String table : files.keySet()) {
            List<String> queries = Lists.newArrayList(
                    "SELECT * FROM $.# ORDER BY serial",
                    "SELECT COUNT(*), COUNT(id), MAX(serial) FROM $.#",
                    "SELECT * FROM $.# WHERE id IN (3, 77, 300, 605, 611) ORDER BY serial",
                    "SELECT COUNT(*) FROM $.# WHERE id = 0",
                    "SELECT * FROM $.# WHERE serial IN (5, 8, 50, 599) ORDER BY serial",
                    "SELECT serial FROM $.# WHERE label = 'label_7' ORDER BY 1",
                    "SELECT id, COUNT(*) FROM $.# WHERE DISTANCE(ra, dec, 40, 10) < 50 GROUP BY id ORDER BY 1");
            if (DEFINITIONS.get(table).contains("child")) {
                queries.add(
                        "SELECT o.serial, c.serial FROM $.object AS o FULL JOIN $.# AS c ON o.id = c.id ORDER BY 1, 2");
            }
            for (String query : Lists.transform(queries, template -> template.replace("#", table))) {
                assertThat(client.fetchRows(query.replace("$", name)))
                        .as("%s on %s", query, name)
                        .isEqualTo(client.fetchRows(query.replace("$", "expected")));
            }
        }
        assertThat(releases.verifyRelease(name)).isEmpty();
        releases.dropRelease("expected");
    }

    private static String formatTable(String name, String keys, String file) {
        return "{name: " + name + ", " + keys + ", files: " + file + "}";
    }

    private static void loadFiles(String key, String name, Map<String, String> files) throws IOException {
        loadManifest(key + ": " + name + "\ntables: "
                + files.keySet().stream()
                        .sorted()
                        .map(table -> formatTable(table, DEFINITIONS.get(table), files.get(table)))
                        .toList());
    }

    private static void loadManifest(String text) throws IOException {
        Path manifest = Files.writeString(directory.resolve("release.yaml"), text);
        releases.publishRelease(releases.loadRelease(new LoadRequest(manifest.toString(), OPTIONS), _ -> {})
                .release());
    }

    private static String runCommand(String... arguments) throws IOException {
        return ProcessCluster.runCommand(
                        Map.of("SKYSHARD_URL", cluster.getUrl(0)),
                        Lists.asList("release", arguments).toArray(String[]::new))
                .getSuccessfulOutput();
    }
}
