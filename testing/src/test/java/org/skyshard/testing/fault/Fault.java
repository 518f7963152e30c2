package org.skyshard.testing.fault;

import java.util.List;
import org.skyshard.cluster.node.NodeRole;

/**
 * A fault, from its injection until its nodes were ready again.
 *
 * @param problem what the injector itself saw go wrong, such as files that were not repaired; otherwise empty
 */
record Fault(Fault.Kind kind, List<String> nodeIds, long startMicros, long endMicros, String problem) {
    enum Kind {
        KILL,
        PAUSE,
        EMPTY_DISK,
        OLD_DISK,
        /** A worker loses its disk, and stays down until its replicas are restored on the others. */
        LOST_WORKER,
        /** A node is killed, and its partial files of the last 30 s, which it does not sync, are truncated. */
        POWER_LOSS,
        /** While one worker is down after a power loss, another is paused, and a coordinator and a metadata member are killed. */
        OVERLAP,
        FLIPPED_BYTES,
        /** Files of a running worker get the contents of those with the same name in an earlier release. */
        STALE_FILES,
        /** Pairs of files in one directory of a running worker exchange their contents. */
        SWAPPED_FILES,
        FULL_DISK,
        /** A worker's disk fails all writes, until the worker is restarted. */
        READ_ONLY_DISK,
        /** A worker's disk fails all reads and writes, until the worker is restarted. */
        FAILED_DISK,
        CLOCK_JUMP,
        PARTITION,
        /** A coordinator reaches every node except the workers. */
        WORKER_PARTITION,
        /** The first node's connections to the second lose all packets. One is a worker, and neither is a metadata member. */
        FAILED_LINK,
        /** Each existing connection of a coordinator or worker to a worker is reset at its next packet; new ones work. */
        RESET_CONNECTIONS,
        /** A declared partition of a coordinator from all nodes, while clients send credentials and so cannot be redirected. */
        ISOLATION,
        DRAIN,
        QUORUM_LOSS,
        CLUSTER_RESTART,
        /** Any number of faults that were injected from outside. */
        EXTERNAL
    }

    /** Whether the fault may remove the metadata quorum or every replica of a chunk. */
    boolean causesOutage() {
        return kind == Kind.QUORUM_LOSS || kind == Kind.CLUSTER_RESTART || kind == Kind.EXTERNAL;
    }

    /** Whether a coordinator with this fault must still answer synchronous queries. */
    boolean requiresRerouting() {
        return kind == Kind.PARTITION || kind == Kind.WORKER_PARTITION;
    }

    boolean affectsRole(NodeRole role) {
        return nodeIds.stream().anyMatch(nodeId -> nodeId.startsWith(role.getLowerCaseName()));
    }
}
