package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.PlacementMessage;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.shuffle.Peers;

class LoadPlacementTest {
    private static final long[] UNIT_BYTES =
            new SplittableRandom(1).longs(20_000, 1, 1 << 26).toArray();

    @Test
    void losingWorkersMovesOnlyTheirReplicas() {
        List<NodeInfo> workers = createWorkers(1000, 4);
        Placement original = createPlacement(createSettings(workers), workers, 3);
        List<NodeInfo> survivors = workers.subList(10, workers.size());
        Map<String, String> domains =
                survivors.stream().collect(Collectors.toMap(NodeInfo::id, NodeInfo::failureDomain));
        Placement resumed = createPlacement(createSettings(workers), survivors, 3);
        for (int unit = 0; unit < UNIT_BYTES.length; unit++) {
            assertThat(resumed.getReplicas(unit))
                    .containsAll(original.getReplicas(unit).stream()
                            .filter(domains::containsKey)
                            .toList());
            assertThat(resumed.getReplicas(unit).stream().map(domains::get).toList())
                    .hasSize(3)
                    .doesNotContainNull()
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void keepsFailureDomainsAfterLosingAWorker() throws IOException {
        List<NodeInfo> workers = createWorkers(12, 4);
        Placement resumed = createPlacement(createSettings(workers), workers.subList(1, 12), 3);
        assertThat(PlacementMessage.parseFrom(resumed.toBytes()).getFailureDomainsList())
                .containsOnly("host-0", "host-1", "host-2");
    }

    @Test
    void replicaCountFollowsTheLiveFailureDomains() {
        List<NodeInfo> workers = createWorkers(3, 1);
        assertThat(createPlacement(createSettings(workers), workers.subList(0, 2), 3)
                        .getReplicaCount())
                .isEqualTo(2);
        assertThat(createPlacement(createSettings(workers.subList(0, 1)), workers, 3)
                        .getReplicaCount())
                .isEqualTo(3);
    }

    private static Placement createPlacement(LoadSettings settings, List<NodeInfo> liveWorkers, int replicationFactor) {
        return LoadPlacement.createPlacement(
                UNIT_BYTES, settings, new LoadSpace(liveWorkers, Map.of()), replicationFactor);
    }

    private static LoadSettings createSettings(List<NodeInfo> workers) {
        return LoadSettings.newBuilder()
                .addAllWorkers(workers.stream().map(Peers::toPeer).toList())
                .build();
    }

    private static List<NodeInfo> createWorkers(int count, int workersPerHost) {
        return IntStream.range(0, count)
                .mapToObj(index -> new NodeInfo(
                        "worker-" + index, NodeRole.WORKER, 1, "", 0, "host-" + index / workersPerHost, 1, 0, ""))
                .toList();
    }
}
