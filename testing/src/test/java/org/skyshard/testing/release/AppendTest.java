package org.skyshard.testing.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cli.release.ReleaseExporter;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.testing.ProcessCluster;

/** The appends that {@code AppendFuzzTest} does not generate: special columns and tables, the stored files, and failures. */
class AppendTest {
    private static final String OBJECT = "kind: partitioned, id_column: id, ra_column: ra, dec_column: dec";
    private static final String DETECTION =
            "kind: child, parent: object, parent_id_column: id, id_column: serial, ra_column: ra, dec_column: dec";
    private static final String SPECIAL_COLUMNS =
            ", columns: [{name: fluxes, type: 'DOUBLE[]'}, {name: footprint, type: CIRCLE}]";

    /** Gives a partitioned table a row copy. */
    private static final int EXTRA_COLUMN_COUNT = 30;

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static TapClient client;
    private static ReleaseClient releases;

    private final Random random = new Random(Long.getLong("skyshard.seed", 1));
    private int nextSerial;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 3, Map.of());
        client = new TapClient(cluster.getUrl(0));
        releases = new ReleaseClient(client);
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void appendsArraysGeometriesWideRowsAndGeneratedIdsToACatalog() throws IOException {
        Map<String, String> definitions = ImmutableMap.of(
                "object",
                OBJECT,
                "detection",
                DETECTION + ", order_by: [c0]",
                "star",
                "kind: partitioned, generated_id_column: star_id, ra_column: ra, dec_column: dec",
                "image",
                "kind: replicated, indexes: [serial]");
        int nightCount = 7;
        for (int night = 0; night < nightCount; night++) {
            List<String> tables = new ArrayList<>();
            int firstId = 1 + 100 * night;
            for (Map.Entry<String, String> table : definitions.entrySet()) {
                // The sentinel 0 finds its parent in the last night but one.
                IntStream ids = table.getKey().equals("detection")
                        ? random.ints(400, -firstId / 3 - 30, firstId + 102).map(id -> Math.max(0, id))
                        : IntStream.concat(
                                IntStream.range(firstId, firstId + 100),
                                night == nightCount - 2 ? IntStream.of(0) : IntStream.empty());
                String file =
                        writeWideRows(table.getKey() + "_" + night + ".csv", night == 3 ? IntStream.empty() : ids);
                tables.add(formatTable(
                        table.getKey(), night == 0 ? table.getValue() + SPECIAL_COLUMNS : "mode: append", file));
            }
            loadManifest(
                    "catalog: night_" + night + (night == 0 ? "" : "\nbase: night_" + (night - 1)) + "\ntables: "
                            + tables,
                    50_000L);
        }
        String name = "night_" + (nightCount - 1);
        loadManifest(
                "catalog: expected\ntables: "
                        + definitions.entrySet().stream()
                                .map(table -> formatTable(
                                        table.getKey(), table.getValue() + SPECIAL_COLUMNS, table.getKey() + "_*.csv"))
                                .toList(),
                null);
        assertEqualAnswers(name, definitions.keySet());

        Path exported = new ReleaseExporter(releases, name, directory.resolve("export")).exportRelease((_, _) -> {});
        releases.dropRelease(name);
        releases.publishRelease(releases.loadRelease(new LoadRequest(exported.toString(), LoadOptions.DEFAULT), _ -> {})
                .release());
        assertEqualAnswers(name, definitions.keySet());
    }

    @ParameterizedTest
    @ValueSource(strings = {"object", "detection", "visit"})
    void appendsNoNumbersAsTextToAColumnOfNullWords(String table) throws IOException {
        String base = "words_" + table;
        String file = writeRows(base + ".csv", IntStream.range(0, 3000), ",x,name", _ -> ",None,--");
        // One designation in one chunk makes the column text.
        Files.writeString(directory.resolve(file), "3000,-1,45,0,-,61A\n", StandardOpenOption.APPEND);
        loadManifest(
                "catalog: " + base + "\ntables: "
                        + List.of(
                                formatTable("object", OBJECT, file),
                                formatTable("detection", DETECTION, file),
                                formatTable("visit", "kind: replicated", file)),
                20_000L);
        for (String value : List.of("9", "9.5", "true", "2024-01-31")) {
            assertThatThrownBy(() -> appendValue(base, table, "", value))
                    .hasMessageContaining("the column x has numbers, dates or Booleans, but is VARCHAR in the base");
        }
        assertThat(appendValue(base, table, ", columns: [{name: x, type: VARCHAR}]", "9"))
                .containsExactly(List.of("9", "61"));
        assertThat(appendValue(base, table, "", "faint")).containsExactly(List.of("faint", "61"));
        assertThat(appendValue(base, table, "", "None")).containsExactly(List.of("None", "61"));
    }

    /** Appends a row with {@code value} in the column x and 61 in the column name, and returns those columns of the stored row. */
    private List<List<String>> appendValue(String base, String table, String keys, String value) throws IOException {
        String name = base + "_" + nextSerial;
        String file = writeRows(name + ".csv", IntStream.of(5000), ",x,name", _ -> "," + value + ",61");
        loadManifest(
                "catalog: " + name + "\nbase: " + base + "\ntables: [" + formatTable(table, "mode: append" + keys, file)
                        + "]",
                null);
        return client.fetchRows("SELECT x, name FROM " + name + "." + table + " WHERE id = 5000");
    }

    private static void assertEqualAnswers(String name, Set<String> tables) {
        for (String table : tables) {
            for (String template : List.of(
                    "SELECT * FROM $.# ORDER BY serial",
                    "SELECT * FROM $.# WHERE id IN (0, 3, 177, 420, 605, 701) ORDER BY serial",
                    "SELECT * FROM $.# WHERE serial IN (5, 150, 151, 152, 650, 900, 3700, 4190) ORDER BY serial",
                    "SELECT serial FROM $.# WHERE CONTAINS(POINT(30, 10), footprint) = 1 ORDER BY 1",
                    "SELECT o.serial, t.fluxes FROM $.object AS o JOIN $.# AS t ON o.id = t.id ORDER BY t.serial")) {
                String query = template.replace("#", table);
                assertThat(client.fetchRows(query.replace("$", name)))
                        .as(query)
                        .isEqualTo(client.fetchRows(query.replace("$", "expected")));
            }
        }
    }

    @Test
    void sharesTheFilesOfTheBaseAndSplitsGrownChunksAndShards() throws IOException {
        loadManifest(
                "release: small\ntables: "
                        + List.of(
                                formatTable("object", OBJECT, writeRows("o0.csv", IntStream.range(0, 100))),
                                formatTable("detection", DETECTION, writeRows("d0.csv", random.ints(300, 0, 120)))),
                200_000L);
        loadManifest(
                "release: large\nbase: small\ntables: "
                        + List.of(
                                formatTable(
                                        "object", "mode: append", writeRows("o1.csv", IntStream.range(100, 30_000))),
                                formatTable(
                                        "detection",
                                        "mode: append",
                                        writeRows("d1.csv", random.ints(100_000, 0, 30_000)))),
                null);
        loadManifest(
                "release: latest\nbase: large\ntables: "
                        + List.of(
                                formatTable("detection", "mode: append", writeRows("d2.csv", IntStream.of(7, 29_999))),
                                formatTable(
                                        "flag",
                                        "kind: child, parent: object, parent_id_column: id",
                                        writeRows("f.csv", IntStream.of(7, 40_000)))),
                null);
        loadManifest(
                "catalog: added\ntables: "
                        + formatTable("z", "kind: child, parent: latest.object, parent_id_column: id", "d0.csv"),
                null);

        Map<String, ReleaseStatus> statuses = Maps.uniqueIndex(releases.listReleases(), ReleaseStatus::name);
        assertThat(releases.getSummary("large").chunkCount())
                .isGreaterThan(2 * releases.getSummary("small").chunkCount());
        assertThat(statuses.get("latest").ownBytes())
                .isBetween(1L, statuses.get("latest").totalBytes() / 100);
        assertThat(client.fetchRows("SELECT serial FROM latest.detection WHERE serial IN (100, 399, 30300, 130301)"))
                .hasSize(4);
        assertThat(client.fetchRows("SELECT id FROM latest.object WHERE id IN (0, 50, 99, 110, 29999, 40000)"))
                .hasSize(5);
        assertThat(client.fetchRows("SELECT id FROM latest.flag WHERE id IN (7, 40000)"))
                .hasSize(2);
        assertThat(client.fetchRows("SELECT z.serial FROM added.z JOIN latest.object USING (id)"))
                .hasSize(300);
    }

    @Test
    void namesTheFileThatCannotBeAppendedAndChangesNothing() throws IOException {
        loadManifest(
                "release: first\ntables: "
                        + List.of(
                                formatTable("object", OBJECT, writeRows("objects.csv", IntStream.range(0, 50))),
                                formatTable("detection", DETECTION, writeRows("loaded.csv", IntStream.range(0, 60)))),
                null);
        loadManifest(
                "release: valid\nbase: first\ntables: "
                        + formatTable("detection", "mode: append", writeRows("appended.csv", IntStream.range(0, 9))),
                null);
        Files.copy(directory.resolve("appended.csv"), directory.resolve("copy.csv"));
        writeRows("stored.csv", IntStream.of(55, 49));
        writeRows("twice.csv", IntStream.of(70, 71, 70));
        Files.writeString(directory.resolve("narrow.csv"), "id,ra,dec\n70,1,2\n");
        Files.writeString(directory.resolve("wide.csv"), "id,serial,ra,dec,flux\n70,1,2,3,4\n");
        Files.writeString(directory.resolve("text.csv"), "id,serial,ra,dec\n70,x,2,3\n");
        String ecsv =
                "# %%ECSV 1.0\n# ---\n# datatype:\n# - {name: id, datatype: int64}\n# - {name: serial, datatype: %s}\n# - {name: ra, datatype: float64, unit: %s}\n# - {name: dec, datatype: float64}\nid serial ra dec\n70 1 2 3\n";
        Files.writeString(directory.resolve("type.ecsv"), ecsv.formatted("float64", "deg"));
        Files.writeString(directory.resolve("unit.ecsv"), ecsv.formatted("int32", "rad"));
        List<ReleaseStatus> expected = releases.listReleases();
        ImmutableMap.<String, String>builder()
                .put("object stored.csv", "duplicate ID 49, which is also in table object of the base")
                .put("object twice.csv", "duplicate ID 70, which is also in twice.csv, row 1")
                .put("object narrow.csv", "lacks the column serial")
                .put("object wide.csv", "has the column flux")
                .put("object text.csv", "'x' is not a valid BIGINT")
                .put("object type.ecsv", "the column serial is DOUBLE, but BIGINT in the base")
                .put("object unit.ecsv", "the column ra has the unit rad, but deg in the base")
                .put("detection loaded.csv", "was already appended")
                .put("detection copy.csv", "was already appended")
                .buildOrThrow()
                .forEach((input, message) -> {
                    List<String> words = Splitter.on(' ').splitToList(input);
                    assertThatThrownBy(() -> loadManifest(
                                    "release: invalid\nbase: valid\ntables: "
                                            + formatTable(words.getFirst(), "mode: append", words.getLast()),
                                    null))
                            .hasMessageContainingAll(words.getLast(), message);
                });
        assertThat(releases.listReleases()).isEqualTo(expected);
        assertThat(releases.verifyRelease("valid")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"nested_column: lc", "parent_id_column: id, files: [{path: nested1.parquet, nested_column: lc}]"
            })
    void refusesToReplaceAParentWithoutItsNestedChild(String childKeys) throws IOException, SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            for (int version = 1; version <= 2; version++) {
                statement.execute("COPY (SELECT 1 id, 5 ra, 5 AS dec, [{'mjd': 7, 'flux': %d}] lc%s) TO '%s'"
                        .formatted(
                                version,
                                version == 1 ? "" : ", [{'flux': 9}] spectrum",
                                directory.resolve("nested" + version + ".parquet")));
            }
        }
        String base = "nested" + childKeys.length();
        loadManifest(
                "release: " + base + "\ntables: [" + formatTable("object", OBJECT, "nested1.parquet")
                        + ", {name: detection, kind: child, parent: object, " + childKeys + "}]",
                null);
        String prefix = "base: " + base + "\ntables: [{name: object, mode: replace, files: nested2.parquet";

        assertThatThrownBy(() -> loadManifest("release: stale\n" + prefix + "}]", null))
                .hasMessageContainingAll("nested column lc", "detection", "exclude_columns");
        loadManifest("release: " + base + "_kept\n" + prefix + ", exclude_columns: [lc]}]", null);
        assertThat(client.fetchRows("SELECT flux FROM detection")).hasToString("[[1]]");
        loadManifest(
                "release: " + base + "_replaced\n" + prefix + "}, {name: detection, mode: replace, nested_column: lc}]",
                null);
        assertThat(client.fetchRows("SELECT flux FROM detection")).hasToString("[[2]]");
    }

    @Test
    void linksAReplacedNestedChildByTheNewIdOfItsParent() throws IOException, SQLException {
        loadNestedBase("default_id", "", "nested_column: lc");
        writeParquet(
                "new_id.parquet",
                "SELECT i id, 3 - i new_id, i ra, 5 AS dec, [{'mjd': 8, 'flux': i}] lc FROM range(1, 3) t(i)");
        String prefix =
                "base: default_id\ntables: [{name: object, mode: replace, id_column: new_id, files: new_id.parquet";

        loadManifest("release: new_id\n" + prefix + "}, {name: detection, mode: replace}]", null);
        assertThat(client.fetchRows("SELECT * FROM detection ORDER BY flux")).hasToString("[[2, 8, 1], [1, 8, 2]]");
        assertThatThrownBy(() -> loadManifest("release: former_id\n" + prefix + ", exclude_columns: [lc]}]", null))
                .hasMessageContainingAll("parent_id_column 'id'", "replace or drop the child");

        loadManifest(
                "release: child_replaced\nbase: new_id\ntables: "
                        + formatTable("detection", "mode: replace", "new_id.parquet"),
                null);
        writeParquet("next_night.parquet", "SELECT 1::BIGINT new_id, [{'mjd': 9, 'flux': 3::BIGINT}] lc");
        loadManifest(
                "release: child_appended\nbase: child_replaced\ntables: "
                        + formatTable("detection", "mode: append", "next_night.parquet"),
                null);
        assertThat(client.fetchRows("SELECT new_id FROM detection ORDER BY flux"))
                .hasToString("[[2], [1], [1]]");
    }

    /** The base has the definition that version 0.4.0 stored for the default {@code parent_id_column}. */
    @Test
    void refusesAnInheritedParentIdThatMayBeAFormerDefault() throws IOException, SQLException {
        loadNestedBase("stored_id", "", "nested_column: lc, parent_id_column: id");
        writeParquet("other_id.parquet", "SELECT 1 id, 2 new_id, 5 ra, 5 AS dec, [{'flux': 3}] lc");
        String template =
                "release: %s\nbase: stored_id\ntables: [{name: object, mode: replace, files: other_id.parquet%s}, {name: detection, mode: replace%s}]";

        assertThatThrownBy(() -> loadManifest(template.formatted("ambiguous_id", ", id_column: new_id", ""), null))
                .hasMessageContainingAll("'id'", "'new_id'", "its own parent_id_column");
        loadManifest(template.formatted("same_id", "", ""), null);
        assertThat(client.fetchRows("SELECT * FROM detection")).hasToString("[[1, 3]]");
        loadManifest(template.formatted("declared_id", ", id_column: new_id", ", parent_id_column: new_id"), null);
        assertThat(client.fetchRows("SELECT * FROM detection")).hasToString("[[2, 3]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lc", "detection"})
    void refusesToReplaceOnlyAParentWhoseNestedColumnLacksAField(String column) throws IOException, SQLException {
        String base = "fields_" + column;
        loadNestedBase(base, "", "parent_id_column: id, files: [{path: " + base + ".parquet, nested_column: lc}]");
        writeParquet("fewer_fields.parquet", "SELECT 1 id, 5 ra, 5 AS dec, [{'flux': 3}] " + column);

        assertThatThrownBy(() -> loadManifest(
                        "release: fewer_" + base + "\nbase: " + base + "\ntables: "
                                + formatTable("object", "mode: replace", "fewer_fields.parquet"),
                        null))
                .hasMessageContaining("nested column " + column);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "files: [{path: curve.parquet, nested_column: curve}]",
                "files: curve.parquet, nested_column: curve"
            })
    void refusesToReplaceOnlyAParentWithTheNestedColumnOfAnAppend(String inputKeys) throws IOException, SQLException {
        String base = "curve" + inputKeys.length();
        loadNestedBase(base, "", "nested_column: lc");
        writeParquet("curve.parquet", "SELECT 1::BIGINT id, [{'mjd': 8, 'flux': 3::BIGINT}] curve");
        writeParquet("second_lc.parquet", "SELECT 2::BIGINT id, [{'mjd': 9, 'flux': 5::BIGINT}] lc");
        writeParquet("curve_flux.parquet", "SELECT 1 id, 5 ra, 5 AS dec, [{'flux': 4}] curve");
        String template = "release: %s_%s\nbase: %s\ntables: [{name: %s}]";
        loadManifest(template.formatted(base, "first", base, "detection, mode: append, " + inputKeys), null);
        // The second append must inherit the base's nested_column, and retain the record of the first.
        loadManifest(
                template.formatted(
                        base, "second", base + "_first", "detection, mode: append, files: second_lc.parquet"),
                null);
        assertThat(client.fetchRows("SELECT flux FROM detection ORDER BY flux")).hasToString("[[1], [2], [3], [5]]");

        assertThatThrownBy(() -> loadManifest(
                        template.formatted(
                                base, "stale", base + "_second", "object, mode: replace, files: curve_flux.parquet"),
                        null))
                .hasMessageContaining("nested column curve");
    }

    /** The flat file gives the child the rows and the definition that version 0.4.0 stored for an entry of {@code files} with {@code nested_column: lc}. */
    @Test
    void refusesToReplaceOnlyAParentWithAnUnrecordedNestedColumn() throws IOException, SQLException {
        writeParquet("unnested.parquet", "SELECT 1::BIGINT id, 7 mjd, 1::BIGINT flux");
        loadNestedBase("unrecorded", ", exclude_columns: [lc]", "parent_id_column: id, files: unnested.parquet");
        writeParquet("lc_flux.parquet", "SELECT 1 id, 5 ra, 5 AS dec, [{'flux': 3}] lc");

        assertThatThrownBy(() -> loadManifest(
                        "release: unrecorded_stale\nbase: unrecorded\ntables: "
                                + formatTable("object", "mode: replace, " + OBJECT, "lc_flux.parquet"),
                        null))
                .hasMessageContaining("nested column lc");
        loadManifest(
                "release: unrecorded_declared\nbase: unrecorded\ntables: "
                        + formatTable(
                                "object", "mode: replace, columns: [{name: lc.flux}], " + OBJECT, "lc_flux.parquet"),
                null);
    }

    @Test
    void appendsFlatFilesWithoutTheColumnsOfAnInheritedExclusion() throws IOException, SQLException {
        loadNestedBase("excluding", ", exclude_columns: [lc.mjd]", "nested_column: lc");
        Files.writeString(directory.resolve("flat_object.csv"), "id,ra,dec\n3,5,5\n");
        Files.writeString(directory.resolve("flat_detection.csv"), "id,mjd,flux\n3,8,3\n");
        String template =
                "release: %s\nbase: excluding\ntables: [{name: object, mode: append, files: flat_object.csv%s}, {name: detection, mode: append, files: flat_detection.csv%s}]";
        String definition = ", kind: child, parent: object, parent_id_column: id";

        loadManifest(template.formatted("flat", "", definition), null);
        assertThat(client.fetchRows("SELECT flux FROM object JOIN detection USING (id) ORDER BY flux"))
                .hasToString("[[1], [2], [3]]");
        assertThatThrownBy(() -> loadManifest(
                        template.formatted("own_exclusion", ", exclude_columns: [note]", definition), null))
                .hasMessageContaining("has no column 'note'");
    }

    @Test
    void explainsHowToAppendFlatFilesToANestedChild() throws IOException, SQLException {
        loadNestedBase("nested_child", "", "nested_column: lc");
        Files.writeString(directory.resolve("flat_rows.csv"), "id,mjd,flux\n2,8,3\n");
        writeParquet("flat_rows.parquet", "SELECT 2 id, 8 mjd, 3 flux");

        for (String file : List.of("flat_rows.csv", "flat_rows.parquet")) {
            assertThatThrownBy(() -> loadManifest(
                            "release: flat_rows\nbase: nested_child\ntables: "
                                    + formatTable("detection", "mode: append", file),
                            null))
                    .hasMessageContainingAll(file, "full definition with 'kind'");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"default", "entry", "flat"})
    void refusesToRetainAChildWhoseParentIdBecomesAnOrdinaryColumn(String source) throws IOException, SQLException {
        String base = "retained_" + source;
        Files.writeString(directory.resolve("retained.csv"), "object_id,flux\n1,1\n2,2\n");
        loadNestedBase(
                base,
                "",
                switch (source) {
                    case "default" -> "nested_column: lc";
                    case "entry" -> "parent_id_column: id, files: [{path: " + base + ".parquet, nested_column: lc}]";
                    default -> "parent_id_column: object_id, files: retained.csv";
                });

        assertThatThrownBy(() -> replaceParent(base + "_changed", base, "new_id", "i id, 3 - i new_id"))
                .hasMessageContainingAll("'id'", "replace or drop the child");
        replaceParent(base + "_same", base, "id", "i id, 3 - i new_id");
        replaceParent(base + "_renamed", base, "renamed_id", "i renamed_id");
        assertThatThrownBy(
                        () -> replaceParent(base + "_later", base + "_renamed", "new_id", "i renamed_id, 3 - i new_id"))
                .hasMessageContainingAll("'renamed_id'", "replace or drop the child");
    }

    /** The name does not show which of the two columns the child's values are from. */
    @Test
    void refusesToRetainAChildWhoseColumnHasTheNameOfTheNewId() throws IOException, SQLException {
        Files.writeString(directory.resolve("by_new_id.csv"), "new_id,flux\n2,1\n1,2\n");
        loadNestedBase("wrong_id", "", "parent_id_column: new_id, files: by_new_id.csv");

        assertThatThrownBy(() -> replaceParent("corrected_id", "wrong_id", "new_id", "i id, 3 - i new_id"))
                .hasMessageContainingAll("'id'", "replace or drop the child");
    }

    @Test
    void appendsToANestedChildByTheRenamedIdOfItsParent() throws IOException, SQLException {
        loadNestedBase("before_rename", "", "nested_column: lc");
        replaceParent("rename_0", "before_rename", "renamed_id", "i renamed_id");
        List<String> idColumns = List.of("1 renamed_id, 2 id", "1 renamed_id", "1 id");
        for (int index = 0; index < idColumns.size(); index++) {
            String name = "rename_" + (index + 1);
            writeParquet(
                    name + ".parquet", "SELECT " + idColumns.get(index) + ", [{'mjd': 8, 'flux': " + index + "}] lc");
            loadManifest(
                    "release: " + name + "\nbase: rename_" + index + "\ntables: "
                            + formatTable("detection", "mode: append", name + ".parquet"),
                    null);
        }
        writeParquet("rename_both.parquet", "SELECT 3 renamed_id, 3 ra, 5 AS dec, [{'mjd': 8, 'flux': 3}] lc");
        loadManifest(
                "release: rename_both\nbase: rename_3\ntables: [{name: object, mode: append, files: rename_both.parquet}, {name: detection, mode: append}]",
                null);

        assertThat(
                        client.fetchRows(
                                "SELECT renamed_id FROM object o JOIN detection d ON o.renamed_id = d.id WHERE mjd = 8 ORDER BY flux"))
                .hasToString("[[1], [1], [1], [3]]");
    }

    /** Version 0.4.0 stored its default like this declaration. */
    @Test
    void refusesAnAppendByAFormerDefaultParentIdAfterARename() throws IOException, SQLException {
        loadNestedBase("stored_default", "", "nested_column: lc, parent_id_column: id");
        replaceParent("stored_renamed", "stored_default", "renamed_id", "i renamed_id");
        writeParquet("both_ids.parquet", "SELECT 1 renamed_id, 2 id, [{'mjd': 8, 'flux': 3}] lc");
        String manifest = "release: stored_appended\nbase: stored_renamed\ntables: "
                + formatTable("detection", "mode: append", "both_ids.parquet");

        assertThatThrownBy(() -> loadManifest(manifest, null)).hasMessageContaining("parent_id_column");
        loadManifest(manifest.replace("mode: append", "mode: append, parent_id_column: renamed_id"), null);
        assertThat(client.fetchRows("SELECT id FROM detection WHERE mjd = 8")).hasToString("[[1]]");
        loadManifest(
                manifest.replace("mode: append", "mode: append, parent_id_column: id")
                        .replace("stored_appended", "stored_former"),
                null);
        assertThat(client.fetchRows("SELECT id FROM detection WHERE mjd = 8")).hasToString("[[2]]");
    }

    /** FAIL76. The detections are far from their objects, so a cone selects all 192 chunks. */
    @Test
    void runsASmallConeOnDisplacedChildrenAsAnInteractiveQuery() throws IOException, SQLException {
        String columns = "i id, i serial, i * 37 % 3600 / 10 ra, DEGREES(ASIN(i * 7919 % 1999 / 1000 - 0.999)) AS dec";
        writeParquet("many_objects.parquet", "SELECT " + columns + " FROM range(50000) t(i)");
        writeParquet(
                "displaced.parquet",
                "SELECT * REPLACE (id * 31 % 50000 AS id) FROM (SELECT " + columns + " FROM range(55000) t(i))");
        Path manifest = Files.writeString(
                directory.resolve("displaced.yaml"),
                "catalog: displaced\ntables: ["
                        + formatTable("object", OBJECT, "many_objects.parquet") + ", "
                        + formatTable("detection", DETECTION, "displaced.parquet") + "]");
        releases.publishRelease(
                releases.loadRelease(new LoadRequest(manifest.toString(), new LoadOptions(2, null, 2)), _ -> {})
                        .release());

        String query = "EXPLAIN SELECT serial FROM displaced.detection WHERE DISTANCE(ra, dec, 30, 10) < ";
        assertThat(client.fetchRows(query + 3.37).toString()).contains("Class: interactive");
        assertThat(client.fetchRows(query + 100).toString()).contains("Class: scan");
    }

    @Test
    void excludesAColumnThatOnlySomeFilesHave() throws IOException, SQLException {
        writeParquet("range_index.parquet", "SELECT 1 id");
        writeParquet("stored_index.parquet", "SELECT 2 id, 7 __index_level_0__");
        writeParquet("noted.parquet", "SELECT 3 id, 'a' note");
        String template = "release: %s\ntables: [{name: t, kind: replicated, files: [%s], exclude_columns: [%s]}]";
        String files = "range_index.parquet, stored_index.parquet, noted.parquet";

        loadManifest(template.formatted("partial_note", files, "note"), null);
        assertThat(client.fetchRows("SELECT * FROM t ORDER BY id")).hasToString("[[1], [2], [3]]");
        loadManifest(template.formatted("partial_index", files, "note, __index_level_0__"), null);
        assertThatThrownBy(() -> loadManifest(template.formatted("misspelled", files, "note, nte"), null))
                .hasMessageContaining("has no column 'nte'");
    }

    @Test
    void inheritsADeclaredParentIdColumnWhileTheIdOfTheParentIsUnchanged() throws IOException, SQLException {
        writeParquet("alias.parquet", "SELECT 1 id, 1 alias_id, 2 new_id, 5 ra, 5 AS dec, [{'flux': 3}] lc");
        loadManifest(
                "release: alias_0\ntables: [" + formatTable("object", OBJECT, "alias.parquet")
                        + ", {name: detection, kind: child, parent: object, nested_column: lc, parent_id_column: alias_id}]",
                null);
        String template =
                "release: alias_%d\nbase: alias_%d\ntables: [{name: object, mode: replace, files: alias.parquet%s}, {name: detection, mode: replace}]";

        loadManifest(template.formatted(1, 0, ""), null);
        loadManifest(
                "release: alias_2\nbase: alias_1\ntables: "
                        + formatTable("detection", "mode: replace", "alias.parquet"),
                null);
        assertThat(client.fetchRows("SELECT alias_id, flux FROM detection")).hasToString("[[1, 3]]");
        assertThatThrownBy(() -> loadManifest(template.formatted(3, 2, ", id_column: new_id"), null))
                .hasMessageContaining("its own parent_id_column");
    }

    /** Replaces only the table {@code object}, with two rows that have {@code idExpressions} of the row number {@code i}. */
    private static void replaceParent(String name, String base, String idColumn, String idExpressions)
            throws IOException, SQLException {
        writeParquet(name + ".parquet", "SELECT " + idExpressions + ", i ra, 5 AS dec FROM range(1, 3) t(i)");
        loadManifest(
                "release: " + name + "\nbase: " + base + "\ntables: "
                        + formatTable("object", "mode: replace, id_column: " + idColumn, name + ".parquet"),
                null);
    }

    @Test
    void refusesTheFormerIdAsTheInheritedParentIdOfANestedFileEntry() throws IOException, SQLException {
        loadNestedBase("entry_id", "", "parent_id_column: id, files: [{path: entry_id.parquet, nested_column: lc}]");
        writeParquet("entry_new_id.parquet", "SELECT 1 id, 2 new_id, 5 ra, 5 AS dec, [{'flux': 3}] lc");
        String template =
                "release: %s\nbase: entry_id\ntables: [{name: object, mode: replace, files: entry_new_id.parquet%s}, {name: detection, mode: replace, files: [{path: entry_new_id.parquet, nested_column: lc}]}]";

        assertThatThrownBy(() -> loadManifest(template.formatted("entry_changed_id", ", id_column: new_id"), null))
                .hasMessageContaining("its own parent_id_column");
        loadManifest(template.formatted("entry_same_id", ""), null);
    }

    private static void loadNestedBase(String name, String parentKeys, String childKeys)
            throws IOException, SQLException {
        writeParquet(
                name + ".parquet", "SELECT i id, i ra, 5 AS dec, [{'mjd': 7, 'flux': i}] lc FROM range(1, 3) t(i)");
        loadManifest(
                "release: " + name + "\ntables: [" + formatTable("object", OBJECT + parentKeys, name + ".parquet")
                        + ", {name: detection, kind: child, parent: object, " + childKeys + "}]",
                null);
    }

    private static void writeParquet(String name, String query) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (" + query + ") TO '" + directory.resolve(name) + "'");
        }
    }

    private String writeRows(String name, IntStream ids) throws IOException {
        return writeRows(name, ids, "", _ -> "");
    }

    private String writeWideRows(String name, IntStream ids) throws IOException {
        return writeRows(
                name,
                ids,
                ",fluxes,footprint"
                        + IntStream.range(0, EXTRA_COLUMN_COUNT)
                                .mapToObj(column -> ",c" + column)
                                .collect(Collectors.joining()),
                position -> ",\""
                        + Arrays.toString(random.doubles(random.nextInt(5)).toArray()) + "\","
                        + position.replace(',', ' ') + " " + random.nextInt(1, 20)
                        + random.ints(EXTRA_COLUMN_COUNT, 0, 99)
                                .mapToObj(value -> "," + value)
                                .collect(Collectors.joining()));
    }

    /** {@code formatExtraValues} receives the text of the row's position. Returns {@code name}. */
    private String writeRows(String name, IntStream ids, String extraColumns, UnaryOperator<String> formatExtraValues)
            throws IOException {
        StringBuilder text = new StringBuilder("id,serial,ra,dec" + extraColumns + "\n");
        for (int id : ids.toArray()) {
            String position = random.nextInt(9000) / 100.0 + "," + random.nextInt(-3000, 3000) / 100.0;
            text.append(id + "," + nextSerial++ + "," + position + formatExtraValues.apply(position) + "\n");
        }
        Files.writeString(directory.resolve(name), text);
        return name;
    }

    private static String formatTable(String name, String keys, String file) {
        return "{name: " + name + ", " + keys + ", files: '" + file + "'}";
    }

    private static void loadManifest(String text, Long chunkSize) throws IOException {
        Path manifest = Files.writeString(directory.resolve("release.yaml"), text);
        releases.publishRelease(
                releases.loadRelease(new LoadRequest(manifest.toString(), new LoadOptions(2, chunkSize, null)), _ -> {})
                        .release());
    }
}
