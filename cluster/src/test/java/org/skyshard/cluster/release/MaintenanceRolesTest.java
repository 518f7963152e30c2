package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.ReplicaStatus;

class MaintenanceRolesTest {
    private final List<NodeInfo> coordinators = createNodes(NodeRole.COORDINATOR, 2);
    private final List<NodeInfo> workers = createNodes(NodeRole.WORKER, 6);

    private static List<NodeInfo> createNodes(NodeRole role, int nodeCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> new NodeInfo(role.getLowerCaseName() + index, role, 0, "", 0, "", 1, 0, ""))
                .toList();
    }

    private MaintenanceRoles createRoles(NodeInfo node, MetadataStore metadata) {
        Membership membership = Reflection.newProxy(Membership.class, (_, method, _) -> switch (method.getName()) {
            case "getWorkers" -> workers;
            case "getCoordinators" -> coordinators;
            case "isConnected" -> true;
            default -> throw new UnsupportedOperationException(method.getName());
        });
        return new MaintenanceRoles(
                new ReleaseServices(node, null, null, metadata, membership, null, null, null, null, null));
    }

    /** Returns the maintainers, on which the coordinators must agree, after each has had answers from its number of workers. */
    private List<NodeInfo> pollWorkers(List<MaintenanceRoles> roles, int seconds, int... answerCounts) {
        for (int index = 0; index < roles.size(); index++) {
            roles.get(index)
                    .recordPoll(
                            new ReplicaMonitor.PollResult(
                                    Maps.toMap(
                                            workers.subList(0, answerCounts[index]),
                                            _ -> ReplicaStatus.getDefaultInstance()),
                                    Map.of()),
                            TimeUnit.SECONDS.toNanos(seconds));
            roles.get(index).updateFlags();
        }
        roles.getFirst().updateFlags();
        assertThat(roles.getFirst().listMaintainers()).isEqualTo(roles.getLast().listMaintainers());
        return roles.getFirst().listMaintainers();
    }

    @Test
    void leavesMaintenanceToCoordinatorsThatReachTheMostWorkers(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            MetadataStore metadata = cluster.startNode("worker-0").getMetadataStore();
            List<MaintenanceRoles> roles = coordinators.stream()
                    .map(node -> createRoles(node, metadata))
                    .toList();

            assertThat(pollWorkers(roles, 0, 4, 5)).isEqualTo(coordinators);
            assertThat(pollWorkers(roles, 10, 4, 5)).isEqualTo(coordinators);
            assertThat(pollWorkers(roles, 20, 4, 5)).containsExactly(coordinators.getLast());
            assertThat(pollWorkers(roles, 21, 5, 5)).isEqualTo(coordinators);
            assertThat(pollWorkers(roles, 22, 6, 5)).containsExactly(coordinators.getFirst());
            assertThat(pollWorkers(roles, 23, 6, 6)).isEqualTo(coordinators);
        }
    }
}
