package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.testing.ProcessCluster;

/**
 * Mixes appends, drains, failed disks, absent workers, weights, maintenance, archives and changes of replication. Whenever {@code cluster health} succeeds or a drain returns, it destroys what the manual
 * allows, and then compares every row. {@code skyshard.seed} and {@code skyshard.steps} select other and longer runs.
 */
class MaintenanceFaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int ROWS_PER_VERSION = 300;
    private static final int KEPT_VERSION_COUNT = 2;

    private enum Scenario {
        FAILED_DISK,
        DRAIN_BESIDE_ABSENT_WORKER,
        CHANGE_OF_WEIGHTS,
        DRAIN_DURING_MAINTENANCE,
        APPEND_BESIDE_ABSENT_WORKER,
        APPEND_DURING_DRAIN,
        ONE_REPLICA_WITH_ARCHIVE,
        CHANGES_OF_REPLICATION_DURING_DRAIN,
        RESTORE_OF_DROPPED_VERSION
    }

    @TempDir
    Path directory;

    private final Random random = new Random(Long.getLong("skyshard.seed", 1));
    private final List<List<String>> rows = new ArrayList<>();
    private ProcessCluster cluster;
    private TapClient client;
    private int versionCount;

    @Test
    void losesNoRowWhereHealthOrADrainAllowsADestruction() throws IOException {
        runSteps(List.of(Scenario.values()), 4);
    }

    @Test
    void losesNoRowWhereAnArchiveAllowsADestruction() throws IOException {
        runSteps(List.copyOf(EnumSet.range(Scenario.ONE_REPLICA_WITH_ARCHIVE, Scenario.RESTORE_OF_DROPPED_VERSION)), 3);
    }

    /** The steps after {@code firstScenarios} draw theirs. */
    private void runSteps(List<Scenario> firstScenarios, int defaultStepCount) throws IOException {
        Map<String, String> settings = Map.of(
                "disk.extra_directories",
                        Files.createDirectory(directory.resolve("disks")).toString(),
                "job.replication", "2",
                "job.sweep_interval", "2s",
                "repair.delay", "8s",
                "repair.deletion_delay", "2s");
        try (ProcessCluster started = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 4, settings);
                TapClient opened = new TapClient(started.getUrl(0))) {
            cluster = started;
            client = opened;
            publishVersion();
            client.fetchRows("CREATE TABLE mydb.snapshot_rows AS SELECT * FROM object");
            awaitHealth();
            for (int step = 0; step < Integer.getInteger("skyshard.steps", defaultStepCount); step++) {
                List<String> workerIds = new ArrayList<>(cluster.listNodeIds(NodeRole.WORKER));
                Collections.shuffle(workerIds, random);
                Scenario scenario = step < firstScenarios.size()
                        ? firstScenarios.get(step)
                        : Scenario.values()[random.nextInt(Scenario.values().length)];
                System.out.println("step " + step + ": " + scenario + " with " + workerIds);
                runScenario(scenario, workerIds.get(0), workerIds.get(1), workerIds.get(2));
                cluster.restartNodes();
                awaitHealth();
                checkRows();
                // An append needs two replicas of its base.
                setReplication(versionCount - 1, 2);
            }
        }
    }

    /** Each scenario ends with the loss of the failure domain of {@code lostId}. */
    private void runScenario(Scenario scenario, String faultyId, String drainedId, String lostId) throws IOException {
        switch (scenario) {
            case FAILED_DISK -> {
                // The probe's read gives EIO, while the files keep their sizes.
                Path identity = getExtraDirectory(faultyId).resolve(DataDirectory.IDENTITY_FILE_NAME);
                Files.delete(identity);
                Files.createSymbolicLink(identity, Path.of("/proc/self/mem"));
                publishVersion();
                awaitHealth();
                cluster.killNodes(faultyId);
                LocalFileStore.deleteTree(getExtraDirectory(faultyId));
            }
            case DRAIN_BESIDE_ABSENT_WORKER -> {
                cluster.stopNodes(faultyId);
                publishVersion();
                drainAndDestroyWorker(drainedId);
            }
            case CHANGE_OF_WEIGHTS -> {
                for (String workerId : List.of(faultyId, drainedId)) {
                    cluster.stopNodes(workerId);
                    cluster.restartNode(
                            workerId, Map.of("placement.weight", workerId.equals(faultyId) ? "1m" : "1000t"));
                }
                publishVersion();
                // The replicas may still be moving.
                awaitHealth();
            }
            case DRAIN_DURING_MAINTENANCE -> {
                runClusterCommand("maintenance", "start", "--domain=" + faultyId, "--for=4h")
                        .getSuccessfulOutput();
                cluster.stopNodes(faultyId);
                publishVersion();
                assertThat(runClusterCommand("health").output()).contains(faultyId + " is under maintenance");
                cluster.restartNodes(faultyId);
                drainAndDestroyWorker(drainedId);
                runClusterCommand("maintenance", "end", "--domain=" + faultyId).getSuccessfulOutput();
            }
            case APPEND_BESIDE_ABSENT_WORKER -> {
                cluster.killNodes(faultyId);
                publishVersion();
                publishVersion();
                if (random.nextBoolean()) {
                    cluster.restartNodes(faultyId);
                    awaitHealth();
                }
            }
            case ONE_REPLICA_WITH_ARCHIVE -> {
                publishVersion();
                int firstVersion = versionCount - 1 - random.nextInt(2);
                for (int version :
                        random.nextBoolean() ? List.of(firstVersion) : List.of(versionCount - 2, versionCount - 1)) {
                    archiveVersion(version);
                    setReplication(version, 1);
                }
                awaitHealth();
                destroyWorker(faultyId);
                awaitHealth();
            }
            case CHANGES_OF_REPLICATION_DURING_DRAIN -> {
                setReplication(versionCount - 1, 3);
                publishVersion();
                runClusterCommand("drain", "--no-wait", drainedId).getSuccessfulOutput();
                setReplication(versionCount - 1 - random.nextInt(2), 2);
                drainAndDestroyWorker(drainedId);
            }
            case RESTORE_OF_DROPPED_VERSION -> {
                publishVersion();
                int version = versionCount - 1 - random.nextInt(2);
                String url = archiveVersion(version);
                new ReleaseClient(client).dropRelease("v" + version);
                if (random.nextBoolean()) {
                    cluster.killNodes(faultyId);
                }
                ProcessCluster.runCommand(
                                "release",
                                "restore",
                                url,
                                "--release=v" + version,
                                "--replication=" + random.nextInt(1, 3),
                                "--publish",
                                "--url=" + cluster.getUrl(0))
                        .getSuccessfulOutput();
                awaitHealth();
            }
            case APPEND_DURING_DRAIN -> {
                runClusterCommand("drain", "--no-wait", drainedId).getSuccessfulOutput();
                publishVersion();
                drainAndDestroyWorker(drainedId);
            }
        }
        destroyWorker(lostId);
    }

    private String archiveVersion(int version) {
        return new ReleaseClient(client)
                .archiveRelease(
                        "v" + version, directory.resolve("archive").toUri().toString(), _ -> {});
    }

    private void setReplication(int version, int replicationFactor) {
        var _ = new ReleaseClient(client).setReplication("v" + version, replicationFactor, () -> {});
    }

    private void drainAndDestroyWorker(String workerId) throws IOException {
        runClusterCommand("drain", workerId).getSuccessfulOutput();
        destroyWorker(workerId);
        runClusterCommand("undrain", workerId).getSuccessfulOutput();
    }

    private void destroyWorker(String workerId) throws IOException {
        cluster.wipeNode(workerId);
        LocalFileStore.deleteTree(getExtraDirectory(workerId));
    }

    private Path getExtraDirectory(String workerId) {
        return directory.resolve("disks").resolve(workerId);
    }

    /** Loads or appends new rows, and drops the old versions. */
    private void publishVersion() throws IOException {
        String name = "v" + versionCount;
        List<List<String>> newRows = IntStream.range(rows.size(), rows.size() + ROWS_PER_VERSION)
                .mapToObj(
                        id -> List.of(Integer.toString(id), random.nextInt(360) + ".5", random.nextInt(-80, 80) + ".5"))
                .toList();
        Files.writeString(
                directory.resolve(name + ".csv"),
                newRows.stream()
                        .map(row -> String.join(",", row))
                        .collect(Collectors.joining("\n", "id,ra,dec\n", "\n")));
        String definition = versionCount == 0
                ? "tables: [{kind: partitioned, id_column: id, ra_column: ra, dec_column: dec"
                : "base: v" + (versionCount - 1) + "\ntables: [{mode: append";
        Path manifest = Files.writeString(
                directory.resolve(name + ".yaml"),
                "release: " + name + "\n" + definition + ", name: object, files: " + name + ".csv}]");
        ReleaseClient releases = new ReleaseClient(client);
        releases.loadRelease(
                new LoadRequest(manifest.toString(), versionCount == 0 ? new LoadOptions(2, null, 1) : null), _ -> {});
        releases.publishRelease(name);
        rows.addAll(newRows);
        if (++versionCount > KEPT_VERSION_COUNT) {
            releases.dropRelease("v" + (versionCount - KEPT_VERSION_COUNT - 1));
        }
    }

    private void checkRows() {
        for (int version = Math.max(0, versionCount - KEPT_VERSION_COUNT); version < versionCount; version++) {
            checkTable("v" + version + ".object", (version + 1) * ROWS_PER_VERSION);
        }
        checkTable("mydb.snapshot_rows", ROWS_PER_VERSION);
    }

    private void checkTable(String table, int rowCount) {
        assertThat(client.fetchRows("SELECT id, ra, dec FROM " + table + " ORDER BY id"))
                .as(table)
                .isEqualTo(rows.subList(0, rowCount));
    }

    private void awaitHealth() {
        await().atMost(TIMEOUT).untilAsserted(() -> {
            ProcessCluster.CommandResult result = runClusterCommand("health");
            assertThat(result.exitStatus())
                    .as(result.output() + result.errorOutput())
                    .isZero();
        });
    }

    private ProcessCluster.CommandResult runClusterCommand(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(Lists.asList("cluster", arguments));
        command.add("--dir=" + cluster.getDirectory());
        return ProcessCluster.runCommand(command.toArray(String[]::new));
    }
}
