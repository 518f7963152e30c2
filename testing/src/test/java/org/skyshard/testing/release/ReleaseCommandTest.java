package org.skyshard.testing.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.tap.http.Json;
import org.skyshard.testing.NodeDebugger;
import org.skyshard.testing.ProcessCluster;

/** The release commands against separate processes. */
class ReleaseCommandTest {
    private static final String CHECKSUM_QUERY =
            "SELECT COUNT(*), SUM(d.detection_id), SUM(d.psf_flux), SUM(o.ebv) FROM %1$s.detection d LEFT JOIN %1$s.object o ON o.object_id = d.object_id";

    @Test
    void generatesExportsAndReloadsThroughACoordinatorCrash(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 2, 3, Map.of());
                TapClient first = new TapClient(cluster.getUrl(0));
                TapClient second = new TapClient(cluster.getUrl(1))) {
            String output = runRelease(
                    second,
                    "generate",
                    "source",
                    "--objects",
                    "5000",
                    "--orphans",
                    "0.02",
                    "--chunk-size",
                    "500kB",
                    "--publish");
            List<String[]> totals = output.lines()
                    .filter(line -> line.contains(" = "))
                    .map(line -> line.strip().split(" = "))
                    .toList();
            assertThat(totals)
                    .hasSize(5)
                    .allSatisfy(total -> assertThat(second.fetchRows(total[0])).containsExactly(List.of(total[1])));

            Path manifest = directory.resolve("export/release.yaml");
            Path truncatedManifest = Files.writeString(
                    Files.createDirectories(manifest.getParent()).resolve(".release.yaml.partial"), "rele");
            runRelease(second, "export", "source", manifest.getParent().toString());
            assertThat(truncatedManifest).doesNotExist();
            assertThatThrownBy(() -> runRelease(
                            second, "export", "source", manifest.getParent().toString()))
                    .hasMessageContaining("must be empty");
            Files.writeString(manifest, Files.readString(manifest).replace("release: source", "release: reloaded"));

            first.sendJson(
                    "POST", "/admin/loads", Json.MAPPER.writeValueAsString(new LoadRequest(manifest.toString(), null)));
            await().pollInterval(Duration.ofMillis(5))
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> first.getText("/admin/loads/reloaded").matches(".*(partitioning|writing|staging).*"));
            cluster.killNodes("coordinator-0");
            assertThatThrownBy(() -> second.fetchRows("SELECT COUNT(*) FROM reloaded.object"))
                    .isInstanceOf(SkyshardException.class);

            runRelease(second, "load", manifest.toString(), "--publish");
            assertThat(second.fetchRows(CHECKSUM_QUERY.formatted("reloaded")))
                    .isEqualTo(second.fetchRows(CHECKSUM_QUERY.formatted("source")));
            assertThat(runRelease(second, "verify", "reloaded")).contains("intact");
            runRelease(second, "drop", "source");
            assertThat(runRelease(second, "list"))
                    .containsPattern("reloaded +published +yes")
                    .doesNotContain("source");
        }
    }

    @Test
    void doesNotPublishAnotherLoadOfTheSameName(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory,
                        1,
                        1,
                        1,
                        Map.of(),
                        NodeDebugger.AGENT_OPTION,
                        // A virtual thread at a breakpoint occupies its carrier.
                        "-Djdk.virtualThreadScheduler.parallelism=16");
                TapClient client = new TapClient(cluster.getUrl(0))) {
            FutureTask<String> command =
                    new FutureTask<>(() -> runRelease(client, "generate", "dr1", "--objects=200", "--publish"));
            try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
                debugger.addBreakpoint("coordinator.release.LoadStatusRouter.fetchStatus");
                Thread.startVirtualThread(command);
                debugger.waitForBreakpoint("fetchStatus");
                debugger.keepThreadSuspended();
                runRelease(client, "drop", "dr1");
                runRelease(client, "generate", "dr1", "--objects=100");
            }
            assertThatThrownBy(command::get).hasMessageContaining("already exists");
            assertThat(runRelease(client, "list")).containsPattern("dr1 +staged");
        }
    }

    static String runRelease(TapClient client, String... arguments) throws IOException {
        return ProcessCluster.runCommand(Stream.concat(
                                Stream.concat(Stream.of("release"), Stream.of(arguments)),
                                Stream.of("--url", client.getBaseUrl()))
                        .toArray(String[]::new))
                .getSuccessfulOutput();
    }
}
