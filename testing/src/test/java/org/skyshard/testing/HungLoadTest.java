package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

class HungLoadTest {
    @Test
    void namesTheHangIfAUnitHangsOnOneWorkerAfterAnother(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster =
                ProcessCluster.startCluster(directory, 1, 1, 3, Map.of(), NodeDebugger.AGENT_OPTION)) {
            cluster.restartWorkers(Map.of("disk.timeout", "4s"));
            assertHangIsNamed(cluster);
        }
    }

    private static void assertHangIsNamed(ProcessCluster cluster) throws Exception {
        try (TapClient client = new TapClient(cluster.getUrl(0));
                NodeDebugger first = new NodeDebugger(cluster.getNode("worker-0"));
                NodeDebugger second = new NodeDebugger(cluster.getNode("worker-1"));
                NodeDebugger third = new NodeDebugger(cluster.getNode("worker-2"))) {
            for (NodeDebugger debugger : List.of(first, second, third)) {
                debugger.addBreakpoint("ingest.unit.ReleaseFileWriter.writeReplicatedTable");
            }
            assertThatThrownBy(() -> new ReleaseClient(client)
                            .generateRelease(GenerateRequest.createDefault("dr1", 3000, LoadOptions.DEFAULT), _ -> {}))
                    .hasMessageContaining("has hung on worker")
                    .hasMessageNotContaining("memory");
        }
    }
}
