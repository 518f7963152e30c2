package org.skyshard.testing.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.testing.ProcessCluster;
import org.skyshard.testing.fault.NodeDisks;

/** A cluster with access to an object store, and the releases and commands that the tests of archives use. */
final class ArchivedCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(3);
    static final int ROWS_PER_VERSION = 400;

    final ProcessCluster processes;
    final TapClient client;
    final ReleaseClient releases;

    private final Path inputDirectory;

    ArchivedCluster(Path directory, String endpoint, int coordinatorCount, int workerCount) throws IOException {
        inputDirectory = Files.createDirectories(directory.resolve("input"));
        processes = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                coordinatorCount,
                workerCount,
                Map.of(
                        "s3.endpoint",
                        endpoint,
                        "s3.timeout",
                        "5s",
                        "s3.attempts",
                        "3",
                        "repair.delay",
                        "5s",
                        "repair.deletion_delay",
                        "1s"),
                "-Daws.sharedCredentialsFile="
                        + S3Server.writeCredentials(directory.resolve("credentials"), S3Server.SECRET_KEY));
        client = new TapClient(processes.getUrl(0));
        releases = new ReleaseClient(client);
    }

    ProcessCluster.CommandResult runReleaseCommand(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(Lists.asList("release", arguments));
        command.add("--url=" + processes.getUrl(0));
        return ProcessCluster.runCommand(command.toArray(String[]::new));
    }

    ProcessCluster.CommandResult checkHealth() throws IOException {
        return ProcessCluster.runCommand("cluster", "health", "--dir=" + processes.getDirectory());
    }

    String awaitHealth() {
        return await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> checkHealth().getSuccessfulOutput(), _ -> true);
    }

    /** Loads {@code PREFIX0}, or appends to the preceding version. It has a partitioned, a child and a replicated table, and two indexes. */
    void loadVersion(String prefix, int version, @Nullable Integer replication) throws IOException {
        String name = prefix + version;
        IntFunction<String> position = id -> (id * 37 % 360) + ".5," + (id * 11 % 160 - 80) + ".5";
        Path objects = writeRows(
                name + "_object", "id,ra,dec,code", version, id -> id + "," + position.apply(id) + "," + id % 7);
        Path detections =
                writeRows(name + "_detection", "id,flux", version, id -> id + "," + id % 13 + "\n" + id / 2 + ",1");
        Path visits = writeRows(name + "_visit", "visit_id,seeing", version, id -> id + "," + id % 3);
        loadManifest(
                name,
                version == 0
                        ? """
release: %s
tables:
  - {name: object, kind: partitioned, id_column: id, ra_column: ra, dec_column: dec, indexes: [code], files: '%s'}
  - {name: detection, kind: child, parent: object, parent_id_column: id, files: '%s'}
  - {name: visit, kind: replicated, files: '%s'}
""".formatted(name, objects, detections, visits)
                        : """
release: %s
base: %s
tables: [{name: object, mode: append, files: '%s'}, {name: detection, mode: append, files: '%s'}]
""".formatted(name, prefix + (version - 1), objects, detections),
                new LoadOptions(replication, null, version == 0 ? 0 : null));
    }

    void loadCatalog(String name) throws IOException {
        Path sources = writeRows(name, "id,ra,dec", 0, id -> id + "," + id % 360 + ".25,10.25");
        loadManifest(
                name,
                "catalog: %s\ntables: [{name: source, kind: partitioned, id_column: id, ra_column: ra, dec_column: dec, files: '%s'}]"
                        .formatted(name, sources),
                LoadOptions.DEFAULT);
    }

    void loadValueAddedCatalog(String name, String parent) throws IOException {
        Path redshifts = writeRows(name, "id,z", 0, id -> id + "," + id % 5);
        loadManifest(
                name,
                "catalog: %s\ntables: [{name: photoz, kind: child, parent: %s.object, parent_id_column: id, files: '%s'}]"
                        .formatted(name, parent, redshifts),
                LoadOptions.DEFAULT);
    }

    /** Compares a scan, a join, both indexes and the replicated table with the rows that {@link #loadVersion} writes. */
    void checkVersion(String prefix, int version) {
        String name = prefix + version;
        int rowCount = (version + 1) * ROWS_PER_VERSION;
        assertThat(client.fetchRows("SELECT id, code FROM " + name + ".object ORDER BY id"))
                .isEqualTo(IntStream.range(0, rowCount)
                        .mapToObj(id -> List.of("" + id, "" + id % 7))
                        .toList());
        checkValue(
                "SELECT SUM(d.flux) FROM %1$s.object AS o JOIN %1$s.detection AS d ON d.id = o.id".formatted(name),
                IntStream.range(0, rowCount).map(id -> id % 13 + 1).sum());
        checkValue("SELECT code FROM " + name + ".object WHERE id = " + (rowCount - 2), (rowCount - 2) % 7);
        checkValue("SELECT COUNT(*) FROM " + name + ".object WHERE code = 0", Math.ceilDiv(rowCount, 7));
        checkValue(
                "SELECT MAX(visit_id + seeing) FROM " + name + ".visit",
                IntStream.range(0, ROWS_PER_VERSION)
                        .map(id -> id + id % 3)
                        .max()
                        .orElseThrow());
    }

    void checkValue(String sql, int expectedValue) {
        assertThat(client.fetchRows(sql)).as(sql).containsExactly(List.of("" + expectedValue));
    }

    /** Returns the stored files of chunks, indexes and replicated tables. */
    List<Path> listReplicas() {
        return processes.listNodeIds(NodeRole.WORKER).stream()
                .flatMap(id ->
                        NodeDisks.listFiles(
                                processes.getNode(id).getDataDirectory().resolve("files/releases"))
                                .stream())
                .filter(file -> file.toString().endsWith(".parquet"))
                .toList();
    }

    /** Returns the number of copies of each file of a chunk or index, by its name. */
    Multiset<String> countReplicas() {
        return listReplicas().stream()
                .map(file -> file.toString().replaceFirst(".*/files/releases/", ""))
                .filter(name -> !name.contains("/visit/"))
                .collect(Collectors.toCollection(HashMultiset::create));
    }

    void awaitReplicaCount(int replicaCount) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(countReplicas().entrySet())
                        .isNotEmpty()
                        .allMatch(entry -> entry.getCount() == replicaCount));
    }

    void dropAllReleases() {
        releases.listReleases().stream()
                .sorted(Comparator.comparing(release -> release.parentHash().isEmpty()))
                .forEach(release -> releases.dropRelease(release.name()));
        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(listReplicas()).isEmpty());
    }

    private Path writeRows(String name, String header, int version, IntFunction<String> formatter) throws IOException {
        return Files.writeString(
                inputDirectory.resolve(name + ".csv"),
                IntStream.range(version * ROWS_PER_VERSION, (version + 1) * ROWS_PER_VERSION)
                        .mapToObj(formatter)
                        .collect(Collectors.joining("\n", header + "\n", "\n")));
    }

    private void loadManifest(String name, String text, LoadOptions options) throws IOException {
        releases.loadRelease(
                new LoadRequest(
                        Files.writeString(inputDirectory.resolve(name + ".yaml"), text)
                                .toString(),
                        options),
                _ -> {});
        releases.publishRelease(name);
    }

    @Override
    public void close() {
        client.close();
        processes.close();
    }
}
