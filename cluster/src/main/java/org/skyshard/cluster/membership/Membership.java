package org.skyshard.cluster.membership;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.skyshard.cluster.concurrent.Subscription;

/**
 * A cached view of the registered nodes. Methods do not block. Thread-safe.
 *
 * <p>A killed, paused or isolated node disappears about 6 s after its last heartbeat, and registers again when it
 * recovers. Without a metadata quorum the view keeps its last state. Coordinators follow all nodes; a worker reads
 * the view on demand (blocking, and cached briefly), so that 1,000 workers do not all watch each other.
 */
public interface Membership {
    /** Returns the live workers sorted by ID. The same list instance is returned until the set changes. */
    List<NodeInfo> getWorkers();

    /** Returns the live coordinators sorted by ID. */
    List<NodeInfo> getCoordinators();

    Optional<NodeInfo> findNode(String nodeId);

    /** Returns the live nodes whose {@link FormatLevel} is below this process's. */
    default List<NodeInfo> listOutdatedNodes() {
        return Stream.concat(getWorkers().stream(), getCoordinators().stream())
                .filter(node -> node.formatLevel() < FormatLevel.CURRENT)
                .toList();
    }

    /** As {@link #listOutdatedNodes}, but a coordinator adds those that have recently left, since they may only be paused. */
    default List<NodeInfo> listRecentOutdatedNodes() {
        return listOutdatedNodes();
    }

    /** Returns those of {@link #listRecentOutdatedNodes} whose {@link FormatLevel} is below {@code level}. */
    default List<NodeInfo> listRecentNodesBelow(int level) {
        return listRecentOutdatedNodes().stream()
                .filter(node -> node.formatLevel() < level)
                .toList();
    }

    /** As {@link #listRecentNodesBelow}, without those that left in a planned shutdown. May block if a node has left. */
    default List<NodeInfo> listUnstoppedNodesBelow(int level) {
        return listRecentNodesBelow(level);
    }

    /** Returns whether this node is connected to a metadata quorum now. */
    boolean isConnected();

    /**
     * Calls {@code listener} after the view or {@link #isConnected} changed. Changes may be coalesced. Calls are
     * sequential and must not block. On a worker only connection changes are reported.
     */
    Subscription addListener(Runnable listener);
}
