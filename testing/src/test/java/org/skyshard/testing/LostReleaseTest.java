package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

class LostReleaseTest {
    @Test
    void refusesToRepeatTheLoadOfAReleaseWithoutReplicas(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 1, 1, 2, Map.of());
                TapClient client = new TapClient(cluster.getUrl(0))) {
            ReleaseClient releases = new ReleaseClient(client);
            GenerateRequest request = GenerateRequest.createDefault("dr1", 3000, new LoadOptions(1, null, 1));
            releases.generateRelease(request, _ -> {});
            releases.generateRelease(request, _ -> {});

            cluster.wipeNode("worker-1");
            cluster.restartNodes("worker-1");

            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThatThrownBy(() -> releases.generateRelease(request, _ -> {}))
                            .hasMessageContainingAll("have no available replica", "drop the release"));
        }
    }
}
