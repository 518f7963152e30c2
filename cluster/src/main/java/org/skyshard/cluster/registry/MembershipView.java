package org.skyshard.cluster.registry;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;

/** The registered nodes at one time, by ID and as sorted lists by role. */
record MembershipView(Map<String, NodeInfo> nodes, List<NodeInfo> workers, List<NodeInfo> coordinators) {
    static final MembershipView EMPTY = new MembershipView(Map.of(), List.of(), List.of());

    /** Returns a view of {@code newNodes} that reuses this view's lists where they are unchanged. */
    MembershipView replaceNodes(Collection<NodeInfo> newNodes) {
        return new MembershipView(
                newNodes.stream().collect(Collectors.toMap(NodeInfo::id, node -> node)),
                selectRole(newNodes, NodeRole.WORKER, workers),
                selectRole(newNodes, NodeRole.COORDINATOR, coordinators));
    }

    private static List<NodeInfo> selectRole(Collection<NodeInfo> nodes, NodeRole role, List<NodeInfo> previous) {
        List<NodeInfo> selected = nodes.stream()
                .filter(node -> node.role() == role)
                .sorted(Comparator.comparing(NodeInfo::id))
                .toList();
        return selected.equals(previous) ? previous : selected;
    }
}
