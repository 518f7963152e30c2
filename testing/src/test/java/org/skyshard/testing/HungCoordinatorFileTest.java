package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

/** A coordinator opens a named pipe without a writer, which blocks in the kernel like a file on a hung mount. */
class HungCoordinatorFileTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private static void createPipe(Path path) throws IOException, InterruptedException {
        Files.createDirectories(path.getParent());
        assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor())
                .isZero();
    }

    private static <T> T callWithTimeout(Callable<T> call) throws Exception {
        FutureTask<T> task = new FutureTask<>(call);
        Thread.startVirtualThread(task);
        assertThat(task).succeedsWithin(TIMEOUT);
        return task.get();
    }

    @Test
    void endsALoadWhoseManifestHangsOnTheCoordinator() throws Exception {
        Path manifest = directory.resolve("release.yaml");
        createPipe(manifest);
        try (ProcessCluster cluster =
                ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 1, Map.of("disk.timeout", "2s"))) {
            ProcessCluster.CommandResult load = callWithTimeout(() ->
                    ProcessCluster.runCommand("release", "load", manifest.toString(), "--url", cluster.getUrl(0)));

            assertThat(load.exitStatus()).isNotZero();
            assertThat(load.errorOutput()).contains(manifest.toString(), "has hung on the coordinator");
        }
    }

    @Test
    void answersLookupsWhileTheManifestOfThePublishedReleaseHangs() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 1, 2, 1, Map.of());
                TapClient client = new TapClient(cluster.getUrl(0));
                TapClient hungClient = new TapClient(cluster.getUrl(1))) {
            cluster.stopNodes("coordinator-1");
            ReleaseClient releases = new ReleaseClient(client);
            releases.generateRelease(GenerateRequest.createDefault("dr1", 100, LoadOptions.DEFAULT), _ -> {});
            Path workerDirectory = cluster.getNode("worker-0").getDataDirectory();
            try (Stream<Path> paths = Files.walk(workerDirectory.resolve("files/releases"))) {
                Path manifest = paths.filter(path -> path.getParent().endsWith(".manifests"))
                        .findFirst()
                        .orElseThrow();
                createPipe(cluster.getNode("coordinator-1")
                        .getDataDirectory()
                        .resolve(workerDirectory.relativize(manifest)));
            }
            cluster.restartNodes("coordinator-1");
            releases.publishRelease("dr1");
            String sql = "SELECT ra, dec FROM object WHERE object_id = "
                    + client.fetchRows("SELECT MIN(object_id) FROM object")
                            .getFirst()
                            .getFirst();
            List<List<String>> expectedRows = client.fetchRows(sql);

            assertThat(callWithTimeout(() -> hungClient.fetchRows(sql)))
                    .hasSize(1)
                    .isEqualTo(expectedRows);
        }
    }

    /** A breakpoint stands for a deletion that never returns. */
    @Test
    void followsMovedReplicasWhileDeletionOfDroppedReleasesHangs() throws Exception {
        try (ProcessCluster cluster =
                        ProcessCluster.startCluster(directory, 1, 1, 2, Map.of(), NodeDebugger.AGENT_OPTION);
                TapClient client = new TapClient(cluster.getUrl(0));
                NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            ReleaseClient releases = new ReleaseClient(client);
            releases.generateRelease(
                    GenerateRequest.createDefault("dr1", 1000, new LoadOptions(1, 300_000L, null)), _ -> {});
            releases.publishRelease("dr1");
            debugger.addBreakpoint("cluster.release.DroppedFileCollector.deleteDroppedFiles");
            debugger.waitForBreakpoint("deleteDroppedFiles");
            debugger.keepThreadSuspended();

            ProcessCluster.runCommand("cluster", "drain", "worker-0", "--dir=" + directory)
                    .getSuccessfulOutput();
            cluster.stopNodes("worker-0");

            assertThat(client.fetchRows("SELECT COUNT(*) FROM object WHERE ra + dec > -100"))
                    .containsExactly(List.of("1000"));
        }
    }
}
