package org.skyshard.testing.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.testing.fault.NodeDisks;
import org.skyshard.testing.s3.S3Proxy.Fault;
import org.skyshard.testing.s3.S3Proxy.Request;

/** Archives and restores in one cluster, with faults of the object store. */
class ArchiveTest {
    @TempDir
    static Path directory;

    private static S3Server store;
    private static S3Proxy proxy;
    private static ArchivedCluster cluster;

    private final String prefix = "archive-" + UUID.randomUUID();
    private final String url = "s3://" + S3Server.BUCKET + "/" + prefix;

    @BeforeAll
    static void startServers() throws IOException {
        store = new S3Server(directory.resolve("store"));
        proxy = new S3Proxy(store.getPort());
        cluster = new ArchivedCluster(directory, proxy.getUrl(), 2, 3);
    }

    @AfterAll
    static void stopServers() throws IOException {
        cluster.close();
        proxy.close();
        store.close();
        for (Path log : NodeDisks.listFiles(cluster.processes.getDirectory().resolve("logs"))) {
            assertThat(log).content(StandardCharsets.ISO_8859_1).doesNotContain(S3Server.SECRET_KEY);
        }
    }

    @AfterEach
    void dropReleases() {
        proxy.setFaults(_ -> Fault.NONE);
        cluster.dropAllReleases();
    }

    private void archiveRelease(String name) {
        var _ = cluster.releases.archiveRelease(name, url, _ -> {});
    }

    private Multiset<String> recordUploads(Function<Request, Fault> faults) {
        Multiset<String> targets = ConcurrentHashMultiset.create();
        proxy.setFaults(request -> {
            Fault fault = faults.apply(request);
            if (isUpload(request) && fault == Fault.NONE) {
                targets.add(request.target());
            }
            return fault;
        });
        return targets;
    }

    private static boolean isUpload(Request request) {
        return request.method().equals("PUT") && request.target().contains("/files/");
    }

    private String findChunkKey(int index) {
        return store.listKeys(prefix + "/files/").stream()
                .filter(key -> key.contains("/object/rows/"))
                .toList()
                .get(index);
    }

    @Test
    void sharesFilesInTheArchiveAndAfterARestoreIntoTheClusterThatDroppedThem() throws IOException {
        Multiset<String> uploads = recordUploads(_ -> Fault.NONE);
        for (int version = 0; version < 3; version++) {
            cluster.loadVersion("v", version, null);
            archiveRelease("v" + version);
        }
        int replicaCount = cluster.countReplicas().size();
        List<String> keys = store.listKeys(prefix);
        assertThat(uploads)
                .doesNotHaveDuplicates()
                .hasSize(cluster.countReplicas().elementSet().size() + 1);

        cluster.dropAllReleases();
        assertThat(store.listKeys(prefix)).isEqualTo(keys);
        assertThat(cluster.runReleaseCommand("restore", url, "--publish").getSuccessfulOutput())
                .contains("Published v2", "skyshard release publish v0");
        assertThat(cluster.countReplicas()).hasSize(replicaCount);
        IntStream.range(0, 3).forEach(version -> cluster.checkVersion("v", version));
        cluster.checkValue("SELECT COUNT(*) FROM object", 3 * ArchivedCluster.ROWS_PER_VERSION);
        assertThat(cluster.runReleaseCommand("restore", url).getSuccessfulOutput())
                .contains("v1 is already in this cluster");

        uploads.clear();
        cluster.loadVersion("v", 3, null);
        archiveRelease("v3");
        assertThat(uploads).hasSize(cluster.countReplicas().elementSet().size() - replicaCount / 3);

        cluster.dropAllReleases();
        for (int version : List.of(3, 1)) {
            var _ = cluster.runReleaseCommand("restore", url, "--release=v" + version)
                    .getSuccessfulOutput();
            cluster.checkVersion("v", version);
        }
        cluster.releases.dropRelease("v3");
        assertThat(cluster.releases.verifyRelease("v1")).isEmpty();
        cluster.checkVersion("v", 1);
    }

    @Test
    void archivesAndRestoresThroughEveryKindOfFailedReply() throws IOException {
        cluster.loadVersion("v", 0, null);
        Map<String, AtomicInteger> countsByMethod = new ConcurrentHashMap<>();
        Fault[] faults = Fault.values();
        proxy.setFaults(request -> {
            int index = request.target().contains("/files/")
                    ? countsByMethod
                            .computeIfAbsent(request.method(), _ -> new AtomicInteger())
                            .incrementAndGet()
                    : 0;
            return index < faults.length ? faults[index] : Fault.NONE;
        });

        archiveRelease("v0");
        cluster.dropAllReleases();
        assertThat(countsByMethod.get("PUT")).hasValueGreaterThan(faults.length);
        countsByMethod.clear();
        var _ = cluster.runReleaseCommand("restore", url).getSuccessfulOutput();

        assertThat(countsByMethod.get("GET")).hasValueGreaterThan(faults.length);
        cluster.checkVersion("v", 0);
        assertThat(cluster.awaitHealth()).containsPattern("v0 +verified +" + url);
    }

    @Test
    void resumesAfterAnOutageAndTheLossOfItsCoordinatorAndAWorker() throws Exception {
        cluster.loadVersion("v", 0, null);
        AtomicInteger uploadCount = new AtomicInteger();
        AtomicBoolean hasOutage = new AtomicBoolean(true);
        Multiset<String> uploads =
                recordUploads(request -> isUpload(request) && uploadCount.incrementAndGet() > 5 && hasOutage.get()
                        ? Fault.THROTTLING
                        : Fault.NONE);
        try (ReleaseClient other = new ReleaseClient(cluster.processes.getUrl(1))) {
            assertThatThrownBy(() -> other.archiveRelease("v0", url, status -> {
                        if (status.message().contains("503")) {
                            cluster.processes.killNodes("coordinator-1", "worker-1");
                        }
                    }))
                    .hasMessageContaining("the archive continues in the cluster");
            assertThatThrownBy(() -> cluster.releases.setReplication("v0", 1, () -> {}))
                    .hasMessageContaining("needs a verified archive");
            hasOutage.set(false);

            await().atMost(ArchivedCluster.TIMEOUT)
                    .until(() ->
                            cluster.releases.listReleases().getFirst().archive().equals(url));
        } finally {
            cluster.processes.restartNodes();
        }
        assertThat(uploads).doesNotHaveDuplicates();
        var _ = cluster.awaitHealth();
    }

    @Test
    void reportsDamageAndRepairsItOnRequest() throws IOException {
        cluster.loadVersion("v", 0, null);
        archiveRelease("v0");
        String damagedKey = findChunkKey(0);
        String missingKey = findChunkKey(1);
        store.flipMiddleBit(damagedKey);
        store.deleteObject(missingKey);

        assertThat(cluster.checkHealth().errorOutput())
                .contains("the archive of release v0 is damaged", damagedKey, missingKey);
        assertThat(cluster.releases.verifyRelease("v0"))
                .singleElement()
                .asString()
                .contains(damagedKey, missingKey);
        assertThatThrownBy(() -> cluster.releases.setReplication("v0", 1, () -> {}))
                .hasMessageContaining(damagedKey);
        Multiset<String> uploads = recordUploads(_ -> Fault.NONE);
        archiveRelease("v0");
        assertThat(uploads).hasSize(2);
        var _ = cluster.awaitHealth();

        for (String directoryName : List.of("/releases/", "/manifests/")) {
            String key = store.listKeys(prefix + directoryName).getFirst();
            store.flipMiddleBit(key);
            assertThat(cluster.checkHealth().errorOutput()).contains(key + " is damaged");
            archiveRelease("v0");
        }
        var _ = cluster.awaitHealth();
    }

    @Test
    void neitherServesNorRestoresADamagedFile() throws IOException {
        cluster.loadVersion("v", 0, null);
        archiveRelease("v0");
        String key = findChunkKey(0);
        byte[] contents = store.getBytes(key);
        store.flipMiddleBit(key);
        String name = key.substring((prefix + "/files/").length());
        for (Path file : cluster.listReplicas()) {
            if (file.endsWith(name)) {
                Files.delete(file);
            }
        }

        assertThat(cluster.releases.verifyRelease("v0")).hasSize(4).allMatch(problem -> problem.contains(key));
        assertThat(cluster.countReplicas()).doesNotContain(name);
        store.putBytes(key, contents);
        await().atMost(ArchivedCluster.TIMEOUT)
                .until(() -> cluster.countReplicas().count(name) == 3);
        cluster.checkVersion("v", 0);

        cluster.dropAllReleases();
        store.flipMiddleBit(key);
        assertThat(cluster.runReleaseCommand("restore", url, "--publish").errorOutput())
                .contains(key + " is damaged", "repeat the command");
        assertThat(cluster.releases.listReleases())
                .singleElement()
                .matches(release -> release.state() == ReleaseState.LOADING);
        store.putBytes(key, contents);
        proxy.setFaults(request -> request.isObjectRead()
                        && request.target().contains("/files/")
                        && !request.target().endsWith(key)
                ? Fault.INTERNAL_ERROR
                : Fault.NONE);
        var _ = cluster.runReleaseCommand("restore", url, "--publish").getSuccessfulOutput();
        cluster.checkVersion("v", 0);
    }

    /** The change of the file keeps its size and time, so only the workers that are about to delete their replicas find it. */
    @Test
    void keepsTheReplicasOfAFileWhoseArchivedCopyIsDamaged(@TempDir Path archive) throws IOException {
        cluster.loadVersion("v", 0, null);
        String fileUrl = archive.resolve("an archive").toUri().toString();
        var _ = cluster.runReleaseCommand("archive", "v0", fileUrl).getSuccessfulOutput();
        Path file = NodeDisks.listFiles(archive).stream()
                .filter(path -> path.toString().contains("/object/rows/"))
                .findFirst()
                .orElseThrow();
        String name = archive.resolve("an archive/files").relativize(file).toString();
        FileTime modificationTime = Files.getLastModifiedTime(file);
        NodeDisks.flipMiddleBit(file);
        Files.setLastModifiedTime(file, modificationTime);

        var _ = cluster.releases.setReplication("v0", 1, () -> {});
        String chunkSuffix = "/" + file.getFileName();
        await().atMost(ArchivedCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.countReplicas().entrySet())
                        .allMatch(entry ->
                                entry.getCount() == 1 || entry.getElement().endsWith(chunkSuffix)));
        await().atMost(ArchivedCluster.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(cluster.checkHealth().errorOutput()).contains(name));
        assertThat(cluster.countReplicas().count(name)).isEqualTo(3);

        var _ = cluster.releases.archiveRelease("v0", fileUrl, _ -> {});
        cluster.awaitReplicaCount(1);
    }

    @Test
    void keepsTheFilesThatAnotherVersionNeedsMoreOften() throws IOException {
        cluster.loadVersion("v", 0, null);
        Multiset<String> baseReplicas = cluster.countReplicas();
        cluster.loadVersion("v", 1, null);
        archiveRelease("v1");

        var _ = cluster.releases.setReplication("v1", 1, () -> {});
        await().atMost(ArchivedCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.countReplicas().entrySet())
                        .allMatch(entry -> entry.getCount() == (baseReplicas.contains(entry.getElement()) ? 3 : 1)));
        assertThatThrownBy(() -> cluster.loadVersion("v", 2, null))
                .hasMessageContaining("would have one replica and no archive");
        assertThatThrownBy(() -> cluster.loadValueAddedCatalog("pz", "v1"))
                .hasMessageContaining("would have one replica and no archive");
        cluster.checkVersion("v", 0);

        cluster.releases.dropRelease("v0");
        cluster.awaitReplicaCount(1);
        assertThat(cluster.runReleaseCommand("set", "v1", "--replication=2").getSuccessfulOutput())
                .contains("each chunk has 2 replica(s).");
        cluster.loadVersion("v", 2, null);
        cluster.awaitReplicaCount(2);
        cluster.checkVersion("v", 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://key:" + S3Server.SECRET_KEY + "@survey/x",
                "s3://survey/x?secret=" + S3Server.SECRET_KEY,
                "https://" + S3Server.SECRET_KEY,
                "file://" + S3Server.SECRET_KEY + "/x",
                "s3://survey/../x",
                "s3://",
                "/tmp/x"
            })
    void refusesAMalformedUrlWithoutQuotingIt(String malformedUrl) {
        for (Runnable command : List.<Runnable>of(
                () -> cluster.releases.archiveRelease("v0", malformedUrl, _ -> {}),
                () -> cluster.releases.listArchivedReleases(malformedUrl, List.of()))) {
            assertThatThrownBy(command::run)
                    .hasMessageContaining("the archive's URL must be")
                    .hasMessageNotContaining(S3Server.SECRET_KEY);
        }
    }

    @Test
    void namesAMissingBucketAnEmptyArchiveAndADataDirectory() throws IOException {
        cluster.loadVersion("v", 0, null);
        String dataUrl = cluster.processes
                .getNode("worker-0")
                .getDataDirectory()
                .resolve("archive")
                .toUri()
                .toString();

        assertThatThrownBy(() -> cluster.releases.archiveRelease("v0", "s3://absent/x", _ -> {}))
                .hasMessageContaining("s3://absent/x");
        assertThatThrownBy(() -> cluster.releases.listArchivedReleases(url, List.of()))
                .hasMessageContaining("has no completely archived release");
        assertThatThrownBy(() -> cluster.releases.archiveRelease("v0", dataUrl, _ -> {}))
                .hasMessageContaining("is in a data directory of worker-0");
        assertThat(cluster.releases.listReleases().getFirst().archive()).isEmpty();
    }
}
