package org.skyshard.testing.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.testing.ProcessCluster;
import org.skyshard.testing.s3.S3Proxy.Fault;
import org.skyshard.testing.tap.Programs;

/** Loads the files of write_s3_inputs.py from an object store, and compares the rows with those of a load from the disk. */
class S3LoadTest {
    private static final String PREFIX = "s3://" + S3Server.BUCKET + "/input/";
    private static final String SUMMARY = "SELECT COUNT(*), SUM(id), SUM(ra), SUM(flux) FROM ";
    private static final AtomicInteger RELEASE_COUNT = new AtomicInteger();

    @TempDir
    static Path directory;

    private static Path inputDirectory;
    private static S3Server store;
    private static S3Proxy proxy;
    private static ProcessCluster cluster;
    private static TapClient client;

    @BeforeAll
    static void startServers() throws Exception {
        inputDirectory = Files.createDirectory(directory.resolve("input"));
        var _ = new Programs(inputDirectory, Map.of())
                .runPythonTests("write_s3_inputs.py")
                .getSuccessfulOutput();
        store = new S3Server(directory.resolve("store"));
        store.putDirectory("input", inputDirectory);
        proxy = new S3Proxy(store.getPort());
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                1,
                3,
                Map.of("s3.endpoint", proxy.getUrl(), "s3.timeout", "5s", "s3.attempts", "2"),
                "-Daws.sharedCredentialsFile="
                        + S3Server.writeCredentials(directory.resolve("credentials"), S3Server.SECRET_KEY));
        client = new TapClient(cluster.getUrl(0));
    }

    @AfterAll
    static void stopServers() throws IOException {
        client.close();
        cluster.close();
        proxy.close();
        store.close();
    }

    @BeforeEach
    void clearFaults() {
        proxy.setFaults(_ -> Fault.NONE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "formats/t.parquet",
                "formats/t.csv",
                "formats/t.csv.gz",
                "formats/t.csv.bz2",
                "formats/t.tsv.xz",
                "formats/t.ecsv",
                "formats/t.fits",
                "formats/t.fits.gz",
                "formats/t.vot",
                "formats/t.tbl",
                "formats/t.mrt",
                "cds",
                "cds/t.dat.0[01]",
                "hats",
                "hats/main/",
                "hats/main/dataset/Norder=0/*/*.parquet",
                "run=5/hive",
                "run=5/hive/**/*.parquet",
                "names/a b+c%20&=.csv",
                "names/*.csv"
            })
    void loadsTheSameRowsAsFromTheDisk(String pattern) throws IOException {
        List<List<String>> expectedRows =
                client.fetchRows("SELECT * FROM " + loadTable(inputDirectory + "/" + pattern));

        List<List<String>> rows = client.fetchRows("SELECT * FROM " + loadTable(PREFIX + pattern));

        assertThat(rows).isNotEmpty();
        assertThat(HashMultiset.create(rows)).isEqualTo(HashMultiset.create(expectedRows));
    }

    @ParameterizedTest
    @ValueSource(strings = {"large/t.parquet", "large/t.csv", "large/t.fits"})
    void downloadsEachByteAboutOnce(String name) throws IOException {
        String table = loadTable(copyObject("once", name));

        long fileBytes = Files.size(inputDirectory.resolve(name));
        assertThat(proxy.getObjectByteCount()).isBetween(fileBytes, fileBytes * 11 / 10);
        assertSummary(table, name);
    }

    @Test
    void readsAllPagesOfAListingAndSkipsDirectoryMarkers() throws IOException {
        IntStream.rangeClosed(1, 1100)
                .parallel()
                .forEach(id -> store.putText("many/" + id + ".csv", "id,ra,dec,flux\n" + id + ",1.0,2.0,0.5\n"));
        store.putText("many/100/", "");
        store.putText("many/200_$folder$", "");
        store.putText("many/_300", "");
        AtomicInteger laterPageCount = new AtomicInteger();
        proxy.setFaults(
                request -> request.target().contains("continuation-token") && laterPageCount.getAndIncrement() == 0
                        ? Fault.THROTTLING
                        : Fault.NONE);

        assertThat(client.fetchRows("SELECT COUNT(*), SUM(id) FROM " + loadTable("s3://survey/many/**{00,99}*")))
                .containsExactly(List.of("40", "31180"));
        assertThat(laterPageCount).hasValueGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"large/t.parquet", "large/t.csv"})
    void retriesEveryKindOfFailedResponse(String name) throws IOException {
        AtomicInteger readCount = new AtomicInteger();
        Fault[] faults = EnumSet.range(Fault.NONE, Fault.STALLED_BODY).toArray(Fault[]::new);
        proxy.setFaults(request -> {
            int index = request.isObjectRead() ? readCount.incrementAndGet() : 0;
            return index < faults.length ? faults[index] : Fault.NONE;
        });

        String table = loadTable(copyObject("retried", name));

        assertThat(readCount).hasValueGreaterThan(faults.length);
        assertSummary(table, name);
    }

    @Test
    void completesAfterTheLossOfAWorkerAndItsCache() throws IOException {
        AtomicInteger readCount = new AtomicInteger();
        proxy.setFaults(request -> {
            if (request.isObjectRead() && readCount.incrementAndGet() == 4) {
                cluster.killNodes("worker-1");
            }
            return Fault.NONE;
        });
        try {
            assertSummary(loadTable(copyObject("interrupted", "large/t.csv")), "large/t.csv");
            assertThat(cluster.getNode("worker-1").findProcess()).isEmpty();
        } finally {
            cluster.restartNodes("worker-1");
        }
    }

    @Test
    void namesAnOutageAndResumesAfterIt() throws IOException {
        Path manifest = writeManifest("outage", PREFIX + "formats/t.parquet");
        proxy.setFaults(_ -> Fault.DISCONNECTION);
        assertThatThrownBy(() -> loadManifest(manifest))
                .hasMessageContaining("formats/t.parquet: the request to the object store failed");
        // Only the data: the load is reserved, and its attempts fail.
        store.putText("outage/t.csv", Files.readString(inputDirectory.resolve("formats/t.csv")));
        Path dataManifest = writeManifest("outage", "s3://survey/outage/t.csv");
        proxy.setFaults(request -> request.isObjectRead() ? Fault.INTERNAL_ERROR : Fault.NONE);
        assertThatThrownBy(() -> loadManifest(dataManifest))
                .hasMessageContainingAll("s3://survey/outage/t.csv", "status 500", "repeat the command to resume");

        clearFaults();
        loadManifest(dataManifest);

        assertSummary("outage.t", "formats/t.csv");
    }

    /** The new version has the same size, and may have the same modification time. */
    @ParameterizedTest
    @CsvSource({"changed, 1", "changed, 2", "deleted, 1"})
    void failsWithTheNameOfAnObjectThatChanges(String change, int readNumber) throws IOException {
        String key = "changes/" + change + readNumber + ".csv";
        String text = Files.readString(inputDirectory.resolve("large/t.csv"));
        store.putText(key, text);
        AtomicInteger readCount = new AtomicInteger();
        proxy.setFaults(request -> {
            synchronized (readCount) {
                if (request.isObjectRead() && readCount.incrementAndGet() == readNumber) {
                    if (change.equals("deleted")) {
                        store.deleteObject(key);
                    } else {
                        store.putText(key, text.replace(".5", ".6"));
                    }
                }
            }
            return Fault.NONE;
        });

        assertThatThrownBy(() -> loadTable("s3://survey/" + key))
                .hasMessageContainingAll("s3://survey/" + key, "changed or deleted during the load");
    }

    @Test
    void failsIfAnObjectChangesAfterItsLastRead() {
        store.putText("late/t.csv", "id,ra,dec\n1,1.0,2.0\n");
        AtomicBoolean wasRead = new AtomicBoolean();
        proxy.setFaults(request -> {
            if (request.isObjectRead()) {
                wasRead.set(true);
            } else if (wasRead.get()) {
                store.putText("late/t.csv", "id,ra,dec\n2,1.0,2.0\n");
            }
            return Fault.NONE;
        });

        assertThatThrownBy(() -> loadTable("s3://survey/late/t.csv"))
                .hasMessageContainingAll("s3://survey/late/t.csv", "changed during the load");
    }

    @Test
    void refusesAHatsCatalogWithAMissingPartition() throws IOException {
        store.putDirectory("incomplete", inputDirectory.resolve("hats"));
        store.deleteObject("incomplete/main/dataset/Norder=0/Dir=0/Npix=5.parquet");

        assertThatThrownBy(() -> loadTable("s3://survey/incomplete"))
                .hasMessageContainingAll("s3://survey/incomplete/main/partition_info.csv", "which has no file");
    }

    @ParameterizedTest
    @CsvSource({
        "s3://survey/input/missing.csv, no file matches",
        "s3://survey/input/formats/*.missing, no file matches",
        "s3://missing/*.csv, NoSuchBucket",
        "s3://survey/input/hats/**/Npix*.parquet, margin cache",
        "s3://key:" + S3Server.SECRET_KEY + "@survey/t.csv, without credentials"
    })
    void namesTheCauseOfAnInvalidLocation(String pattern, String expectedMessage) {
        assertThatThrownBy(() -> loadTable(pattern))
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining(S3Server.SECRET_KEY);
    }

    @Test
    void storesAndLogsNoSecret() throws IOException {
        cluster.restartWorkers(Map.of("log.level", "debug", "log.library_level", "debug"));
        try {
            store.putText("logged/t.csv", "id,ra,dec\n1,1.0,2.0\n");
            var _ = loadTable("s3://survey/logged/*.csv");
        } finally {
            cluster.restartWorkers(Map.of());
        }
        try (Stream<Path> paths = Stream.of("metadata-0", "coordinator-0", "worker-0", "worker-1", "worker-2")
                .map(id -> cluster.getNode(id).getLogFile())) {
            for (Path path : paths.toList()) {
                assertHasNoSecret(path);
            }
        }
        try (Stream<Path> paths = Files.walk(cluster.getNode("metadata-0").getDataDirectory())) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                assertHasNoSecret(path);
            }
        }
    }

    /** Returns the location of a copy that no worker has cached. */
    private static String copyObject(String prefix, String name) {
        store.putFile(prefix + "/" + name, inputDirectory.resolve(name));
        return "s3://survey/" + prefix + "/" + name;
    }

    private static void assertHasNoSecret(Path path) throws IOException {
        String contents = Files.readString(path, StandardCharsets.ISO_8859_1);
        assertThat(List.of(S3Server.SECRET_KEY, S3Server.ACCESS_KEY, "Signature="))
                .as("%s", path)
                .noneMatch(contents::contains);
    }

    private static void assertSummary(String table, String name) throws IOException {
        assertThat(client.fetchRows(SUMMARY + table))
                .isEqualTo(client.fetchRows(SUMMARY + loadTable(inputDirectory + "/" + name)));
    }

    /** Returns the table's qualified name. */
    private static String loadTable(String pattern) throws IOException {
        String release = "r" + RELEASE_COUNT.incrementAndGet();
        loadManifest(writeManifest(release, pattern));
        return release + ".t";
    }

    private static Path writeManifest(String release, String pattern) throws IOException {
        return Files.writeString(
                Files.createDirectories(directory.resolve("manifests")).resolve(release + ".yaml"),
                """
                release: %s
                tables:
                  - {name: t, kind: partitioned, files: ["%s"], id_column: id, ra_column: ra, dec_column: dec}
                """.formatted(release, pattern));
    }

    private static void loadManifest(Path manifest) {
        new ReleaseClient(client)
                .loadRelease(new LoadRequest(manifest.toString(), new LoadOptions(2, null, null)), _ -> {});
    }
}
