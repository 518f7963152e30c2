package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The faults of files change replicas, and the check of repair reports those. */
@Tag("in-process")
class NodeDisksTest {
    @TempDir
    Path directory;

    private List<Path> workerDirectories;
    private List<List<NodeDisks.Replica>> files;

    @BeforeEach
    void writeReplicas() throws IOException {
        workerDirectories = List.of(directory.resolve("a"), directory.resolve("b"), directory.resolve("c"));
        for (Path workerDirectory : workerDirectories) {
            writeRelease(workerDirectory.resolve("files/releases/new"));
        }
        files = NodeDisks.listReplicatedFiles(workerDirectories, _ -> true);
        assertThat(listDegradedFiles()).isEmpty();
    }

    @Test
    void reportsSwappedFiles() throws IOException {
        NodeDisks.swapFiles(directory.resolve("a/files"), new Random(1));
        assertThat(listDegradedFiles()).isNotEmpty();
    }

    @Test
    void reportsStaleFiles() throws IOException {
        writeRelease(directory.resolve("backup/old"));
        NodeDisks.restoreStaleFiles(directory.resolve("a/files/releases"), directory.resolve("backup"), new Random(1));
        assertThat(listDegradedFiles()).isNotEmpty();
    }

    private List<List<NodeDisks.Replica>> listDegradedFiles() {
        return NodeDisks.listDegradedFiles(files, workerDirectories, _ -> true);
    }

    private static void writeRelease(Path releaseDirectory) throws IOException {
        Files.createDirectories(releaseDirectory);
        for (int chunkId = 0; chunkId < 20; chunkId++) {
            Files.writeString(
                    releaseDirectory.resolve(chunkId + ".parquet"), releaseDirectory.getFileName() + "/" + chunkId);
        }
    }
}
