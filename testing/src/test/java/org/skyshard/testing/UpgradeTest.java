package org.skyshard.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.cli.cluster.ClusterLayout;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cli.release.ReleaseExporter;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.metadata.MemberStorage;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.coordinator.release.ReleaseContents;
import org.skyshard.coordinator.release.RestoreRequest;

/**
 * Starts a cluster on the workers' files and the metadata backup or directory of a released commit. The archives come from {@code
 * tools/write_upgrade_fixture.py}, and are never rewritten.
 */
class UpgradeTest {
    record StoredJob(String id, String phase, String result) {}

    /** The CSV results that the released commit returned. */
    record Expected(Map<String, String> queries, List<StoredJob> jobs) {}

    @ParameterizedTest
    @CsvSource({
        "290be1d, true",
        "1eedaa4, true",
        "202bcee, true",
        "202bcee, false",
        "295433e3, true",
        "295433e3, false",
        "2c5af1cb, true",
        "2c5af1cb, false",
        "68db5a18, true",
        "68db5a18, false"
    })
    @Timeout(240)
    void opensTheReleaseAndJobsOfAReleasedCommit(String commit, boolean restoresBackup, @TempDir Path directory)
            throws Exception {
        extractArchive(commit, directory);
        Expected expected =
                new ObjectMapper().readValue(directory.resolve("expected.json").toFile(), Expected.class);
        ClusterLayout layout = ClusterLayout.findLayout(directory).orElseThrow();
        if (restoresBackup) {
            LocalFileStore.deleteTree(directory.resolve("data/metadata-0"));
            new MemberStorage(directory.resolve("data/metadata-0")).restoreBackup(directory.resolve("metadata.backup"));
        }
        try (ProcessCluster cluster =
                        ProcessCluster.startCluster(directory, 1, 1, layout.workerCount(), layout.settings());
                TapClient client = new TapClient(cluster.getUrl(0))) {
            assertThat(ProcessCluster.runCommand("release", "verify", "dr1", "--url", client.getBaseUrl())
                            .getSuccessfulOutput())
                    .contains("intact");
            assertThat(expected.queries()).isNotEmpty();
            verifyQueries(client, expected.queries());
            assertThat(expected.jobs())
                    .extracting(StoredJob::phase)
                    .contains("PENDING", "QUEUED", "EXECUTING", "COMPLETED", "ERROR", "ABORTED");
            for (StoredJob job : expected.jobs()) {
                verifyJob(client, job);
            }
            if (restoresBackup) {
                verifyDerivedReleases(client, expected, directory.resolve("export"));
            } else {
                verifyRestore(
                        client, expected, directory.resolve("archive").toUri().toString());
            }
        }
    }

    private static void verifyQueries(TapClient client, Map<String, String> resultsByQuery) throws IOException {
        for (Map.Entry<String, String> query : resultsByQuery.entrySet()) {
            assertThat(readText(client.executeQuery(new TapQuery(query.getKey(), "csv"))))
                    .as(query.getKey())
                    .isEqualToNormalizingNewlines(query.getValue());
        }
    }

    /** Replaces each table of the stored release by its own rows. */
    private static void verifyDerivedReleases(TapClient client, Expected expected, Path exportDirectory)
            throws IOException {
        ReleaseClient releases = new ReleaseClient(client);
        new ReleaseExporter(releases, "dr1", exportDirectory).exportRelease((_, _) -> {});
        for (ReleaseContents.Table table : releases.getSummary("dr1").tables()) {
            Path manifest = Files.writeString(
                    exportDirectory.resolve("derived.yaml"),
                    "{release: new_#, base: dr1, tables: {name: #, mode: replace, files: #/*.parquet}}"
                            .replace("#", table.name()));
            releases.publishRelease(releases.loadRelease(new LoadRequest(manifest.toString(), null), _ -> {})
                    .release());
            verifyQueries(client, Maps.filterKeys(expected.queries(), query -> !query.contains("TAP_SCHEMA")));
        }
    }

    /** Archives, drops and restores all stored releases and catalogs. */
    private static void verifyRestore(TapClient client, Expected expected, String url) throws IOException {
        ReleaseClient releases = new ReleaseClient(client);
        List<ReleaseStatus> stored = releases.listReleases().stream()
                .sorted(Comparator.comparing(ReleaseStatus::external).thenComparing(ReleaseStatus::current))
                .toList();
        stored.forEach(release -> releases.archiveRelease(release.name(), url, _ -> {}));
        assertThat(stored.reversed()).allMatch(release -> releases.dropRelease(release.name()));
        releases.listArchivedReleases(url, List.of())
                .forEach(release -> releases.restoreRelease(
                        new RestoreRequest(url, release.name(), release.originHash(), null), _ -> {}));
        stored.stream()
                .filter(release -> release.state() == ReleaseState.PUBLISHED)
                .forEach(release -> releases.publishRelease(release.name()));
        verifyQueries(client, expected.queries());
    }

    private static void verifyJob(TapClient client, StoredJob job) throws Exception {
        if (!List.of("QUEUED", "EXECUTING").contains(job.phase())) {
            assertThat(client.getJob(job.id()).phase()).isEqualTo(job.phase());
        }
        if (job.phase().equals("PENDING")) {
            startJob(client, job.id());
        }
        if (job.phase().equals("ERROR")) {
            assertThat(client.getJob(job.id()).error()).hasMessageContaining("absent");
        } else if (!job.phase().equals("ABORTED")) {
            var _ = client.waitForJob(job.id()).checkCompleted();
            assertThat(readText(client.openResult(job.id())))
                    .as("the result of a job stored in phase %s", job.phase())
                    .isEqualToNormalizingNewlines(job.result());
        }
    }

    private static void startJob(TapClient client, String jobId) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(client.getBaseUrl() + "/tap/async/" + jobId + "/phase"))
                    .header("Content-Type", "application/x-www-form-urlencoded")
                    .POST(HttpRequest.BodyPublishers.ofString("PHASE=RUN"))
                    .build();
            assertThat(http.send(request, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(303);
        }
    }

    private static String readText(TapResult result) throws IOException {
        try (result) {
            return new String(result.body().readAllBytes(), UTF_8);
        }
    }

    private static void extractArchive(String commit, Path directory) throws IOException {
        try (ZipInputStream archive =
                new ZipInputStream(UpgradeTest.class.getResourceAsStream("/testing/upgrade/" + commit + ".zip"))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                Path path = directory.resolve(entry.getName());
                Files.createDirectories(path.getParent());
                Files.copy(archive, path);
            }
        }
    }
}
