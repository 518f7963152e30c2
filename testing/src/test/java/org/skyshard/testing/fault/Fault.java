package org.skyshard.testing.fault;

import java.util.List;
import org.skyshard.cluster.NodeRole;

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
        FLIPPED_BYTES,
        FULL_DISK,
        CLOCK_JUMP,
        PARTITION,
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

    boolean affectsRole(NodeRole role) {
        return nodeIds.stream().anyMatch(nodeId -> nodeId.startsWith(role.getLowerCaseName()));
    }
}
