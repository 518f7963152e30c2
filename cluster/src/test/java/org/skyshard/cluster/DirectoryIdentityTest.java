package org.skyshard.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.registry.NodeRegistration;
import org.skyshard.cluster.release.TestReleases;

class DirectoryIdentityTest {
    @TempDir
    Path directory;

    private InProcessCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new InProcessCluster(directory, Map.of("metadata.session_timeout", "2s"));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    private Path createFile(String name) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.createFile(file);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tmp", "partials/sync", "http/uploads"})
    void refusesDirectoryInWhichItWouldDeleteOtherFiles(String name) throws IOException {
        Path file = createFile("coordinator-0/" + name + "/input.csv");
        createFile("coordinator-0/files/notes.txt");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> cluster.startNode("coordinator-0")).hasMessageContaining("did not create");
        }
        Path movedFile = Files.move(file, directory.resolve("coordinator-0/input.csv"));
        cluster.startNode("coordinator-0");
        assertThat(movedFile).exists();
    }

    @Test
    void acceptsALinkOnlyToAnEmptyScratchDirectory() throws IOException {
        Path file = createFile("scratch/input.csv");
        Path link = Files.createDirectories(directory.resolve("worker-0")).resolve("partials");
        Files.createSymbolicLink(link, file.getParent());
        assertThatThrownBy(() -> cluster.startNode("worker-0")).hasMessageContaining("did not create");
        Files.delete(file);
        cluster.startNode("worker-0");
        assertThat(link).isSymbolicLink();
    }

    @Test
    void opensDirectoryOfAnEarlierVersionOrWithADamagedIdentity() throws IOException {
        cluster.startNode("worker-0");
        Path identityFile = directory.resolve("worker-0/skyshard-node");
        for (boolean isDamaged : new boolean[] {false, true}) {
            cluster.stopNode("worker-0");
            if (isDamaged) {
                Files.writeString(identityFile, Files.readString(identityFile).replace("worker-0", "worker-1"));
            } else {
                Files.delete(identityFile);
            }
            Path leftover = createFile(isDamaged ? "worker-0/tmp/skyshard-17" : "worker-0/tmp/17");
            createFile("worker-0/files/replica-" + isDamaged);
            cluster.startNode("worker-0");
            assertThat(leftover).doesNotExist();
            assertThat(DirectoryIdentity.findWorkerId(directory.resolve("worker-0")))
                    .contains("worker-0");
        }
    }

    @Test
    void keepsOtherFilesInTheTemporaryDirectoryOfAUsedNode() throws IOException {
        Path leftover =
                Files.createFile(cluster.startNode("worker-0").getFileStore().createTemporaryPath());
        cluster.stopNode("worker-0");
        List<Path> files = List.of(
                createFile("worker-0/tmp/input.csv"),
                createFile("worker-0/tmp/skyshard-metadata.backup"),
                createFile("worker-0/tmp/2027/input.csv"));
        cluster.startNode("worker-0");
        assertThat(leftover).doesNotExist();
        assertThat(files).allMatch(Files::exists);
    }

    @Test
    void recordsOnlyAClusterThatKnowsTheReplicasOfAnEarlierVersion() throws IOException {
        cluster.startNode("coordinator-0");
        cluster.startNode("worker-1");
        TestReleases.loadRelease(cluster, "dr1", 1, 1, 10);
        cluster.stopNode("coordinator-0");
        cluster.stopNode("worker-1");
        Files.delete(directory.resolve("worker-1/skyshard-node"));
        Files.createDirectory(directory.resolve("empty"));

        swapMetadataDirectory("empty", "volume");
        cluster.startNode("worker-1");
        cluster.stopNode("worker-1");
        swapMetadataDirectory("volume", "empty");
        cluster.startNode("worker-1");
        cluster.stopNode("worker-1");
        swapMetadataDirectory("empty", "volume");
        assertThatThrownBy(() -> cluster.startNode("worker-1"))
                .hasMessageContaining("holds replicas of the cluster created at");
    }

    /** Restarts the metadata member with the directory {@code mountedName}, and keeps its former one as {@code unmountedName}. */
    private void swapMetadataDirectory(String mountedName, String unmountedName) throws IOException {
        cluster.stopMetadata();
        Files.move(directory.resolve("metadata"), directory.resolve(unmountedName));
        Files.move(directory.resolve(mountedName), directory.resolve("metadata"));
        cluster.startMetadata();
    }

    @ParameterizedTest
    @EnumSource(names = {"WORKER", "COORDINATOR"})
    void refusesTheIdOfARunningNode(NodeRole role) throws IOException {
        ClusterRuntime worker = cluster.startNode("worker-0");
        // Even a copy of the worker's directory is another node.
        Files.copy(
                directory.resolve("worker-0/skyshard-node"),
                Files.createDirectory(directory.resolve("duplicate")).resolve("skyshard-node"));
        NodeConfiguration duplicate = NodeConfiguration.createLocal(
                "worker-0",
                role,
                directory.resolve("duplicate"),
                cluster.getMetadataAddresses(),
                worker.getConfiguration().settings());
        assertThatThrownBy(() -> {
                    try (ClusterRuntime runtime = new ClusterRuntime(duplicate)) {
                        runtime.registerNode();
                    }
                })
                .hasMessageContaining("node ID worker-0 belongs to a running worker at "
                        + worker.getLocalNode().getAddress());
        assertThat(cluster.startNode("coordinator-0").getMembership().getWorkers())
                .containsExactly(worker.getLocalNode());

        cluster.stopNode("worker-0");
        assertThatThrownBy(() -> new ClusterRuntime(duplicate).close())
                .hasMessageContaining("belonged to another running node");
        cluster.startNode("worker-0");
    }

    /** The other session stays alive, like that of a killed process until it expires. */
    @Test
    void replacesEntryOfItsPredecessorAtOnce() {
        ClusterRuntime worker = cluster.startNode("worker-0");
        byte[] entry = worker.getMetadataStore()
                .getValue("/nodes/worker-0")
                .orElseThrow()
                .data();
        cluster.stopNode("worker-0");
        try (ZooKeeperStore store = new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(60), null)) {
            store.createEphemeral("/nodes/worker-0", entry);
            NodeInfo restarted = cluster.startNode("worker-0").getLocalNode();
            assertThat(NodeInfo.parseBytes(
                            store.getValue("/nodes/worker-0").orElseThrow().data()))
                    .isEqualTo(restarted);
        }
    }

    /** The predecessor's entry outlives it, and its address reaches the new process. */
    @Test
    void restartsUnderAnotherAdvertisedHost() {
        ClusterRuntime worker = cluster.startNode("worker-0");
        NodeConfiguration original = worker.getConfiguration();
        NodeConfiguration changed = new NodeConfiguration(
                original.id(),
                original.role(),
                original.dataDirectory(),
                original.bindHost(),
                "localhost",
                worker.getServer().getPort(),
                0,
                original.metadataAddresses(),
                original.failureDomain(),
                original.coreCount(),
                original.memoryBytes(),
                null,
                original.settings());
        byte[] entry = worker.getMetadataStore()
                .getValue("/nodes/worker-0")
                .orElseThrow()
                .data();
        cluster.stopNode("worker-0");
        try (ZooKeeperStore store = new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(60), null)) {
            CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS)
                    .execute(store.createEphemeral("/nodes/worker-0", entry)::close);
            try (ClusterRuntime restarted = new ClusterRuntime(changed)) {
                restarted.registerNode();
                assertThat(NodeRegistration.readNode(store, "worker-0")).contains(restarted.getLocalNode());
            }
        }
    }

    @Test
    void usesNoStoreButItsOwn() throws IOException {
        MetadataStore store = cluster.startNode("worker-0").getMetadataStore();
        cluster.startNode("worker-1");
        cluster.stopNode("worker-1");
        createFile("worker-1/files/replica");
        cluster.stopMetadata();
        Files.move(directory.resolve("metadata"), directory.resolve("volume"));
        cluster.startMetadata();
        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(() -> assertThatThrownBy(() -> store.listChildren("/nodes"))
                        .hasMessageContaining("serve an empty store instead of the store created at"));
        assertThatThrownBy(() -> cluster.startNode("worker-1"))
                .hasMessageContaining("holds replicas of the cluster created at");

        cluster.stopMetadata();
        LocalFileStore.deleteTree(directory.resolve("metadata"));
        Files.move(directory.resolve("volume"), directory.resolve("metadata"));
        cluster.startMetadata();
        cluster.startNode("worker-1");
        await().atMost(Duration.ofSeconds(60))
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(store.listChildren("/nodes")).containsExactly("worker-0", "worker-1"));
        assertThat(cluster.getNode("worker-0").getMembership().isConnected()).isTrue();
    }

    @Test
    void refusesTheReplicasOfAnotherWorker() throws IOException {
        cluster.startNode("worker-0");
        cluster.stopNode("worker-0");
        Files.move(directory.resolve("worker-0"), directory.resolve("worker-1"));
        cluster.startNode("worker-1");
        cluster.stopNode("worker-1");
        createFile("worker-1/files/replica");
        Files.move(directory.resolve("worker-1"), directory.resolve("worker-0"));
        assertThatThrownBy(() -> cluster.startNode("worker-0"))
                .hasMessageContaining("holds the replicas of worker worker-1");
    }

    @Test
    void forgetsFormerIdOfEmptyDirectoryAndItsFailureDomain() throws IOException {
        ClusterRuntime coordinator = cluster.startNode("coordinator-0");
        cluster.startNode("worker-0");
        cluster.stopNode("worker-0");
        Files.move(directory.resolve("worker-0"), directory.resolve("worker-1"));

        cluster.startNode("worker-1");

        assertThat(coordinator.getReleaseCatalog().createReplicaPolicy().listMissingWorkers())
                .isEmpty();
    }

    @Test
    void keepsFailureDomainOfWorkerWhoseEmptyDirectoryWasCopied() throws IOException {
        ClusterRuntime coordinator = cluster.startNode("coordinator-0");
        cluster.startWorkers(2);
        cluster.stopNode("worker-1");
        for (Path file : listTopLevelFiles("worker-1")) {
            Files.copy(
                    file, Files.createDirectories(directory.resolve("worker-2")).resolve(file.getFileName()));
        }

        cluster.startNode("worker-2", "worker-0", Map.of());

        assertThat(coordinator.getReleaseCatalog().createReplicaPolicy().listMissingWorkers())
                .containsExactly("worker-1");
    }

    /** A disk image keeps the inode numbers, so this test restores the earlier contents of the same directory. */
    @Test
    void keepsFailureDomainOfWorkerThatHasRunSinceItsDiskImage() throws IOException {
        ClusterRuntime coordinator = cluster.startNode("coordinator-0");
        cluster.startWorkers(2);
        cluster.stopNode("worker-1");
        Map<Path, byte[]> image = new HashMap<>();
        for (Path file : listTopLevelFiles("worker-1")) {
            image.put(file, Files.readAllBytes(file));
        }
        cluster.startNode("worker-1");
        cluster.stopNode("worker-1");
        for (Path file : image.keySet()) {
            Files.write(file, image.get(file));
        }
        Files.move(directory.resolve("worker-1"), directory.resolve("worker-2"));

        cluster.startNode("worker-2", "worker-0", Map.of());

        assertThat(coordinator.getReleaseCatalog().createReplicaPolicy().listMissingWorkers())
                .containsExactly("worker-1");
    }

    /** The root directories of two volumes have the same inode number, so this test copies the files within one directory. */
    @Test
    void keepsFailureDomainOfWorkerWhoseFilesWereCopiedToAnotherVolume() throws IOException {
        ClusterRuntime coordinator = cluster.startNode("coordinator-0");
        cluster.startWorkers(2);
        cluster.stopNode("worker-1");
        for (Path file : listTopLevelFiles("worker-1")) {
            Path original = Files.move(file, directory.resolve(file.getFileName()));
            Files.copy(original, file, StandardCopyOption.COPY_ATTRIBUTES);
        }
        Files.move(directory.resolve("worker-1"), directory.resolve("worker-2"));

        cluster.startNode("worker-2", "worker-0", Map.of());

        assertThat(coordinator.getReleaseCatalog().createReplicaPolicy().listMissingWorkers())
                .containsExactly("worker-1");
    }

    private List<Path> listTopLevelFiles(String nodeId) throws IOException {
        try (Stream<Path> paths = Files.list(directory.resolve(nodeId))) {
            return paths.filter(path -> path.getFileName().toString().startsWith("skyshard-"))
                    .toList();
        }
    }

    @Test
    void recordsNoClusterOnEmptyExtraDiskBesideUnknownReplicasOfAnEarlierVersion() throws IOException {
        Path extraDisk = Files.createDirectory(directory.resolve("extra"));
        Map<String, String> settings = Map.of("disk.extra_directories", extraDisk.toString());
        cluster.startNode("coordinator-0");
        cluster.startNode("worker-1");
        TestReleases.loadRelease(cluster, "dr1", 1, 1, 10);
        cluster.stopNode("coordinator-0");
        cluster.stopNode("worker-1");
        Files.delete(directory.resolve("worker-1/skyshard-node"));
        Files.createDirectory(directory.resolve("empty"));
        swapMetadataDirectory("empty", "volume");
        cluster.startNode("worker-1", settings);
        Path result = createFile("extra/worker-1/files/jobs/result");
        cluster.stopNode("worker-1");
        swapMetadataDirectory("volume", "empty");

        assertThatCode(() -> cluster.startNode("worker-1", settings)).doesNotThrowAnyException();
        assertThat(result).exists();
    }
}
