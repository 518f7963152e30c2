package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.registry.KnownWorkers;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.StoreGeneration;
import org.skyshard.testing.ProcessCluster;

/** Places files on a worker that no coordinator knows of, as a hedged write does whose coordinator stops. */
class JobFileCollectionTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    @TempDir
    Path backupDirectory;

    private ProcessCluster cluster;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    private void runCommand(String... arguments) throws IOException {
        var _ = ProcessCluster.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory))
                        .toArray(String[]::new))
                .getSuccessfulOutput();
    }

    private String completeJob() {
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            String jobId = client.submitJob(new TapQuery("SELECT 1 AS n", "csv"));
            client.waitForJob(jobId).checkCompleted();
            return jobId;
        }
    }

    private Path getJobDirectory(String jobId) {
        return cluster.getNode("worker-0").getDataDirectory().resolve("files/jobs/" + jobId);
    }

    /** Returns the ID of a new job whose record and files are gone. */
    private String deleteCompletedJob() throws IOException {
        String jobId = completeJob();
        try (TapClient client = new TapClient(cluster.getUrl(0));
                ZooKeeperStore store =
                        new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
            client.deleteJob(jobId);
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> store.getValue(JobIds.getRecordPath(jobId)).isEmpty()
                            && Files.notExists(getJobDirectory(jobId)));
        }
        return jobId;
    }

    /** Returns once the worker has deleted an unlisted file of a deleted job, which takes a pass over its directories. */
    private void awaitCollectionOfDeletedJob() throws IOException {
        String jobId = deleteCompletedJob();
        for (int passIndex = 0; passIndex < 2; passIndex++) {
            Path source = backupDirectory.resolve(jobId);
            Files.createFile(Files.createDirectories(source.resolve("upload")).resolve("hedged"));
            Files.move(source, getJobDirectory(jobId));
            await().atMost(TIMEOUT).until(() -> Files.notExists(getJobDirectory(jobId)));
        }
    }

    private void checkLostJobKeepsFiles(String jobId) throws IOException {
        awaitCollectionOfDeletedJob();
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            assertThat(client.listJobs(10)).noneMatch(job -> job.id().equals(jobId));
        }
        assertThat(NodeDisks.listFiles(getJobDirectory(jobId))).isNotEmpty();
    }

    /** Must precede any forced start, after which each election replaces the generation. */
    private void checkStartFromOldDisks() throws IOException {
        List<String> memberIds = cluster.listNodeIds(NodeRole.METADATA);
        cluster.killAllNodes();
        for (String id : memberIds) {
            NodeDisks.replaceContents(
                    cluster.getNode(id).getDataDirectory(), Files.createDirectory(backupDirectory.resolve(id)));
        }
        runCommand("cluster", "start");
        String laterId = completeJob();
        awaitCollectionOfDeletedJob();
        cluster.killAllNodes();
        for (String id : memberIds) {
            NodeDisks.replaceContents(
                    backupDirectory.resolve(id), cluster.getNode(id).getDataDirectory());
        }
        runCommand("cluster", "start");
        Path receiptFile = cluster.getNode("worker-0").getDataDirectory().resolve("skyshard-report-receipt");
        byte[] receipt = Files.readAllBytes(receiptFile);
        await().atMost(TIMEOUT).until(() -> !Arrays.equals(receipt, Files.readAllBytes(receiptFile)));
        checkLostJobKeepsFiles(laterId);
    }

    @Test
    void keepsWhatOnlyNewerMetadataLists() throws IOException {
        cluster = ProcessCluster.startCluster(
                directory, 1, 1, 1, Map.of("repair.deletion_delay", "0s", "job.sweep_interval", "200ms"));
        Path memberDirectory = cluster.getNode("metadata-0").getDataDirectory();
        String earlierId = completeJob();
        Path backup = backupDirectory.resolve("metadata.zip");
        runCommand("metadata", "backup", backup.toString());
        Path oldCopy = Files.createDirectory(backupDirectory.resolve("old"));
        cluster.killAllNodes();
        NodeDisks.replaceContents(memberDirectory, oldCopy);
        runCommand("cluster", "start");
        checkUnidentifiedPart(earlierId, true);
        String laterId = completeJob();
        cluster.killAllNodes();

        // Without its receipt, the worker is like one that has sent no report since the copy.
        Files.deleteIfExists(cluster.getNode("worker-0").getDataDirectory().resolve("skyshard-report-receipt"));
        NodeDisks.replaceContents(oldCopy, memberDirectory);
        runCommand("cluster", "start");
        checkLostJobKeepsFiles(laterId);

        cluster.killAllNodes();
        Path unlistedPart = Files.createFile(
                Files.createDirectories(getJobDirectory(earlierId).resolve("result-2"))
                        .resolve("part_2"));
        cluster.wipeNode("metadata-0");
        var _ = ProcessCluster.runCommand("metadata", "restore", "--member-dir=" + memberDirectory, backup.toString())
                .getSuccessfulOutput();
        runCommand("cluster", "start");
        try (ZooKeeperStore metadata =
                new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
            JobStore store = new JobStore(metadata, null, null);
            var _ = store.updateRecord(earlierId, record -> record.setDestructionTime(1));
            await().atMost(TIMEOUT)
                    .until(() -> store.findRecord(earlierId).orElseThrow().getDestructionTime() > 1);
        }
        awaitCollectionOfDeletedJob();
        assertThat(unlistedPart).exists();
        checkUnidentifiedPart(earlierId, false);
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            client.waitForJob(earlierId).checkCompleted();
            client.deleteJob(earlierId);
        }
        await().atMost(TIMEOUT).until(() -> Files.notExists(getJobDirectory(earlierId)));
    }

    @Test
    void postponesAJobThatIsOverdueAtARestartOfAllMembers() throws IOException {
        cluster = ProcessCluster.startCluster(directory, 1, 1, 1, Map.of("job.sweep_interval", "200ms"));
        String jobId = completeJob();
        cluster.killNodes("coordinator-0");
        try (ZooKeeperStore metadata =
                new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
            var _ = new JobStore(metadata, null, null).updateRecord(jobId, record -> record.setDestructionTime(1));
        }
        cluster.killAllNodes();
        runCommand("cluster", "start");
        try (ZooKeeperStore metadata =
                new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
            JobStore store = new JobStore(metadata, null, null);
            await().atMost(TIMEOUT)
                    .until(() -> store.findRecord(jobId)
                            .filter(record -> record.getDestructionTime() == 1)
                            .isEmpty());
            assertThat(store.findRecord(jobId))
                    .hasValueSatisfying(
                            record -> assertThat(record.getDeleted()).isFalse());
        }
    }

    /** The jobs become due after the restart, and no worker has a receipt that proves the rollback. */
    @Test
    void expiresNoJobThatOnlyNewerMetadataHasExtendedOrMadeATable() throws Exception {
        cluster = ProcessCluster.startCluster(directory, 1, 1, 1, Map.of("job.sweep_interval", "200ms"));
        String extendedId = completeJob();
        String shortenedId = completeJob();
        for (String id : List.of(extendedId, shortenedId)) {
            postForm("/" + id + "/destruction", "DESTRUCTION=2999-01-01T00:00:00Z");
            postForm("/" + id + "/destruction", "DESTRUCTION=" + Instant.now().plus(Duration.ofHours(1)));
        }
        String tableId = postForm("", "LANG=ADQL&QUERY=CREATE+TABLE+mydb.t+AS+SELECT+1+AS+n");
        Path memberDirectory = cluster.getNode("metadata-0").getDataDirectory();
        cluster.killAllNodes();
        NodeDisks.replaceContents(memberDirectory, backupDirectory);
        runCommand("cluster", "start");
        Instant extendedTime = Instant.now().plus(Duration.ofDays(3)).truncatedTo(ChronoUnit.SECONDS);
        postForm("/" + extendedId + "/destruction", "DESTRUCTION=" + extendedTime);
        postForm("/" + tableId + "/phase", "PHASE=RUN");
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            client.waitForJob(tableId).checkCompleted();
        }
        cluster.killAllNodes();
        Files.deleteIfExists(cluster.getNode("worker-0").getDataDirectory().resolve("skyshard-report-receipt"));
        NodeDisks.replaceContents(backupDirectory, memberDirectory);
        runCommand("cluster", "start");

        try (ZooKeeperStore metadata =
                new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
            JobStore store = new JobStore(metadata, null, null);
            StoreGeneration generation = new StoreGeneration(metadata);
            var _ = generation.fetchCurrentToken();
            long restartMillis = generation.fetchExpiryEndTime(System.currentTimeMillis(), 0)
                    - Duration.ofDays(1).toMillis();
            for (String id : List.of(extendedId, shortenedId, tableId)) {
                var _ = store.updateRecord(id, record -> record.setDestructionTime(restartMillis + 1));
                await().atMost(TIMEOUT)
                        .until(() -> store.findRecord(id)
                                .filter(record -> record.getDestructionTime() == restartMillis + 1)
                                .isEmpty());
            }
            for (String id : List.of(extendedId, tableId)) {
                assertThat(store.findRecord(id))
                        .hasValueSatisfying(record -> assertThat(record.getDestructionTime())
                                .isGreaterThanOrEqualTo(extendedTime.toEpochMilli()));
            }
            assertThat(store.findRecord(shortenedId).orElseThrow().getDeleted()).isTrue();
            endFileRetention(store, shortenedId);
        }
        await().atMost(TIMEOUT).until(() -> Files.notExists(getJobDirectory(shortenedId)));
        assertThat(NodeDisks.listFiles(getJobDirectory(extendedId))).isNotEmpty();
    }

    /** Newer metadata may have extended the job without a marker, as version 0.4.0 does. An absent worker of the only domain delays no expiry. */
    @Test
    void keepsTheFilesOfAnExpiredEarlierJobForTheRetentionPeriod() throws Exception {
        cluster = ProcessCluster.startCluster(
                directory, 1, 1, 1, Map.of("repair.deletion_delay", "0s", "job.sweep_interval", "200ms"));
        String jobId = completeJob();
        String shortenedId = completeJob();
        List<Path> files = NodeDisks.listFiles(getJobDirectory(jobId));
        cluster.killAllNodes();
        long stopMillis = System.currentTimeMillis();
        runCommand("cluster", "start");

        try (ZooKeeperStore metadata =
                        new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null);
                TapClient client = new TapClient(cluster.getUrl(0))) {
            JobStore store = new JobStore(metadata, null, null);
            var _ = store.getGeneration().fetchCurrentToken();
            long restartMillis = store.getGeneration().fetchExpiryEndTime(System.currentTimeMillis(), 0)
                    - Duration.ofDays(1).toMillis();
            var _ = store.updateRecord(jobId, record -> record.setDestructionTime(restartMillis + 1));
            await().atMost(TIMEOUT).until(() -> client.listJobs(10).size() == 1);
            awaitCollectionOfDeletedJob();
            assertThat(NodeDisks.listFiles(getJobDirectory(jobId))).isNotEmpty().isEqualTo(files);
            assertThat(store.findRecord(jobId).orElseThrow().getFileRetentionEndTime())
                    .isGreaterThanOrEqualTo(stopMillis + Duration.ofDays(7).toMillis());
            endFileRetention(store, jobId);
            await().atMost(TIMEOUT)
                    .until(() -> Files.notExists(getJobDirectory(jobId))
                            && store.findRecord(jobId).isEmpty());

            metadata.commit(new MetadataOperation.Create(
                    "/cluster/workers/absent",
                    KnownWorkers.findDomain(metadata, "worker-0").orElseThrow().getBytes(StandardCharsets.UTF_8)));
            postForm(
                    "/" + shortenedId + "/destruction",
                    "DESTRUCTION=" + Instant.now().plusSeconds(2));
            await().atMost(TIMEOUT).until(() -> Files.notExists(getJobDirectory(shortenedId)));
        }
    }

    @Test
    void extendsAJobWithTheMarkerReplicasThatCanBeStored() throws Exception {
        cluster = ProcessCluster.startCluster(directory, 1, 1, 2, Map.of());
        String jobId = completeJob();
        postForm("/" + jobId + "/destruction", "DESTRUCTION=" + Instant.now().plus(Duration.ofHours(1)));
        cluster.stopNodes("worker-1");
        checkExtension(jobId, Duration.ofDays(1));
        Path markerDirectory = getJobDirectory(jobId).resolve("retention");
        await().atMost(TIMEOUT)
                .until(() -> Files.exists(markerDirectory)
                        && !NodeDisks.listFiles(markerDirectory).isEmpty());
        cluster.killNodes("worker-0");
        checkExtension(jobId, Duration.ofDays(2));
    }

    private static void endFileRetention(JobStore store, String jobId) {
        var _ = store.updateRecord(jobId, record -> record.setFileRetentionEndTime(1));
    }

    private void checkExtension(String jobId, Duration lifetime) throws Exception {
        Instant time = Instant.now().plus(lifetime).truncatedTo(ChronoUnit.SECONDS);
        postForm("/" + jobId + "/destruction", "DESTRUCTION=" + time);
        try (ZooKeeperStore metadata =
                new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
            assertThat(new JobStore(metadata, null, null).findRecord(jobId))
                    .hasValueSatisfying(
                            record -> assertThat(record.getDestructionTime()).isEqualTo(time.toEpochMilli()));
        }
    }

    @Test
    @ExpectedToFail(value = "N17", withExceptions = AssertionError.class)
    void collectsUnlistedFileOfAJobThatWasDeletedBeforeARestartOfAllMembers() throws IOException {
        cluster = ProcessCluster.startCluster(directory, 1, 1, 1, Map.of("repair.deletion_delay", "0s"));
        String jobId = deleteCompletedJob();
        cluster.killAllNodes();
        Files.createFile(Files.createDirectories(getJobDirectory(jobId).resolve("upload"))
                .resolve("hedged"));
        runCommand("cluster", "start");

        awaitCollectionOfDeletedJob();

        assertThat(getJobDirectory(jobId)).doesNotExist();
    }

    /** Posts to {@code path} below the job list, and returns the ID of the job to which the response redirects. */
    private String postForm(String path, String form) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpResponse<String> response = client.send(
                    HttpRequest.newBuilder(URI.create(cluster.getUrl(0) + "/tap/async" + path))
                            .header("Content-Type", "application/x-www-form-urlencoded")
                            .POST(HttpRequest.BodyPublishers.ofString(form))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(303);
            String location = response.headers().firstValue("Location").orElseThrow();
            return location.substring(location.lastIndexOf('/') + 1);
        }
    }

    /** A part without RESULT_ID is served after a restart, but not after a recovery. */
    private void checkUnidentifiedPart(String jobId, boolean isServed) {
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            Throwable failure =
                    catchThrowable(() -> client.openResultPart(jobId, "part-00001-of-00002.csv", "csv", Duration.ZERO)
                            .close());
            if (isServed) {
                assertThat(failure).isNull();
            } else {
                assertThat(failure).hasMessageContaining("may have run again");
            }
        }
    }

    @Test
    void collectsFilesOfDeletedJobsButNotOfJobsThatARecoveryHasLost() throws IOException {
        cluster = ProcessCluster.startCluster(directory, 3, 1, 1, Map.of("repair.deletion_delay", "0s"));
        awaitCollectionOfDeletedJob();
        checkStartFromOldDisks();
        Path memberDirectory = cluster.getNode("metadata-2").getDataDirectory();
        cluster.stopNodes("metadata-2");
        String omittedId = await().atMost(TIMEOUT).ignoreExceptions().until(this::completeJob, _ -> true);

        cluster.killAllNodes();
        cluster.wipeNode("metadata-0");
        cluster.wipeNode("metadata-1");
        assertThat(ProcessCluster.runCommand("cluster", "start", "--dir=" + directory)
                        .errorOutput())
                .contains("force-start");
        runCommand("metadata", "force-start");
        runCommand("cluster", "start");
        checkLostJobKeepsFiles(omittedId);

        Path backup = backupDirectory.resolve("metadata.zip");
        runCommand("metadata", "backup", backup.toString());
        String laterId = completeJob();
        cluster.killAllNodes();
        for (int index = 0; index < 3; index++) {
            cluster.wipeNode("metadata-" + index);
        }
        var _ = ProcessCluster.runCommand("metadata", "restore", "--member-dir=" + memberDirectory, backup.toString())
                .getSuccessfulOutput();
        runCommand("cluster", "start");
        checkLostJobKeepsFiles(laterId);
    }
}
