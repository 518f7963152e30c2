package org.skyshard.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.VerifiedReplicas;

/** The disks of simulated workers under a {@link MovePlanner}, with a simulated clock. */
final class SimulatedReplicas {
    static final Duration REPAIR_DELAY = Duration.ofSeconds(60);

    final Set<String> downIds = new HashSet<>();
    final Set<String> drainingIds = new HashSet<>();
    final Set<String> fullIds = new HashSet<>();
    final Set<String> maintenanceDomains = new HashSet<>();
    RepairHolds repairHolds = new RepairHolds(REPAIR_DELAY, Duration.ZERO, 1);
    RepairHolds.Holds holds = RepairHolds.Holds.NONE;
    final MovePlanner planner;
    ReplicaMoves moves;
    int copyCount;

    private final Map<NodeInfo, BitSet> unitsByWorker = new LinkedHashMap<>();
    private long nowNanos;

    SimulatedReplicas(long[] unitBytes, List<NodeInfo> workers, int replicationFactor) {
        this(unitBytes, workers, PlacementPlanner.createPlacement(unitBytes, workers, replicationFactor));
    }

    SimulatedReplicas(long[] unitBytes, List<NodeInfo> workers, Placement placement) {
        moves = new ReplicaMoves(placement, placement);
        planner = new MovePlanner(unitBytes, REPAIR_DELAY);
        workers.forEach(this::addWorker);
        Map<String, BitSet> disks = mapLiveDisks();
        IntStream.range(0, unitBytes.length)
                .forEach(unit ->
                        placement.getReplicas(unit).forEach(id -> disks.get(id).set(unit)));
    }

    /** Adds a worker with an empty disk, or empties the disk of an existing one. */
    void addWorker(NodeInfo worker) {
        unitsByWorker.put(worker, new BitSet());
    }

    /** Restarts the worker of the same ID as {@code worker}, with its disk. */
    void replaceWorker(NodeInfo worker) {
        BitSet units = mapLiveDisks().get(worker.id());
        unitsByWorker.keySet().removeIf(other -> other.id().equals(worker.id()));
        unitsByWorker.put(worker, units);
    }

    ReplicaIndex createIndex() {
        Map<String, VerifiedReplicas> replicasByWorker = new TreeMap<>();
        mapLiveDisks().forEach((id, units) -> {
            VerifiedReplicas.Builder replicas = VerifiedReplicas.newBuilder();
            units.stream().forEach(unit -> {
                if (moves.current().isAssigned(unit, id) || moves.target().isAssigned(unit, id)) {
                    replicas.addAssignedUnits(unit);
                } else {
                    replicas.addSurplusUnits(unit);
                }
            });
            replicasByWorker.put(id, replicas.build());
        });
        return new ReplicaIndex(moves.current().getUnitCount(), replicasByWorker);
    }

    /** Plans once, and asserts that no unit loses a verified replica or gains an unverified one by that. */
    void planAfter(Duration elapsed) {
        nowNanos += elapsed.toNanos();
        ReplicaIndex index = createIndex();
        Map<NodeInfo, Long> receivers = unitsByWorker.keySet().stream()
                .filter(worker -> !downIds.contains(worker.id()))
                .collect(Collectors.toMap(
                        worker -> worker, worker -> fullIds.contains(worker.id()) ? 0 : Long.MAX_VALUE));
        Placement before = moves.current();
        holds = repairHolds.updateHolds(
                List.of(before), mapLiveDisks().keySet(), drainingIds, maintenanceDomains, nowNanos);
        moves = planner.planMoves(moves, new MovePlanner.Inputs(index, receivers, drainingIds, holds, false), nowNanos);
        Placement after = moves.current();
        assertThat(IntStream.range(0, before.getUnitCount())
                        .filter(unit -> index.countPlacedReplicas(unit, after) < index.countPlacedReplicas(unit, before)
                                || after.getReplicas(unit).stream()
                                        .anyMatch(id -> !before.isAssigned(unit, id) && !index.hasReplica(unit, id))))
                .isEmpty();
    }

    void planAfterRepairDelay() {
        planAfter(Duration.ZERO);
        planAfter(REPAIR_DELAY);
    }

    /** Finishes the pending copies that have a source and that {@code filter} accepts. */
    void finishCopies(BiPredicate<Integer, String> filter) {
        ReplicaIndex index = createIndex();
        Map<String, BitSet> disks = mapLiveDisks();
        for (int unit = 0; unit < moves.current().getUnitCount(); unit++) {
            for (String id : Iterables.concat(moves.current().getReplicas(unit), moves.listReceivers(unit))) {
                if (disks.containsKey(id)
                        && !disks.get(id).get(unit)
                        && index.countHolders(unit) > 0
                        && filter.test(unit, id)) {
                    disks.get(id).set(unit);
                    copyCount++;
                }
            }
        }
    }

    /** Copies and plans until the plan no longer changes, and returns the number of rounds that copied something. */
    int finishAllMoves() {
        int copyRoundCount = 0;
        for (int round = 0; round < 5; round++) {
            ReplicaMoves previous = moves;
            int previousCopyCount = copyCount;
            planAfterRepairDelay();
            finishCopies((_, _) -> true);
            copyRoundCount += copyCount > previousCopyCount ? 1 : 0;
            if (moves.equals(previous) && copyCount == previousCopyCount) {
                assertThat(moves.isEmpty()).isTrue();
                return copyRoundCount;
            }
        }
        throw new AssertionError("the plan still changes after 5 rounds");
    }

    private Map<String, BitSet> mapLiveDisks() {
        return unitsByWorker.entrySet().stream()
                .filter(entry -> !downIds.contains(entry.getKey().id()))
                .collect(Collectors.toMap(entry -> entry.getKey().id(), Map.Entry::getValue));
    }
}
