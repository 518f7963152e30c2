package org.skyshard.cluster.placement;

import java.util.List;
import java.util.Map;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Computes the initial placement of a release. */
public final class PlacementPlanner {
    private PlacementPlanner() {}

    /**
     * Assigns units to copysets, with bytes in proportion to the workers' weights. The result is a deterministic function of the arguments.
     *
     * @param unitBytes the size of each unit, or an estimate
     * @param replicationFactor limited to the number of failure domains among {@code workers}
     */
    public static Placement createPlacement(long[] unitBytes, List<NodeInfo> workers, int replicationFactor) {
        return createPlacement(unitBytes, workers, replicationFactor, Map.of());
    }

    /** {@code storedBytes} has the bytes of other releases by worker ID. They decide which workers' shares are rounded up. */
    public static Placement createPlacement(
            long[] unitBytes, List<NodeInfo> workers, int replicationFactor, Map<String, Long> storedBytes) {
        if (workers.isEmpty()) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "no worker is registered");
        }
        if (replicationFactor < 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "replication factor must be positive, but is " + replicationFactor);
        }
        return new ReplicaAssignment(unitBytes, workers, replicationFactor).assignAllUnits(storedBytes);
    }
}
