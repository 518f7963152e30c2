package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

class HungExtraDiskTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static List<Path> listChunkFiles(Path dataDirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(dataDirectory.resolve("files/releases"))) {
            return paths.filter(
                            path -> Files.isRegularFile(path) && path.toString().contains("/detection"))
                    .map(dataDirectory::relativize)
                    .toList();
        }
    }

    /** A breakpoint stands for a {@code stat} that never returns, and a named pipe without a reader blocks the disk's probe. */
    @Test
    void restoresReplicasAlthoughReconcilerIsBlockedOnHungDisk(@TempDir Path directory) throws Exception {
        Path disk = Files.createDirectory(directory.resolve("disk")).resolve("worker-0");
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory.resolve("cluster"), 1, 1, 2, Map.of(), NodeDebugger.AGENT_OPTION);
                TapClient client = new TapClient(cluster.getUrl(0))) {
            cluster.stopNodes("worker-0");
            cluster.restartWithSettings(
                    Map.of("disk.extra_directories", disk.getParent().toString(), "disk.timeout", "12s"), "worker-0");
            new ReleaseClient(client)
                    .generateRelease(
                            GenerateRequest.createDefault("dr1", 3000, new LoadOptions(2, 300_000L, null)), _ -> {});
            List<Path> hungFiles = listChunkFiles(disk);
            assertThat(hungFiles).isNotEmpty();

            try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("worker-0"))) {
                debugger.addBreakpoint("cluster.replica.ReplicaFile.checkSize");
                debugger.waitForBreakpoint("runPass");
                debugger.keepThreadSuspended();
                Path pipe = disk.resolve("pipe");
                assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                        .isZero();
                Files.move(pipe, disk.resolve("tmp/skyshard-probe"), StandardCopyOption.ATOMIC_MOVE);

                await().atMost(TIMEOUT)
                        .untilAsserted(() -> assertThat(listChunkFiles(
                                        cluster.getNode("worker-0").getDataDirectory()))
                                .containsAll(hungFiles));
                await().atMost(TIMEOUT)
                        .until(() -> ProcessCluster.runCommand("cluster", "health", "--dir=" + cluster.getDirectory())
                                        .exitStatus()
                                == 0);
            }
        }
    }
}
