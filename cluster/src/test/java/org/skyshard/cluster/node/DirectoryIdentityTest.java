package org.skyshard.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.InProcessCluster;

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
            Path leftover = createFile("worker-0/tmp/leftover");
            createFile("worker-0/files/replica-" + isDamaged);
            cluster.startNode("worker-0");
            assertThat(leftover).doesNotExist();
            assertThat(DirectoryIdentity.findWorkerId(directory.resolve("worker-0")))
                    .contains("worker-0");
        }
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
}
