package org.skyshard.cluster.placement;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.skyshard.cluster.membership.NodeInfo;

/**
 * Decides the moves of one release, or of {@link JointUnits}, from the workers' reports. Each call commits the moves that have finished and plans
 * the others again, so a failure or a return takes effect whatever is in progress. It performs no I/O and reads no
 * clock. Not thread-safe.
 *
 * <p>A worker has <em>failed</em> once it has lacked a replica for the repair delay, whether it is down, unreachable,
 * or running with an empty or full disk. While its replicas are being restored, draining and balancing are suspended.
 * {@link RepairHolds} can defer that.
 */
public final class MovePlanner {
    /**
     * The state of the cluster that a plan depends on.
     *
     * @param receivers the free bytes of each worker that answers and whose copies are not stalled
     * @param rebalancingSuspended whether another release is being repaired
     */
    public record Inputs(
            ReplicaIndex index,
            Map<NodeInfo, Long> receivers,
            Set<String> drainingIds,
            RepairHolds.Holds holds,
            boolean rebalancingSuspended) {}

    private long[] unitBytes;
    private final Duration repairDelay;
    private final Map<String, Long> incompleteSinceNanos = new HashMap<>();
    private Set<String> unbalancedIds = Set.of();
    private Set<String> failedIds = Set.of();
    private boolean repairing;
    private long blockedBytes;

    public MovePlanner(long[] unitBytes, Duration repairDelay) {
        this.unitBytes = unitBytes;
        this.repairDelay = repairDelay;
    }

    /** Replaces the units. The time for which each worker has lacked a replica continues to count. */
    public void setUnitBytes(long[] newUnitBytes) {
        unitBytes = newUnitBytes;
    }

    /** Returns the next moves. A placement that needs no change is returned as the same instance. */
    public ReplicaMoves planMoves(ReplicaMoves stored, Inputs inputs, long nowNanos) {
        // A changed domain is stored even if nothing moves, because only the placement has it once the worker is down.
        Placement current = stored.current().withDomainsOf(inputs.receivers().keySet());
        ReplicaMoves published = new ReplicaMoves(
                current,
                stored.target().equals(stored.current())
                        ? current
                        : stored.target().withDomainsOf(inputs.receivers().keySet()));
        ReplicaMoves committed = published.commitFinishedMoves(inputs.index());
        updateFailedWorkers(committed.current(), inputs, nowNanos);
        PlacementRebalancer rebalancer = new PlacementRebalancer(
                committed,
                inputs.index(),
                unitBytes,
                Maps.filterKeys(
                        inputs.receivers(),
                        worker -> !failedIds.contains(worker.id())
                                && !inputs.drainingIds().contains(worker.id())));
        repairing = rebalancer.replaceMissingReplicas(
                        failedIds, inputs.holds().outageDelays().keySet())
                || inputs.receivers().keySet().stream().anyMatch(worker -> failedIds.contains(worker.id()));
        rebalancer.addReplicas();
        rebalancer.separateReplicas();
        if (!repairing && !inputs.rebalancingSuspended()) {
            rebalancer.drainWorkers(inputs.drainingIds());
            unbalancedIds = rebalancer.balanceLoad(unbalancedIds);
        }
        blockedBytes = rebalancer.getBlockedBytes();
        ReplicaMoves planned = new ReplicaMoves(committed.current(), rebalancer.buildPlacement());
        if (!planned.isEmpty()) {
            boolean keepsTarget =
                    planned.target().getReplicaCount() == published.target().getReplicaCount()
                            && new ReplicaMoves(published.target(), planned.target()).isEmpty();
            return keepsTarget ? committed : planned;
        }
        if (published.current().equals(published.target())) {
            return published;
        }
        Placement ordered = committed.current().orderReplicas(unitBytes);
        return new ReplicaMoves(ordered, ordered);
    }

    /** Returns whether the last plan restores replicas of a failed worker. */
    public boolean isRepairing() {
        return repairing;
    }

    /** Returns the bytes of the replicas that the last plan could not restore or drain for lack of space. */
    public long getBlockedBytes() {
        return blockedBytes;
    }

    /** Returns the failed workers that the last plan's current placement still contains. */
    public Set<String> getFailedIds() {
        return failedIds;
    }

    /** Returns whether a worker lacked a replica in the last plan, so that the next plan depends on the time. */
    public boolean hasIncompleteWorkers() {
        return !incompleteSinceNanos.isEmpty();
    }

    /** Units that cannot be restored are ignored, so after an outage of all workers the delay starts with the first return. */
    private void updateFailedWorkers(Placement placement, Inputs inputs, long nowNanos) {
        Set<String> incompleteIds = new HashSet<>();
        for (int unit = 0; unit < placement.getUnitCount(); unit++) {
            for (int rank = 0; rank < placement.getReplicaCount(); rank++) {
                String workerId = placement.getWorkerId(unit, rank);
                if (inputs.index().isRestorable(unit) && !inputs.index().hasReplica(unit, workerId)) {
                    incompleteIds.add(workerId);
                }
            }
        }
        incompleteSinceNanos.keySet().retainAll(incompleteIds);
        incompleteIds.forEach(id -> incompleteSinceNanos.putIfAbsent(id, nowNanos));
        failedIds = incompleteSinceNanos.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue() >= repairDelay.toNanos()
                        || inputs.drainingIds().contains(entry.getKey()))
                .map(Map.Entry::getKey)
                .filter(id -> !inputs.holds().maintenanceIds().contains(id))
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
