package org.skyshard.cluster.placement;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.cluster.membership.NodeInfo;

/**
 * Changes a placement as little as possible: it replaces evacuated workers, adds replicas when new failure domains
 * allow the replication factor, and fills workers that hold much less than their share.
 *
 * <p>Units of one copyset move to the same worker until that one is full, which keeps the number of copysets low.
 */
public final class PlacementRebalancer {
    private static final int UNASSIGNED = -1;

    /** A worker below this fraction of the mean load receives units. */
    private static final double UNDERLOAD_RATIO = 0.75;

    /** The deviation from the mean load that a move may cause. */
    private static final double LOAD_TOLERANCE = 0.03;

    private final Placement current;
    private final long[] unitBytes;
    private final List<String> workerIds;
    private final List<String> failureDomains;
    private final int[] eligibleWorkers;
    private final int[] movableUnits;
    private final int replicaCount;
    private final int[] slots;
    private final long[] storedBytes;
    private long moveCount;

    private PlacementRebalancer(Placement current, long[] unitBytes, List<NodeInfo> eligible, Set<String> liveIds) {
        this.current = current;
        this.unitBytes =
                Arrays.stream(unitBytes).map(bytes -> Math.max(1, bytes)).toArray();
        SortedMap<String, String> domainsById = mapFailureDomains(current);
        eligible.forEach(worker -> domainsById.put(worker.id(), worker.failureDomain()));
        workerIds = List.copyOf(domainsById.keySet());
        failureDomains = List.copyOf(domainsById.values());
        eligibleWorkers = eligible.stream()
                .mapToInt(worker -> findWorker(worker.id()))
                .sorted()
                .toArray();
        movableUnits = IntStream.range(0, unitBytes.length)
                .filter(unit -> current.getReplicas(unit).stream().anyMatch(liveIds::contains))
                .toArray();
        int domainCount =
                (int) eligible.stream().map(NodeInfo::failureDomain).distinct().count();
        replicaCount = movableUnits.length < unitBytes.length
                ? current.getReplicaCount()
                : Math.clamp(
                        domainCount,
                        current.getReplicaCount(),
                        Math.max(current.getReplicaCount(), current.getReplicationFactor()));
        slots = new int[unitBytes.length * replicaCount];
        Arrays.fill(slots, UNASSIGNED);
        storedBytes = new long[workerIds.size()];
        int[] newIndexes =
                current.getWorkerIds().stream().mapToInt(this::findWorker).toArray();
        for (int unit = 0; unit < unitBytes.length; unit++) {
            for (int rank = 0; rank < current.getReplicaCount(); rank++) {
                assignSlot(unit * replicaCount + rank, newIndexes[current.getWorkerIndex(unit, rank)]);
            }
        }
        moveCount = 0;
    }

    /**
     * Returns a better placement, or nothing if no unit has to move. A unit without a live replica does not move, and a
     * replica stays on an evacuated worker if no other failure domain can take it.
     *
     * @param eligible the workers that may receive units
     * @param liveIds the workers that can be copied from
     */
    public static Optional<Placement> planPlacement(
            Placement current,
            long[] unitBytes,
            List<NodeInfo> eligible,
            Set<String> liveIds,
            Set<String> evacuatedIds) {
        if (eligible.isEmpty()) {
            return Optional.empty();
        }
        PlacementRebalancer rebalancer = new PlacementRebalancer(current, unitBytes, eligible, liveIds);
        rebalancer.replaceEvacuatedWorkers(evacuatedIds);
        long previousMoveCount;
        do {
            previousMoveCount = rebalancer.moveCount;
            rebalancer.fillUnderloadedWorkers();
        } while (rebalancer.moveCount > previousMoveCount);
        return rebalancer.moveCount > 0 ? Optional.of(rebalancer.buildPlacement()) : Optional.empty();
    }

    /** Returns {@code target}, except that {@code incompleteUnits} keep their replicas from {@code current}. */
    public static Placement mergePlacements(Placement current, Placement target, Set<Integer> incompleteUnits) {
        if (incompleteUnits.isEmpty()) {
            return target;
        }
        if (current.getReplicaCount() != target.getReplicaCount()) {
            return current;
        }
        SortedMap<String, String> domainsById = mapFailureDomains(current);
        domainsById.putAll(mapFailureDomains(target));
        List<String> workerIds = List.copyOf(domainsById.keySet());
        int[] slots = IntStream.range(0, current.getUnitCount())
                .flatMap(unit -> (incompleteUnits.contains(unit) ? current : target)
                        .getReplicas(unit).stream().mapToInt(id -> Collections.binarySearch(workerIds, id)))
                .toArray();
        return createCompactPlacement(
                workerIds,
                List.copyOf(domainsById.values()),
                current.getReplicationFactor(),
                current.getReplicaCount(),
                slots);
    }

    private static SortedMap<String, String> mapFailureDomains(Placement placement) {
        SortedMap<String, String> domainsById = new TreeMap<>();
        for (int worker = 0; worker < placement.getWorkerIds().size(); worker++) {
            domainsById.put(
                    placement.getWorkerIds().get(worker),
                    placement.getFailureDomains().get(worker));
        }
        return domainsById;
    }

    /** Omits the workers that hold nothing. */
    private static Placement createCompactPlacement(
            List<String> workerIds, List<String> failureDomains, int replicationFactor, int replicaCount, int[] slots) {
        int[] used = Arrays.stream(slots).distinct().sorted().toArray();
        return new Placement(
                Arrays.stream(used).mapToObj(workerIds::get).toList(),
                Arrays.stream(used).mapToObj(failureDomains::get).toList(),
                replicationFactor,
                replicaCount,
                Arrays.stream(slots)
                        .map(worker -> Arrays.binarySearch(used, worker))
                        .toArray());
    }

    private Placement buildPlacement() {
        ReplicaOrder.orderReplicas(unitBytes, slots, replicaCount, workerIds.size());
        return createCompactPlacement(workerIds, failureDomains, current.getReplicationFactor(), replicaCount, slots);
    }

    private void replaceEvacuatedWorkers(Set<String> evacuatedIds) {
        IntPredicate needsWorker =
                slot -> slots[slot] == UNASSIGNED || evacuatedIds.contains(workerIds.get(slots[slot]));
        int[] vacantSlots = streamMovableSlots().filter(needsWorker).toArray();
        long vacantBytes =
                Arrays.stream(vacantSlots).mapToLong(this::getSlotBytes).sum();
        double maxLoad = (sumEligibleBytes() + vacantBytes) * (1 + LOAD_TOLERANCE) / eligibleWorkers.length;
        Map<Set<Integer>, Integer> receiversByCopyset = new HashMap<>();
        for (int slot : vacantSlots) {
            Set<Integer> copyset = findOtherReplicas(slot);
            int receiver = receiversByCopyset.getOrDefault(copyset, UNASSIGNED);
            if (receiver == UNASSIGNED || storedBytes[receiver] + getSlotBytes(slot) > maxLoad) {
                receiver = UNASSIGNED;
                for (int worker : eligibleWorkers) {
                    if ((receiver == UNASSIGNED || storedBytes[worker] < storedBytes[receiver])
                            && canHold(worker, slot)) {
                        receiver = worker;
                    }
                }
            }
            if (receiver != UNASSIGNED) {
                receiversByCopyset.put(copyset, receiver);
                assignSlot(slot, receiver);
            }
        }
    }

    /** Each move lowers the larger of two loads, so repeated calls converge. */
    private void fillUnderloadedWorkers() {
        double meanLoad = (double) sumEligibleBytes() / eligibleWorkers.length;
        int[] receivers = Arrays.stream(eligibleWorkers)
                .filter(worker -> storedBytes[worker] < meanLoad * UNDERLOAD_RATIO)
                .toArray();
        if (receivers.length == 0) {
            return;
        }
        Map<Integer, List<Integer>> slotsByWorker =
                streamMovableSlots().boxed().collect(Collectors.groupingBy(slot -> slots[slot]));
        slotsByWorker
                .values()
                .forEach(list -> list.sort(
                        Comparator.comparingInt(slot -> findOtherReplicas(slot).hashCode())));
        // Donors are first trimmed to the mean, then to the tolerance. The last round is for few, large units.
        for (double minDonorLoad : new double[] {meanLoad, meanLoad * (1 - LOAD_TOLERANCE), 0}) {
            double goal = minDonorLoad > 0 ? meanLoad : meanLoad * UNDERLOAD_RATIO;
            for (int receiver : receivers) {
                List<Integer> donors = Arrays.stream(eligibleWorkers)
                        .boxed()
                        .sorted(Comparator.comparingLong(worker -> -storedBytes[worker]))
                        .toList();
                for (int donor : donors) {
                    if (storedBytes[receiver] < goal && storedBytes[donor] > minDonorLoad) {
                        moveSlots(slotsByWorker.getOrDefault(donor, List.of()), donor, receiver, minDonorLoad, goal);
                    }
                }
            }
        }
    }

    private void moveSlots(List<Integer> donorSlots, int donor, int receiver, double minDonorLoad, double goal) {
        for (int slot : donorSlots) {
            long bytes = getSlotBytes(slot);
            if (storedBytes[receiver] < goal
                    && slots[slot] == donor
                    && storedBytes[donor] - bytes >= minDonorLoad
                    && storedBytes[receiver] + bytes < storedBytes[donor]
                    && canHold(receiver, slot)) {
                assignSlot(slot, receiver);
            }
        }
    }

    private IntStream streamMovableSlots() {
        return Arrays.stream(movableUnits)
                .flatMap(unit -> IntStream.range(unit * replicaCount, (unit + 1) * replicaCount));
    }

    private Set<Integer> findOtherReplicas(int slot) {
        int first = slot - slot % replicaCount;
        return IntStream.range(first, first + replicaCount)
                .filter(other -> other != slot)
                .mapToObj(other -> slots[other])
                .collect(Collectors.toSet());
    }

    private boolean canHold(int worker, int slot) {
        int first = slot - slot % replicaCount;
        for (int other = first; other < first + replicaCount; other++) {
            if (other != slot
                    && slots[other] != UNASSIGNED
                    && failureDomains.get(slots[other]).equals(failureDomains.get(worker))) {
                return false;
            }
        }
        return true;
    }

    private void assignSlot(int slot, int worker) {
        if (slots[slot] != UNASSIGNED) {
            storedBytes[slots[slot]] -= getSlotBytes(slot);
        }
        slots[slot] = worker;
        storedBytes[worker] += getSlotBytes(slot);
        moveCount++;
    }

    private long getSlotBytes(int slot) {
        return unitBytes[slot / replicaCount];
    }

    private long sumEligibleBytes() {
        return Arrays.stream(eligibleWorkers)
                .mapToLong(worker -> storedBytes[worker])
                .sum();
    }

    private int findWorker(String workerId) {
        return Collections.binarySearch(workerIds, workerId);
    }
}
