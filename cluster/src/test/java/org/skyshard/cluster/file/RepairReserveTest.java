package org.skyshard.cluster.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.InProcessCluster;

class RepairReserveTest {
    /** Sparse files make 5% of the node's space larger than the disk. */
    private static void fillUpToReserve(Path dataDirectory) throws IOException {
        long sizeBytes =
                40 * Files.getFileStore(Files.createDirectories(dataDirectory)).getTotalSpace();
        for (int index = 0; index <= sizeBytes >> 40; index++) {
            try (RandomAccessFile file = new RandomAccessFile(
                    dataDirectory.resolve("sparse-" + index).toFile(), "rw")) {
                file.setLength(1L << 40);
            }
        }
    }

    @Test
    void admitsOnlyCheckpointsAndRepairToTheDefaultReserve(@TempDir Path directory) throws IOException {
        fillUpToReserve(directory.resolve("worker-2"));
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            ReplicatedFiles files = cluster.startNode("coordinator-0").getReplicatedFiles();
            cluster.startWorkers(3);
            await().until(() -> cluster.getNode("worker-2").getFileStore().getAvailableBytes() == 0);
            byte[] data = new byte[1000];

            FileReference packed = files.writeOutsideReserve("packed", data, 3);
            FileInfo linked = cluster.getNode("worker-0").getFileStore().writeFile("linked", data);

            assertThat(packed.holderIds()).containsExactlyInAnyOrder("worker-0", "worker-1");
            assertThat(files.replicateFile(linked, "worker-0", 3).holderIds())
                    .containsExactlyInAnyOrder("worker-0", "worker-1");
            assertThat(files.writeFile("checkpoint", data, 3).holderIds()).hasSize(3);
            cluster.stopNode("worker-1");
            assertThat(files.repairFile(packed, 2).holderIds()).containsExactlyInAnyOrder("worker-0", "worker-2");
        }
    }
}
