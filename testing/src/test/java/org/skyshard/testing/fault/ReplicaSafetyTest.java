package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.JobReplication;
import org.skyshard.cluster.registry.NodeRegistration;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.CoordinatorNode;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobReplicaAudit;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.ResultPins;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.testing.NodeDebugger;
import org.skyshard.testing.ProcessCluster;

/** Checks on the workers' disks what {@code cluster health} and {@code cluster drain} report. No sweep is scheduled. */
class ReplicaSafetyTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String SMALL_QUERY = "SELECT table_name FROM TAP_SCHEMA.tables";

    @TempDir
    Path directory;

    private ProcessCluster cluster;
    private TapClient client;

    private void startCluster(int workerCount, int replicaCount) throws IOException {
        startCluster(workerCount, replicaCount, "10m");
    }

    private void startCluster(int workerCount, int replicaCount, String deletionDelay) throws IOException {
        cluster = ProcessCluster.startCluster(
                directory,
                1,
                1,
                workerCount,
                Map.of(
                        "job.sweep_interval",
                        "1h",
                        "job.replication",
                        Integer.toString(replicaCount),
                        "repair.deletion_delay",
                        deletionDelay),
                NodeDebugger.AGENT_OPTION,
                // A virtual thread at a breakpoint occupies its carrier.
                "-Djdk.virtualThreadScheduler.parallelism=16");
        client = new TapClient(cluster.getUrl(0));
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    private ProcessCluster.CommandResult runClusterCommand(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(Lists.asList("cluster", arguments));
        command.add("--dir=" + directory);
        return ProcessCluster.runCommand(command.toArray(String[]::new));
    }

    private void awaitHealth() {
        await().atMost(TIMEOUT).until(() -> runClusterCommand("health").exitStatus() == 0);
    }

    private void drainWorker(String workerId) throws IOException {
        assertThat(runClusterCommand("drain", workerId).getSuccessfulOutput()).contains("holds no replica");
    }

    private String completeJob(String sql) {
        String jobId = client.submitJob(new TapQuery(sql, "csv"));
        client.waitForJob(jobId).checkCompleted();
        return jobId;
    }

    private void publishRelease(int objectCount, int replicaCount) {
        ReleaseClient releases = new ReleaseClient(client);
        releases.generateRelease(
                GenerateRequest.createDefault("dr1", objectCount, new LoadOptions(replicaCount, null, null)), _ -> {});
        releases.publishRelease("dr1");
    }

    private Path getJobDirectory(String workerId, String jobId) {
        return cluster.getNode(workerId)
                .getDataDirectory()
                .resolve("files/jobs")
                .resolve(jobId);
    }

    private List<Path> listParts(String workerId, String jobId) {
        return NodeDisks.listFiles(getJobDirectory(workerId, jobId).resolve("result-1")).stream()
                .map(Path::getFileName)
                .toList();
    }

    private List<String> listHolders(String jobId) {
        return cluster.listNodeIds(NodeRole.WORKER).stream()
                .filter(id -> !listParts(id, jobId).isEmpty())
                .toList();
    }

    @Test
    void healthSucceedsOnlyAfterResultsAndTablesAreRestored() throws IOException {
        startCluster(3, 3);
        List<String> jobIds =
                List.of(completeJob(SMALL_QUERY), completeJob("CREATE TABLE mydb.names AS " + SMALL_QUERY));
        awaitHealth();

        cluster.wipeNode("worker-0");
        cluster.restartNodes("worker-0");
        awaitHealth();
        assertThat(jobIds).allSatisfy(id -> assertThat(listHolders(id)).hasSize(3));

        for (String jobId : jobIds) {
            LocalFileStore.deleteTree(getJobDirectory("worker-1", jobId));
        }
        awaitHealth();
        assertThat(jobIds).allSatisfy(id -> assertThat(listHolders(id)).hasSize(3));

        cluster.stopNodes("worker-2");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(runClusterCommand("health").errorOutput())
                        .contains("2 jobs or personal tables have missing or unverified replicas", "worker-2"));
    }

    @Test
    void repairsDamageThatWorkersFindInLargeTable() throws IOException {
        startCluster(2, 2);
        publishRelease(10_000, 2);
        String jobId = completeJob("CREATE TABLE mydb.large AS SELECT object_id, ra, dec FROM detection");
        assertThat(Long.parseLong(client.fetchRows("SELECT COUNT(*) FROM mydb.large")
                        .getFirst()
                        .getFirst()))
                .isGreaterThan(100_000);

        for (String workerId : cluster.listNodeIds(NodeRole.WORKER)) {
            Path file = NodeDisks.listFiles(getJobDirectory(workerId, jobId).resolve("result-1"))
                    .getFirst();
            byte[] contents = Files.readAllBytes(file);
            NodeDisks.flipMiddleBit(file);
            await().atMost(TIMEOUT).until(() -> {
                var _ = client.fetchRows("SELECT SUM(ra) FROM mydb.large");
                return Arrays.equals(Files.readAllBytes(file), contents);
            });
        }
    }

    @Test
    void deletesReplacedReplicasAndUncommittedParts() throws IOException {
        startCluster(3, 2, "0s");
        String jobId = completeJob("CREATE TABLE mydb.names AS " + SMALL_QUERY);
        String restartedId = listHolders(jobId).getFirst();
        cluster.stopNodes(restartedId);
        Files.write(getJobDirectory(restartedId, jobId).resolve("result-1/uncommitted"), new byte[1]);
        awaitHealth();
        assertThat(listHolders(jobId)).hasSize(3);

        cluster.restartNodes(restartedId);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listHolders(jobId)).hasSize(2).doesNotContain(restartedId));
    }

    @Test
    void drainWaitsForReplicatedTables() throws IOException {
        startCluster(2, 2);
        publishRelease(100, 1);
        Path table =
                NodeDisks.listFiles(
                                cluster.getNode("worker-1").getDataDirectory().resolve("files/releases"))
                        .stream()
                        .filter(file -> file.toString().contains("/visit"))
                        .findFirst()
                        .orElseThrow();
        // The directory makes every copy to this worker fail.
        await().ignoreExceptions().until(() -> {
            Files.delete(table);
            return Files.createDirectory(table) != null;
        });
        assertThat(runClusterCommand("drain", "worker-0").errorOutput()).contains("still holds replicas");
        Files.delete(table);
        drainWorker("worker-0");
        assertThat(table).isRegularFile();
    }

    /** A restore gives this state if the release was dropped after the backup. */
    @Test
    void namesReleaseWithoutManifestAndConfirmsNoDrainUntilItIsDropped() throws IOException {
        startCluster(3, 2);
        publishRelease(100, 2);
        String[] nodeIds = {"coordinator-0", "worker-0", "worker-1", "worker-2"};
        cluster.stopNodes(nodeIds);
        for (String id : nodeIds) {
            LocalFileStore.deleteTree(cluster.getNode(id).getDataDirectory().resolve("files/releases"));
        }
        cluster.restartNodes(nodeIds);

        ProcessCluster.CommandResult health = runClusterCommand("health");
        assertThat(health.errorOutput()).contains("manifest or placement of release dr1");
        assertThat(health.output()).contains("worker-2");
        assertThat(runClusterCommand("drain", "worker-0").errorOutput())
                .contains("stays draining", "manifest or placement of release dr1");

        ProcessCluster.runCommand("release", "drop", "dr1", "--url=" + cluster.getUrl(0))
                .getSuccessfulOutput();
        drainWorker("worker-0");
    }

    @Test
    void loadsWithoutWorkerWhoseDiskIsNotWritable() throws IOException {
        startCluster(4, 2);
        cluster.stopNodes("worker-0");
        cluster.restartNode("worker-0", Map.of("disk.timeout", "6s"));
        Path temporaryDirectory = cluster.getNode("worker-0").getDataDirectory().resolve("tmp");
        await().ignoreExceptions().until(() -> {
            LocalFileStore.deleteTree(temporaryDirectory);
            return Files.createFile(temporaryDirectory) != null;
        });
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(runClusterCommand("health").errorOutput())
                        .contains("workers have no writable disk: worker-0"));
        publishRelease(100, 2);
        assertThat(client.fetchRows("SELECT COUNT(*) FROM object WHERE ra + dec > -100"))
                .containsExactly(List.of("100"));
    }

    @Test
    void continuesDownloadAfterAllItsHoldersAreReplaced() throws Exception {
        startCluster(4, 2);
        String jobId = completeJob(SMALL_QUERY);
        List<List<String>> expectedRows = client.openResult(jobId).readCsvRows();
        List<String> holderIds = listHolders(jobId);
        FutureTask<List<List<String>>> download =
                new FutureTask<>(() -> client.openResult(jobId).readCsvRows());
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            debugger.addBreakpoint("coordinator.job.store.JobFiles.openBlock");
            Thread.startVirtualThread(download);
            debugger.waitForBreakpoint("openBlock");
            for (String holderId : holderIds) {
                drainWorker(holderId);
                cluster.stopNodes(holderId);
            }
        }
        assertThat(download.get()).isEqualTo(expectedRows);
    }

    @Test
    void drainsDeadWorkerThatNoReleaseUses() throws IOException {
        startCluster(3, 3);
        var _ = completeJob(SMALL_QUERY);
        cluster.stopNodes("worker-2");
        drainWorker("worker-2");
        awaitHealth();
        assertThat(runClusterCommand("drain", "worker-9").errorOutput()).contains("the cluster has no worker worker-9");
    }

    @Test
    void reportsLostTableAndDrainsItsHolder() throws IOException {
        startCluster(4, 3);
        String jobId = completeJob("CREATE TABLE mydb.names AS " + SMALL_QUERY);
        List<String> holderIds = listHolders(jobId);
        for (String holderId : holderIds) {
            LocalFileStore.deleteTree(getJobDirectory(holderId, jobId));
        }
        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertThat(runClusterCommand("health").errorOutput()).contains("no replica is left", jobId));
        drainWorker(holderIds.getFirst());
        assertThat(runClusterCommand("health", "--ignore-lost").getSuccessfulOutput())
                .contains("1 lost");
    }

    @Test
    void forgetsLostTableThatWasDeletedWhileItsCoordinatorHadNoSession() throws IOException {
        startCluster(2, 2);
        String jobId = completeJob("CREATE TABLE mydb.names AS " + SMALL_QUERY);
        for (String holderId : listHolders(jobId)) {
            LocalFileStore.deleteTree(getJobDirectory(holderId, jobId));
        }
        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null)) {
            await().atMost(TIMEOUT)
                    .until(() -> runClusterCommand("health").errorOutput().contains("no replica is left")
                            && runClusterCommand("health", "--ignore-lost").exitStatus() == 0);
            MetadataStore metadata = administration.getMetadataStore();
            cluster.pauseNode("coordinator-0");
            await().atMost(TIMEOUT)
                    .until(() ->
                            NodeRegistration.readNode(metadata, "coordinator-0").isEmpty());
            metadata.commit(new MetadataOperation.Delete(JobIds.getRecordPath(jobId), MetadataOperation.ANY_VERSION));
            cluster.resumeNode("coordinator-0");
        }

        awaitHealth();
    }

    @Test
    void namesReplicatedTableOfWhichNoCopyIsLeft() throws IOException {
        cluster = ProcessCluster.startCluster(directory, 1, 1, 1, Map.of("query.unavailable_grace", "1s"));
        client = new TapClient(cluster.getUrl(0));
        publishRelease(100, 1);
        cluster.stopNodes("worker-0");
        for (Path file : NodeDisks.listFiles(
                cluster.getNode("worker-0").getDataDirectory().resolve("files/releases"))) {
            if (file.toString().contains("/visit")) {
                Files.delete(file);
            }
        }
        cluster.restartNodes("worker-0");

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(() -> client.fetchRows("SELECT * FROM visit"))
                        .hasMessageContaining("no reachable worker can read the replicated tables [visit]"));
    }

    /** Follows the manual's procedure for the files that a restored backup does not know. */
    @Test
    void freesUnknownFilesAfterARestoreByDrainingAndEmptyingEachWorker(@TempDir Path backupDirectory)
            throws IOException {
        startCluster(3, 2);
        publishRelease(100, 2);
        var _ = completeJob("CREATE TABLE mydb.kept AS SELECT object_id FROM object");
        String sql = "SELECT o.object_id, o.ra FROM object AS o JOIN mydb.kept AS k USING (object_id) ORDER BY 1";
        var expectedRows = client.fetchRows(sql);
        String backup = backupDirectory.resolve("metadata.zip").toString();
        var _ = ProcessCluster.runCommand("metadata", "backup", backup, "--dir=" + directory)
                .getSuccessfulOutput();
        String unknownId = completeJob(SMALL_QUERY);
        cluster.killAllNodes();
        cluster.wipeNode("metadata-0");
        var _ = ProcessCluster.runCommand(
                        "metadata",
                        "restore",
                        "--member-dir=" + cluster.getNode("metadata-0").getDataDirectory(),
                        backup)
                .getSuccessfulOutput();
        cluster.restartNodes();
        assertThat(listHolders(unknownId)).isNotEmpty();

        for (String workerId : cluster.listNodeIds(NodeRole.WORKER)) {
            drainWorker(workerId);
            cluster.stopNodes(workerId);
            cluster.wipeNode(workerId);
            cluster.restartNodes(workerId);
            var _ = runClusterCommand("undrain", workerId).getSuccessfulOutput();
        }

        assertThat(listHolders(unknownId)).isEmpty();
        assertThat(client.fetchRows(sql)).isNotEmpty().isEqualTo(expectedRows);
    }

    @Test
    void refusesToConfirmDrainOfDeadWorkerWithLastReplica() throws IOException {
        startCluster(4, 2);
        String jobId = completeJob(SMALL_QUERY);
        List<String> holderIds = listHolders(jobId);
        cluster.stopNodes(holderIds.getFirst());
        LocalFileStore.deleteTree(getJobDirectory(holderIds.getLast(), jobId));
        assertThat(runClusterCommand("drain", holderIds.getFirst()).errorOutput())
                .contains("may have the only replica");

        cluster.restartNodes(holderIds.getFirst());
        drainWorker(holderIds.getFirst());
        assertThat(listHolders(jobId))
                .filteredOn(id -> !id.equals(holderIds.getFirst()))
                .hasSize(2);
    }

    @Test
    void keepsAndMovesPinnedResultThatIsDeletedDuringItsRepair() throws Exception {
        startCluster(4, 2);
        String jobId = completeJob(SMALL_QUERY);
        List<String> holderIds = listHolders(jobId);
        try (ZooKeeperStore metadata =
                        new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null);
                Subscription _ = new ResultPins(metadata).addEphemeralPin(jobId)) {
            FutureTask<ProcessCluster.CommandResult> drain =
                    new FutureTask<>(() -> runClusterCommand("drain", holderIds.getFirst()));
            try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
                debugger.addBreakpoint("coordinator.job.JobRepairer.commitRepair");
                Thread.startVirtualThread(drain);
                debugger.waitForBreakpoint("repairJob");
                client.sendJson("DELETE", "/tap/async/" + jobId, "");
            }
            assertThat(drain.get().getSuccessfulOutput()).contains("holds no replica");
            assertThat(listHolders(jobId)).hasSize(3);

            drainWorker(holderIds.getLast());
            assertThat(listHolders(jobId))
                    .filteredOn(id -> !holderIds.contains(id))
                    .hasSize(2);
        }
        awaitHealth();
        assertThat(listHolders(jobId)).isEmpty();
    }

    @Test
    void movesPartsOffDrainedWorkerBeforeJobCompletes() throws Exception {
        startCluster(3, 2);
        publishRelease(2000, 2);
        String jobId;
        String drainedId;
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            debugger.addBreakpoint("coordinator.job.ResultWriter.writeParts");
            jobId = client.submitJob(new TapQuery("SELECT * FROM detection", "csv"));
            debugger.waitForBreakpoint("writeParts");
            drainedId = await().atMost(TIMEOUT)
                    .until(() -> listHolders(jobId), ids -> ids.size() >= 2)
                    .getFirst();
            drainWorker(drainedId);
        }
        client.waitForJob(jobId).checkCompleted();
        assertThat(cluster.listNodeIds(NodeRole.WORKER))
                .allSatisfy(id -> assertThat(listParts(id, jobId)).containsAll(listParts(drainedId, jobId)));
    }

    @Test
    void drainWaitsForCompletionThatHasChosenItsHolders() throws Exception {
        startCluster(3, 2);
        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null)) {
            String jobId;
            String drainedId;
            try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
                debugger.addBreakpoint("coordinator.job.store.JobFiles.writeResult");
                jobId = client.submitJob(new TapQuery(SMALL_QUERY, "csv"));
                debugger.waitForBreakpoint("writeResult");
                drainedId = listHolders(jobId).getFirst();
                administration.setDraining(drainedId, true);
                assertThat(await().atMost(TIMEOUT)
                                .until(
                                        () -> administration.fetchDrainProgress(drainedId),
                                        progress -> progress.getCoordinatorCount() > 0)
                                .getJobCount())
                        .isEqualTo(1);
            }
            drainWorker(drainedId);
            assertThat(listHolders(jobId)).hasSize(3);
        }
    }

    @Test
    void auditFindsMissingReplicasWithoutACoordinator() throws IOException {
        startCluster(2, 2);
        String jobId = completeJob("CREATE TABLE mydb.names AS " + SMALL_QUERY);
        cluster.stopNodes("coordinator-0");
        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null)) {
            JobReplicaAudit audit = new JobReplicaAudit(administration, false);
            JobReplication.Builder expected =
                    JobReplication.newBuilder().setCoordinatorCount(1).setJobCount(1);
            assertThat(audit.checkAllJobs()).isEqualTo(expected.build());
            LocalFileStore.deleteTree(getJobDirectory("worker-0", jobId));
            assertThat(audit.checkAllJobs())
                    .isEqualTo(expected.clone().setUnsafeJobCount(1).build());
            LocalFileStore.deleteTree(getJobDirectory("worker-1", jobId));
            assertThat(audit.checkAllJobs())
                    .isEqualTo(expected.setLostJobCount(1).addLostJobIds(jobId).build());
        }
    }

    @Test
    void auditAndScrubCoverDroppedTableThatIsPinned() throws IOException {
        startCluster(2, 2);
        String jobId = completeJob("CREATE TABLE mydb.names AS " + SMALL_QUERY);
        Path part = NodeDisks.listFiles(getJobDirectory("worker-1", jobId).resolve("result-1"))
                .getFirst();
        byte[] contents = Files.readAllBytes(part);
        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null);
                Subscription _ = new ResultPins(administration.getMetadataStore()).addEphemeralPin(jobId)) {
            var _ = completeJob("DROP TABLE mydb.names");
            cluster.stopNodes("coordinator-0");
            NodeDisks.flipMiddleBit(part);
            assertThat(new JobReplicaAudit(administration, true).checkAllJobs().getUnsafeJobCount())
                    .isEqualTo(1);

            Files.write(part, contents);
            cluster.restartNode("coordinator-0", Map.of("job.verification_interval", "1s"));
            await().atMost(TIMEOUT)
                    .until(() -> runClusterCommand("health", "--checksums").exitStatus() == 0);
            NodeDisks.flipMiddleBit(part);
            await().atMost(TIMEOUT).untilAsserted(() -> assertThat(part).hasBinaryContent(contents));
        }
    }

    @Test
    void healthFindsMissingFileOfJobWithManyFiles() throws IOException {
        startCluster(2, 2);
        String jobId = completeJob(SMALL_QUERY);
        try (ZooKeeperStore metadata =
                new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
            // The request gets the references of 600 uploads, which are written directly to the workers' disks.
            // Under upload/, the collector could delete them before the references are committed.
            JobRequest.Builder request = JobRequest.newBuilder();
            for (int index = 0; index < 600; index++) {
                String name = "jobs/" + jobId + "/payload/" + index;
                for (String workerId : cluster.listNodeIds(NodeRole.WORKER)) {
                    Files.write(
                            Files.createDirectories(
                                            getJobDirectory(workerId, jobId).resolve("payload"))
                                    .resolve(Integer.toString(index)),
                            new byte[1]);
                }
                request.addUploads(new FileReference(
                                FileInfo.describeBytes(name, new byte[1]), cluster.listNodeIds(NodeRole.WORKER))
                        .toMessage());
            }
            new JobStore(metadata, null, null)
                    .updateRecord(
                            jobId,
                            record -> record.setRequest(Payload.newBuilder()
                                    .setInline(request.build().toByteString())));
        }
        awaitHealth();
        Path file = getJobDirectory("worker-1", jobId).resolve("payload/599");
        Files.delete(file);

        awaitHealth();

        assertThat(file).isRegularFile();
    }

    @Test
    void healthWithChecksumsFindsDamageThatNothingHasRead() throws IOException {
        startCluster(2, 2);
        publishRelease(100, 2);
        String jobId = completeJob("CREATE TABLE mydb.names AS " + SMALL_QUERY);
        awaitHealth();
        Path chunk =
                NodeDisks.listFiles(
                                cluster.getNode("worker-1").getDataDirectory().resolve("files/releases"))
                        .stream()
                        .filter(file -> file.toString().contains("/detection"))
                        .findFirst()
                        .orElseThrow();
        Path part = NodeDisks.listFiles(getJobDirectory("worker-1", jobId).resolve("result-1"))
                .getFirst();

        for (Path file : List.of(chunk, part)) {
            byte[] contents = Files.readAllBytes(file);
            NodeDisks.flipMiddleBit(file);
            await().atMost(TIMEOUT)
                    .until(() -> runClusterCommand("health", "--checksums").exitStatus() == 0);
            assertThat(file).hasBinaryContent(contents);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesPartsOfFailedJobFromWorkerThatWasDownAtItsEnd(boolean deletesJob) throws Exception {
        startCluster(3, 2, "0s");
        publishRelease(2000, 2);
        String jobId;
        String stoppedId;
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            debugger.addBreakpoint("coordinator.job.ResultWriter.writeParts");
            jobId = client.submitJob(new TapQuery("SELECT * FROM detection", "csv"));
            debugger.waitForBreakpoint("writeParts");
            stoppedId = await().atMost(TIMEOUT)
                    .until(() -> listHolders(jobId), ids -> ids.size() >= 2)
                    .getFirst();
            cluster.stopNodes(stoppedId);
            if (deletesJob) {
                client.deleteJob(jobId);
            } else {
                client.abortJob(jobId);
            }
        }
        // The command causes a sweep.
        assertThat(runClusterCommand("health").errorOutput()).contains(stoppedId);
        assertThat(listHolders(jobId)).contains(stoppedId);

        cluster.restartNodes(stoppedId);
        awaitHealth();

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listHolders(jobId)).isEmpty());
    }

    @Test
    void deletesFilesOfJobFromDiskThatWasAbsentAtItsDeletion(@TempDir Path mounts) throws IOException {
        startCluster(1, 2);
        String deletedId = completeJob(SMALL_QUERY);
        String keptId = completeJob(SMALL_QUERY);
        cluster.stopNodes("worker-0");
        Path dataDirectory = cluster.getNode("worker-0").getDataDirectory();
        Files.move(
                dataDirectory.resolve("files/jobs"),
                Files.createDirectories(mounts.resolve("unmounted/worker-0/files"))
                        .resolve("jobs"));
        Path disk = mounts.resolve("disk");
        Map<String, String> settings = Map.of("disk.extra_directories", disk.toString());
        cluster.restartNode("worker-0", settings);
        client.deleteJob(deletedId);
        try (ZooKeeperStore store = new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
            await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                // The command causes a sweep.
                var _ = runClusterCommand("health");
                assertThat(store.getValue(JobIds.getRecordPath(deletedId))).isEmpty();
            });
        }

        cluster.stopNodes("worker-0");
        Files.move(mounts.resolve("unmounted"), disk);
        cluster.restartNode("worker-0", settings);

        await().atMost(TIMEOUT).untilAsserted(() -> {
            assertThat(disk.resolve("worker-0/files/jobs/" + deletedId)).doesNotExist();
            assertThat(dataDirectory.resolve("skyshard-deleted-jobs")).isEmptyDirectory();
        });
        assertThat(client.openResult(keptId).readCsvRows()).isNotEmpty();
    }

    @Test
    void keepsOnlyASmallTombstoneUntilItsAbsentHolderIsDrained() throws Exception {
        startCluster(3, 3);
        String jobId = client.submitJob(new TapQuery("SELECT 1 AS n -- " + "x".repeat(12_000), "csv"));
        client.waitForJob(jobId).checkCompleted();
        cluster.stopNodes("worker-2");
        try (ZooKeeperStore store = new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(30), null)) {
            client.deleteJob(jobId);
            await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                // The command causes a sweep.
                var _ = runClusterCommand("health");
                assertThat(store.getValue(JobIds.getRecordPath(jobId))
                                .orElseThrow()
                                .data())
                        .hasSizeLessThan(2000);
            });
            runClusterCommand("drain", "worker-2").getSuccessfulOutput();
            await().atMost(TIMEOUT).untilAsserted(() -> {
                var _ = runClusterCommand("health");
                assertThat(store.getValue(JobIds.getRecordPath(jobId))).isEmpty();
            });
        }
    }

    @Test
    void refusesToConfirmDrainOfDeadWorkerWhoseMovedChunksAreUnavailable() throws IOException {
        startCluster(2, 2);
        publishRelease(100, 1);
        drainWorker("worker-0");
        cluster.stopNodes("worker-0");
        drainWorker("worker-0");
        for (Path file : NodeDisks.listFiles(
                cluster.getNode("worker-1").getDataDirectory().resolve("files/releases"))) {
            if (file.toString().contains("/detection")) {
                Files.delete(file);
            }
        }

        assertThat(runClusterCommand("drain", "worker-0").errorOutput()).contains("may have the only replica", "dr1");
    }

    @Test
    void refusesToConfirmDrainOfWorkerWhoseAbsentDiskHasUnavailableChunks(@TempDir Path mounts) throws IOException {
        startCluster(2, 2);
        publishRelease(100, 1);
        drainWorker("worker-0");
        cluster.stopNodes("worker-0");
        Files.move(
                cluster.getNode("worker-0").getDataDirectory().resolve("files/releases"),
                Files.createDirectories(mounts.resolve("unmounted/worker-0/files"))
                        .resolve("releases"));
        Map<String, String> settings =
                Map.of("disk.extra_directories", mounts.resolve("disk").toString());
        cluster.restartNode("worker-0", settings);
        drainWorker("worker-0");
        Path unmountedDirectory = mounts.resolve("unmounted/worker-0");
        for (Path file : NodeDisks.listFiles(unmountedDirectory)) {
            if (file.toString().contains("/detection")) {
                Files.delete(
                        cluster.getNode("worker-1").getDataDirectory().resolve(unmountedDirectory.relativize(file)));
            }
        }

        assertThat(runClusterCommand("drain", "worker-0").errorOutput())
                .contains("has a failed disk", "may have the only replica", "dr1");

        cluster.stopNodes("worker-0");
        Files.move(mounts.resolve("unmounted"), mounts.resolve("disk"));
        cluster.restartNode("worker-0", settings);
        drainWorker("worker-0");
        cluster.stopNodes("worker-0");
        awaitHealth();
    }

    @Test
    void drainsWorkerThatHasNoFileOfTableWithUnreadableListOfParts() throws IOException {
        startCluster(3, 2);
        String jobId = completeJob("CREATE TABLE mydb.wide AS SELECT 1 AS x"
                + IntStream.range(0, 50).mapToObj(", 1 AS column_%d"::formatted).collect(Collectors.joining()));
        List<String> listHolderIds = cluster.listNodeIds(NodeRole.WORKER).stream()
                .filter(id -> Files.exists(getJobDirectory(id, jobId).resolve("payload")))
                .toList();
        String drainedId = cluster.listNodeIds(NodeRole.WORKER).stream()
                .filter(id -> !listHolderIds.contains(id))
                .findFirst()
                .orElseThrow();
        cluster.stopNodes("coordinator-0", listHolderIds.getFirst());
        for (String workerId : cluster.listNodeIds(NodeRole.WORKER)) {
            LocalFileStore.deleteTree(getJobDirectory(workerId, jobId));
        }
        Path part = Files.createDirectories(getJobDirectory(drainedId, jobId).resolve("result-1"))
                .resolve("part");
        Files.write(part, new byte[1]);
        cluster.restartNodes("coordinator-0");
        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null)) {
            administration.setDraining(drainedId, true);
            Supplier<Integer> jobCount = () -> await().atMost(TIMEOUT)
                    .until(
                            () -> administration.fetchDrainProgress(drainedId),
                            progress -> progress.getCoordinatorCount() > 0)
                    .getJobCount();
            assertThat(jobCount.get()).isEqualTo(1);

            Files.delete(part);

            assertThat(jobCount.get()).isZero();
        }
    }

    @Test
    void drainOfDeadWorkerWaitsForUnreadableListOfParts() throws IOException {
        startCluster(4, 2);
        String jobId = completeJob("CREATE TABLE mydb.wide AS SELECT 1 AS x"
                + IntStream.range(0, 50).mapToObj(", 1 AS column_%d"::formatted).collect(Collectors.joining()));
        Map<Boolean, List<String>> workerIdsByList = cluster.listNodeIds(NodeRole.WORKER).stream()
                .collect(Collectors.partitioningBy(
                        id -> Files.exists(getJobDirectory(id, jobId).resolve("payload"))));
        String[] listHolderIds = workerIdsByList.get(true).toArray(String[]::new);
        String drainedId = workerIdsByList.get(false).getFirst();
        cluster.stopNodes("coordinator-0", drainedId);
        cluster.stopNodes(listHolderIds);
        cluster.restartNodes("coordinator-0");
        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null)) {
            administration.setDraining(drainedId, true);
            assertThat(await().atMost(TIMEOUT)
                            .until(
                                    () -> administration.fetchDrainProgress(drainedId),
                                    progress -> progress.getCoordinatorCount() > 0)
                            .getJobCount())
                    .isEqualTo(1);
        }

        cluster.restartNodes(listHolderIds);
        drainWorker(drainedId);

        assertThat(listHolders(jobId)).filteredOn(id -> !id.equals(drainedId)).hasSizeGreaterThanOrEqualTo(2);
        assertThat(client.fetchRows("SELECT SUM(x) FROM mydb.wide")).containsExactly(List.of("1"));
    }

    @Test
    void drainsWhileFirstCoordinatorIsCutOffFromWorkers(@TempDir Path coordinatorDirectory) throws IOException {
        startCluster(3, 2);
        publishRelease(100, 2);
        String jobId = completeJob(SMALL_QUERY);
        try (ClusterRuntime runtime = new ClusterRuntime(NodeConfiguration.createLocal(
                        "a-coordinator",
                        NodeRole.COORDINATOR,
                        coordinatorDirectory,
                        cluster.getMetadataAddresses(),
                        new Settings(Map.of())));
                CoordinatorNode coordinator = new CoordinatorNode(runtime)) {
            coordinator.start();
            runtime.registerNode();
            ((GrpcChannels) runtime.getChannels()).close();
            await().atMost(TIMEOUT)
                    .until(() -> !runtime.getReleaseCatalog().listMaintainers().contains(runtime.getLocalNode()));

            drainWorker(listHolders(jobId).getFirst());

            assertThat(listHolders(jobId)).hasSize(3);
        }
    }
}
