package org.skyshard.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;

class NodeWarmUpTest {
    @Test
    void deletesTheMarkerFileOfAnEarlierProcess(@TempDir Path directory) throws IOException {
        Path markerFile = Files.createFile(directory.resolve("warm-up"));
        try (NodeWarmUp _ = new NodeWarmUp(
                        createConfiguration(directory, Map.of("scan.warm_up", "false")),
                        new Counters(),
                        List::of,
                        () -> true,
                        markerFile)
                .start()) {
            assertThat(markerFile).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"scan_bytes_read", "scan_queries", "interactive_queries"})
    void detectsQueriesOfOtherNodesInLocalCluster(String counterName, @TempDir Path directory) {
        NodeConfiguration configuration = createConfiguration(directory, Map.of());
        Map<String, Long> peerCounters = new HashMap<>();
        try (NodeWarmUp warmUp =
                new NodeWarmUp(configuration, new Counters(), () -> List.of(peerCounters), () -> true, null)) {
            peerCounters.put("cpu_nanos", 1L);
            assertThat(warmUp.hasNewActivity()).isFalse();
            peerCounters.put(counterName, 1L);
            assertThat(warmUp.hasNewActivity()).isTrue();
            assertThat(warmUp.hasNewActivity()).isFalse();
        }
    }

    private static NodeConfiguration createConfiguration(Path directory, Map<String, String> settings) {
        return new NodeConfiguration(
                "coordinator-1",
                NodeRole.COORDINATOR,
                directory,
                "127.0.0.1",
                "127.0.0.1",
                0,
                0,
                "127.0.0.1:2181",
                "coordinator-1",
                4,
                2L << 30,
                null,
                new Settings(settings));
    }
}
