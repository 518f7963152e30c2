package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.storage.release.ReleaseManifest;

/**
 * All attempts of a derived load share their file names, and a paused worker may copy its files after the commit. The bytes must therefore depend on
 * neither the live workers nor the base's placement. Also tests the detection of repeated input files.
 */
class DerivedLoadTest {
    private static final String POSITION = "ra_column: ra, dec_column: dec";
    private static final long BASE_CHUNK_BYTES = 30_000;

    @TempDir
    static Path directory;

    private static LoadCluster cluster;
    private static int releaseCount;

    @BeforeAll
    static void loadBases() throws IOException {
        cluster = new LoadCluster(directory);
        Random random = new Random(1);
        IntFunction<String> formatPosition = _ -> "," + random.nextInt(360) + "," + random.nextInt(-80, 80);
        writeRows("object.csv", 500, row -> (row + 1) + ",0" + formatPosition.apply(row));
        writeRows("object_0.csv", 1, _ -> "0,0,10,10");
        writeRows("night.csv", 10, row -> (row + 1) + ",-1" + formatPosition.apply(row));
        // Half of the rows have the sentinel ID 0, and a fifth have no position.
        writeRows(
                "detection.csv",
                20_000,
                row -> row % 2 * random.nextInt(1, 501) + "," + row
                        + (row % 5 == 0 ? ",," : formatPosition.apply(row)));
        for (int replicationFactor : List.of(2, 3)) {
            startLoad(
                    "base_" + replicationFactor,
                    "tables: [{name: object, kind: partitioned, id_column: id, files: object.csv, " + POSITION
                            + "}, {name: detection, kind: child, parent: object, parent_id_column: id, files: detection.csv, "
                            + POSITION
                            + "}, {name: star, kind: partitioned, generated_id_column: star_id, files: object.csv, "
                            + POSITION + "}, {name: visit, kind: replicated, files: object.csv}]",
                    new LoadOptions(replicationFactor, BASE_CHUNK_BYTES, null));
            cluster.readRelease("base_" + replicationFactor);
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "split chunks, detection, append, night.csv, 7000",
        "adopted sentinel ID, object, append, object_0.csv, 30000",
        "rewritten child table, object, replace, object.csv, 30000"
    })
    void writesEqualFilesForEachPlacementOfTheBase(String name, String table, String mode, String file, long chunkBytes)
            throws IOException {
        List<String> expected = listOwnFiles(deriveRelease("base_3", table, mode, file, chunkBytes));
        assertThat(listOwnFiles(deriveRelease("base_2", table, mode, file, chunkBytes)))
                .as(name)
                .isNotEmpty()
                .isEqualTo(expected);
    }

    @Test
    void writesEqualFilesWithFewerWorkers() throws IOException {
        List<String> expected = listOwnFiles(deriveRelease("base_3", "detection", "append", "night.csv", 7000));
        cluster.shutDownWorker("worker-1");
        try {
            assertThat(listOwnFiles(deriveRelease("base_3", "detection", "append", "night.csv", 7000)))
                    .isNotEmpty()
                    .isEqualTo(expected);
        } finally {
            cluster.startWorker("worker-1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"detection", "star", "visit"})
    void refusesTheRowsOfAnAppendedFileInAnyEncoding(String table) throws IOException {
        String base = deriveRelease("base_2", table, "append", "night.csv", BASE_CHUNK_BYTES);
        cluster.readRelease(base);
        Path night = directory.resolve("night.csv");
        Files.writeString(
                directory.resolve("night.tsv"), Files.readString(night).replace(',', '\t'));
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(directory.resolve("night.csv.gz")))) {
            Files.copy(night, output);
        }
        for (String files : List.of("night.csv", "night.csv, header: true", "night.tsv", "night.csv.gz")) {
            assertThat(cluster.waitForLoad(deriveRelease(base, table, "append", files, BASE_CHUNK_BYTES))
                            .message())
                    .as(files)
                    .containsPattern("night[.a-z]+: the file was already appended");
        }
        assertThat(cluster.waitForLoad(
                                deriveRelease("base_2", table, "append", "[night.csv, night.tsv]", BASE_CHUNK_BYTES))
                        .message())
                .contains("night.tsv: the file has the same rows as night.csv");
    }

    @Test
    void appendsALargeFileThatDiffersInOneByte() throws IOException {
        String release = "base_2";
        for (int markedRow : List.of(-1, 700)) {
            String file = "marked" + markedRow + ".csv";
            writeRows(
                    file,
                    40_000,
                    row -> String.format(Locale.ROOT, "%03d,%d,10.5,20.5", 100 + row % 400, row == markedRow ? 1 : 0));
            release = deriveRelease(release, "detection", "append", file, 1_000_000);
            assertThat(cluster.waitForLoad(release))
                    .extracting(LoadStatus::state, LoadStatus::message)
                    .containsExactly(LoadStatus.State.STAGED, "");
        }
    }

    @Test
    void replacesAReplicatedTableWhileTheWorkerOfChunk0IsDown() throws IOException {
        String workerId = loadSmallBase("single", 1).placement().getReplicas(0).getFirst();
        cluster.shutDownWorker(workerId);
        try {
            cluster.readRelease(deriveRelease("single", "visit", "replace", "night.csv", BASE_CHUNK_BYTES));
        } finally {
            cluster.startWorker(workerId);
        }
    }

    @Test
    void refusesToRepeatALoadThatWouldGiveOtherRows() throws IOException {
        loadSmallBase("reloaded", 2);
        String derived = deriveRelease("reloaded", "visit", "replace", "night.csv", BASE_CHUNK_BYTES);
        cluster.readRelease(derived);
        LoadRequest repetition = new LoadRequest(
                directory.resolve(derived + ".yaml").toString(), new LoadOptions(null, BASE_CHUNK_BYTES, null));
        assertThat(cluster.getReleases().startLoad(repetition).phase()).isEqualTo(LoadStatus.ALREADY_LOADED_PHASE);

        cluster.getReleases().dropRelease("reloaded");
        loadSmallBase("reloaded", 2);
        assertThatThrownBy(() -> cluster.getReleases().startLoad(repetition))
                .hasMessageContaining("its base reloaded has been loaded again");

        MetadataStore metadata = cluster.getCoordinator().getMetadataStore();
        VersionedValue stored = metadata.getValue(CatalogStore.CATALOG_PATH).orElseThrow();
        CatalogRecord.Builder catalog = CatalogRecord.parseFrom(stored.data()).toBuilder();
        catalog.getReleasesBuilderList().stream()
                .filter(release -> release.getName().equals(derived))
                .forEach(release -> release.clearLoaderVersion());
        metadata.commit(new MetadataOperation.Update(
                CatalogStore.CATALOG_PATH, catalog.build().toByteArray(), stored.version()));
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(
                        () -> assertThatThrownBy(() -> cluster.getReleases().startLoad(repetition))
                                .hasMessageContaining("by an earlier version"));
    }

    private static StoredRelease loadSmallBase(String name, int replicationFactor) throws IOException {
        startLoad(
                name,
                "tables: [{name: object, kind: partitioned, id_column: id, files: object.csv, " + POSITION
                        + "}, {name: visit, kind: replicated, files: object.csv}]",
                new LoadOptions(replicationFactor, BASE_CHUNK_BYTES, null));
        return cluster.readRelease(name);
    }

    /** Staging does not sync a file again that a later attempt has replaced, nor one of a worker that is down by then. */
    @Test
    void syncsEachFileBeforeItHasItsName() throws IOException {
        Path recordingPath = directory.resolve("syncs.jfr");
        ReleaseManifest manifest;
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
            recording.start();
            manifest = cluster.readRelease(
                            deriveRelease("base_2", "detection", "append", "night.csv", BASE_CHUNK_BYTES))
                    .manifest();
            recording.dump(recordingPath);
        }

        List<String> temporaryPaths = RecordingFile.readAllEvents(recordingPath).stream()
                .map(event -> String.valueOf(event.getString("path")))
                .filter(path -> path.contains("/tmp/skyshard-") && !path.contains("/files/"))
                .toList();
        assertThat(manifest.streamFiles().filter(file -> manifest.isOwnFile(file.name())))
                .isNotEmpty()
                .allSatisfy(file -> assertThat(temporaryPaths).anyMatch(path -> path.endsWith(file.name())));
    }

    /** Returns the name within the release's directory, the size and the checksum of each file that the load wrote. */
    private static List<String> listOwnFiles(String release) {
        ReleaseManifest manifest = cluster.readRelease(release).manifest();
        return manifest.streamFiles()
                .filter(file -> manifest.isOwnFile(file.name()))
                .map(file -> file.name().substring(manifest.getDirectory().length()) + " " + file.size() + " "
                        + file.checksum())
                .toList();
    }

    /** Starts the load, and returns the release's name. */
    private static String deriveRelease(String base, String table, String mode, String files, long chunkBytes)
            throws IOException {
        String name = "derived_" + releaseCount++;
        startLoad(
                name,
                "base: " + base + "\ntables: [{name: " + table + ", mode: " + mode + ", files: " + files + "}]",
                new LoadOptions(null, chunkBytes, null));
        return name;
    }

    private static void startLoad(String name, String manifest, LoadOptions options) throws IOException {
        Path path = Files.writeString(directory.resolve(name + ".yaml"), "release: " + name + "\n" + manifest);
        cluster.getReleases().startLoad(new LoadRequest(path.toString(), options));
    }

    private static void writeRows(String file, int rowCount, IntFunction<String> formatRow) throws IOException {
        Files.writeString(
                directory.resolve(file),
                IntStream.range(0, rowCount)
                        .mapToObj(formatRow)
                        .collect(Collectors.joining("\n", "id,serial,ra,dec\n", "\n")));
    }
}
