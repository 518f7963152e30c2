package org.skyshard.cluster.placement;

import static org.skyshard.cluster.placement.Placement.UNASSIGNED;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.cluster.membership.NodeInfo;

/**
 * Builds a target placement that differs from the current one as little as possible. A move of the previous target is
 * kept if its reason still holds, and is otherwise omitted, which cancels it. A unit with a file that no worker has does not
 * move, and no move reduces the number of a unit's failure domains.
 *
 * <p>A <em>slot</em> is one replica of one unit. Units of one copyset move to the same worker until that one has its
 * share, which keeps the number of copysets low.
 */
final class PlacementRebalancer {
    /** A worker below this fraction of its share starts to receive units. */
    private static final double UNDERLOAD_RATIO = 0.75;

    /** A worker that is lighter than the mean by this factor, and exceeds its share by it, starts to give up units. */
    private static final double OVERLOAD_RATIO = 1.1;

    /** The deviation from its share that a move may cause. A lost worker's units thus have about 33 receivers. */
    private static final double LOAD_TOLERANCE = 0.03;

    private final ReplicaMoves previous;
    private final ReplicaIndex index;
    private final long[] unitBytes;
    private final SortedMap<String, String> domainsById;
    private final List<String> workerIds;
    private final List<String> failureDomains;
    private final int[] eligibleWorkers;

    /** In the order of {@link #eligibleWorkers}. */
    private final List<NodeInfo> eligibleNodes;

    private final Set<String> eligibleDomains;
    private final int replicaCount;
    private final int[] slots;
    private final long[] storedBytes;
    private final long[] incomingBytes;
    private final long[] availableBytes;

    /** The bytes that each eligible worker should store; see {@link #updateShares}. */
    private final double[] shareBytes;

    private double meanShareBytes;
    private long blockedBytes;

    /** The workers that the repair reads from. */
    private final BitSet sourceWorkers = new BitSet();

    /** Starts from the current placement; {@code receivers} has the free bytes of each worker that may receive units. */
    PlacementRebalancer(ReplicaMoves previous, ReplicaIndex index, long[] unitBytes, Map<NodeInfo, Long> receivers) {
        this.previous = previous;
        this.index = index;
        this.unitBytes = unitBytes;
        Placement current = previous.current();
        domainsById = current.mapFailureDomains();
        receivers.keySet().forEach(worker -> domainsById.put(worker.id(), worker.failureDomain()));
        workerIds = List.copyOf(domainsById.keySet());
        failureDomains = List.copyOf(domainsById.values());
        eligibleWorkers = receivers.keySet().stream()
                .mapToInt(worker -> findWorker(worker.id()))
                .sorted()
                .toArray();
        eligibleNodes = receivers.keySet().stream()
                .sorted(Comparator.comparing(NodeInfo::id))
                .toList();
        eligibleDomains =
                receivers.keySet().stream().map(NodeInfo::failureDomain).collect(Collectors.toSet());
        replicaCount = IntStream.range(0, unitBytes.length).anyMatch(unit -> index.countHolders(unit) == 0)
                ? current.getReplicaCount()
                : Math.max(current.getReplicaCount(), Math.min(eligibleDomains.size(), current.getReplicationFactor()));
        slots = current.createSlots(workerIds, replicaCount);
        storedBytes = new long[workerIds.size()];
        incomingBytes = new long[workerIds.size()];
        availableBytes = new long[workerIds.size()];
        shareBytes = new double[workerIds.size()];
        receivers.forEach((worker, bytes) -> availableBytes[findWorker(worker.id())] = bytes);
        for (int slot = 0; slot < slots.length; slot++) {
            if (slots[slot] != UNASSIGNED) {
                storedBytes[slots[slot]] += getSlotBytes(slot);
            }
        }
    }

    /**
     * Assigns the replicas that {@code failedIds} lack to other workers, and returns whether it assigned any. Each
     * receiver gets a small share, even an empty one, because the largest share determines the duration. The share
     * shrinks as moves finish, and a receiver keeps at most twice that, so a slow receiver's last moves go to others.
     * The units with the fewest replicas get the free space first. Of {@code deferredIds}, only a unit's second replica is replaced.
     */
    boolean replaceMissingReplicas(Set<String> failedIds, Set<String> deferredIds) {
        // For each missing slot, the replicas that its unit has once its earlier slots are restored.
        Map<Integer, Integer> holderCounts = new LinkedHashMap<>();
        Multiset<Integer> restoredUnits = HashMultiset.create();
        streamSlotsOf(failedIds)
                .filter(slot -> !index.hasReplica(slot / replicaCount, workerIds.get(slots[slot])))
                .boxed()
                .sorted(Comparator.comparing(slot -> deferredIds.contains(workerIds.get(slots[slot]))))
                .forEachOrdered(slot -> {
                    int unit = slot / replicaCount;
                    int holderCount = index.countPlacedReplicas(unit, previous.current()) + restoredUnits.add(unit, 1);
                    if (holderCount < 2 || !deferredIds.contains(workerIds.get(slots[slot]))) {
                        holderCounts.put(slot, holderCount);
                    }
                });
        int[] missingSlots = holderCounts.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .mapToInt(Map.Entry::getKey)
                .toArray();
        Arrays.stream(missingSlots)
                .flatMap(slot -> index.listHolders(slot / replicaCount).stream().mapToInt(this::findWorker))
                .filter(this::isEligible)
                .forEach(sourceWorkers::set);
        double missingBytes = (double) sumSlotBytes(missingSlots);
        double meanLoad = (double) sumEligibleBytes() / eligibleWorkers.length;
        double maxIncomingBytes =
                Math.max(missingBytes / eligibleWorkers.length, Math.min(missingBytes, meanLoad) * LOAD_TOLERANCE);
        return reassignSlots(missingSlots, maxIncomingBytes);
    }

    /** Adds a replica to each unit if new failure domains allow that within the replication factor. */
    void addReplicas() {
        reassignSlots(
                IntStream.range(0, slots.length)
                        .filter(slot -> slots[slot] == UNASSIGNED)
                        .toArray(),
                Double.POSITIVE_INFINITY);
    }

    /** Moves each replica that shares its failure domain with an earlier one of its unit, as after a worker's change of domain. */
    void separateReplicas() {
        reassignSlots(
                streamMovableSlots()
                        .filter(slot -> IntStream.range(slot - slot % replicaCount, slot)
                                .anyMatch(other -> slots[other] != UNASSIGNED
                                        && failureDomains.get(slots[other]).equals(failureDomains.get(slots[slot]))))
                        .filter(this::hasUnusedDomain)
                        .toArray(),
                Double.POSITIVE_INFINITY);
    }

    void drainWorkers(Set<String> drainingIds) {
        reassignSlots(streamSlotsOf(drainingIds).toArray(), Double.POSITIVE_INFINITY);
    }

    /**
     * Moves units to underloaded workers and from overloaded ones, until they have their shares.
     *
     * @param unbalancedIds the result of the last call; these workers continue within {@link #UNDERLOAD_RATIO} and {@link #OVERLOAD_RATIO}
     * @return the underloaded workers that receive units, and the overloaded ones that give up units
     */
    Set<String> balanceLoad(Set<String> unbalancedIds) {
        updateShares(0);
        int[] receivers = Arrays.stream(eligibleWorkers)
                .filter(worker -> storedBytes[worker] < shareBytes[worker] * UNDERLOAD_RATIO
                        || unbalancedIds.contains(workerIds.get(worker)))
                .toArray();
        reuseCopies(receivers);
        boolean moved;
        do {
            moved = fillWorkers(receivers);
        } while (moved);
        IntStream donors = Arrays.stream(listLightWorkers())
                .filter(worker -> storedBytes[worker] > shareBytes[worker] * OVERLOAD_RATIO
                        || unbalancedIds.contains(workerIds.get(worker)))
                .filter(this::trimWorker);
        return IntStream.concat(Arrays.stream(receivers).filter(worker -> incomingBytes[worker] > 0), donors)
                .mapToObj(workerIds::get)
                .collect(Collectors.toSet());
    }

    /** Returns the bytes of the replicas that must move, but for which no suitable worker has space. */
    long getBlockedBytes() {
        return blockedBytes;
    }

    /** Requires a call of {@link #addReplicas}. */
    Placement buildPlacement() {
        return Placement.fromSlots(domainsById, previous.current().getReplicationFactor(), replicaCount, slots);
    }

    /** Divides the bytes of the eligible workers, and {@code addedBytes}, among them. */
    private void updateShares(long addedBytes) {
        double totalBytes = (double) sumEligibleBytes() + addedBytes;
        long replicaBytes =
                Arrays.stream(unitBytes).map(bytes -> Math.max(1, bytes)).sum();
        double[] shares = WorkerShares.computeRelativeShares(eligibleNodes, totalBytes / replicaBytes);
        meanShareBytes = totalBytes / shares.length;
        for (int rank = 0; rank < shares.length; rank++) {
            shareBytes[eligibleWorkers[rank]] = shares[rank] * meanShareBytes;
        }
    }

    /** Returns {@code bytes} as those of a worker with the mean share. */
    private double normalizeBytes(long bytes, int worker) {
        return bytes * meanShareBytes / shareBytes[worker];
    }

    private double getExcessBytes(int worker) {
        return storedBytes[worker] - shareBytes[worker];
    }

    /** {@code maxIncomingBytes} is that of a worker with the mean share. */
    private boolean reassignSlots(int[] vacantSlots, double maxIncomingBytes) {
        if (vacantSlots.length == 0) {
            return false;
        }
        updateShares(sumSlotBytes(vacantSlots));
        List<Integer> remainingSlots = new ArrayList<>();
        for (int slot : vacantSlots) {
            streamCopyHolders(slot / replicaCount)
                    .filter(worker -> canHold(worker, slot))
                    // Another release may have taken the receiver's space.
                    .filter(worker -> (availableBytes[worker] > 0
                                    && normalizeBytes(incomingBytes[worker], worker) < 2 * maxIncomingBytes)
                            || index.hasReplica(slot / replicaCount, workerIds.get(worker)))
                    .findFirst()
                    .ifPresentOrElse(worker -> assignSlot(slot, worker), () -> remainingSlots.add(slot));
        }
        boolean assigned = remainingSlots.size() < vacantSlots.length;
        Map<Long, Integer> receiversByCopyset = new HashMap<>();
        for (int slot : remainingSlots) {
            long copyset = hashOtherReplicas(slot);
            int receiver = receiversByCopyset.getOrDefault(copyset, UNASSIGNED);
            if (receiver == UNASSIGNED
                    || !canReceive(receiver, slot)
                    || storedBytes[receiver] + getSlotBytes(slot) > shareBytes[receiver] * (1 + LOAD_TOLERANCE)
                    || normalizeBytes(incomingBytes[receiver], receiver) >= maxIncomingBytes) {
                receiver = selectReceiver(slot, maxIncomingBytes);
            }
            if (receiver != UNASSIGNED) {
                receiversByCopyset.put(copyset, receiver);
                assignSlot(slot, receiver);
                assigned = true;
            } else if (Arrays.stream(eligibleWorkers).anyMatch(worker -> canHold(worker, slot))) {
                blockedBytes += getSlotBytes(slot);
            }
        }
        return assigned;
    }

    /**
     * Returns the least loaded worker below {@code maxIncomingBytes}, if possible one that is not also a source, or else
     * the worker with the fewest incoming bytes.
     */
    private int selectReceiver(int slot, double maxIncomingBytes) {
        int receiver = UNASSIGNED;
        double minCost = Double.POSITIVE_INFINITY;
        for (int worker : eligibleWorkers) {
            double incoming = normalizeBytes(incomingBytes[worker], worker);
            // The load is mapped below 1, so that it orders only the workers of one class.
            double load = incoming < maxIncomingBytes
                    ? normalizeBytes(storedBytes[worker] + getSlotBytes(slot), worker)
                    : incoming + normalizeBytes(getSlotBytes(slot), worker);
            double cost = (incoming >= maxIncomingBytes ? 2 : sourceWorkers.get(worker) ? 1 : 0)
                    + load / (load + meanShareBytes);
            if (cost < minCost && canReceive(worker, slot)) {
                receiver = worker;
                minCost = cost;
            }
        }
        return receiver;
    }

    /** Keeps the moves to {@code receivers}, and returns units to workers that still store them, if the balance gains. */
    private void reuseCopies(int[] receivers) {
        long[] initialBytes = storedBytes.clone();
        IntStream unitsWithSurplus = IntStream.range(0, unitBytes.length)
                .filter(unit -> index.countHolders(unit) > index.countPlacedReplicas(unit, previous.current()));
        IntStream.concat(unitsWithSurplus, previous.streamMovingUnits())
                .filter(unit -> index.countHolders(unit) > 0)
                .forEach(unit -> streamCopyHolders(unit)
                        .filter(worker -> Arrays.binarySearch(receivers, worker) >= 0
                                || (index.hasReplica(unit, workerIds.get(worker))
                                        && initialBytes[worker] < shareBytes[worker] * (1 - LOAD_TOLERANCE)))
                        .filter(worker -> getExcessBytes(worker) < 0 || isInPreviousTarget(unit, worker))
                        .forEach(worker -> moveUnitTo(worker, unit)));
    }

    /** The previous donor comes first, so that an unchanged move leaves the target unchanged. */
    private void moveUnitTo(int receiver, int unit) {
        IntStream.range(unit * replicaCount, (unit + 1) * replicaCount)
                .filter(slot -> slots[slot] != receiver && isEligible(slots[slot]) && canHold(receiver, slot))
                .filter(slot -> improvesBalance(receiver, slot)
                        || (getExcessBytes(receiver) < 0
                                && isInPreviousTarget(unit, receiver)
                                && !isInPreviousTarget(unit, slots[slot])))
                .boxed()
                .min(Comparator.comparing((Integer slot) -> isInPreviousTarget(unit, slots[slot]))
                        .thenComparingDouble(slot -> -getExcessBytes(slots[slot])))
                .ifPresent(slot -> assignSlot(slot, receiver));
    }

    /** Returns whether a unit moved. Each move lowers the larger of two excesses, so repeated calls converge. */
    private boolean fillWorkers(int[] candidates) {
        int[] receivers = Arrays.stream(eligibleWorkers)
                .filter(worker -> storedBytes[worker]
                        < shareBytes[worker]
                                * (Arrays.binarySearch(candidates, worker) >= 0 ? 1 - LOAD_TOLERANCE : UNDERLOAD_RATIO))
                .toArray();
        if (receivers.length == 0) {
            return false;
        }
        Map<Integer, List<Integer>> slotsByWorker =
                streamMovableSlots().boxed().collect(Collectors.groupingBy(slot -> slots[slot]));
        slotsByWorker.values().forEach(list -> list.sort(Comparator.comparingLong(this::hashOtherReplicas)));
        boolean moved = false;
        // Donors are first trimmed to their shares, then to the tolerance. The last round is for few, large units.
        for (double minDonorRatio : new double[] {1, 1 - LOAD_TOLERANCE, 0}) {
            for (int receiver : receivers) {
                double goal = shareBytes[receiver] * (minDonorRatio > 0 ? 1 : UNDERLOAD_RATIO);
                List<Integer> donors = Arrays.stream(eligibleWorkers)
                        .boxed()
                        .sorted(Comparator.comparingDouble(worker -> -getExcessBytes(worker)))
                        .toList();
                for (int donor : donors) {
                    double minDonorLoad = shareBytes[donor] * minDonorRatio;
                    if (storedBytes[receiver] < goal && storedBytes[donor] > minDonorLoad) {
                        moved |= moveSlots(
                                slotsByWorker.getOrDefault(donor, List.of()), donor, receiver, minDonorLoad, goal);
                    }
                }
            }
        }
        return moved;
    }

    private boolean moveSlots(List<Integer> donorSlots, int donor, int receiver, double minDonorLoad, double goal) {
        boolean moved = false;
        for (int slot : donorSlots) {
            if (storedBytes[receiver] < goal
                    && slots[slot] == donor
                    && storedBytes[donor] - getSlotBytes(slot) >= minDonorLoad
                    && improvesBalance(receiver, slot)
                    && canReceive(receiver, slot)) {
                assignSlot(slot, receiver);
                moved = true;
            }
        }
        return moved;
    }

    /** A few light workers can be far above their shares while no other is underloaded. Among equal workers there is none. */
    private int[] listLightWorkers() {
        double[] weights = WorkerShares.getWeights(eligibleNodes);
        double meanWeight = Arrays.stream(weights).average().orElse(0);
        return IntStream.range(0, weights.length)
                .filter(rank -> weights[rank] * OVERLOAD_RATIO < meanWeight)
                .map(rank -> eligibleWorkers[rank])
                .toArray();
    }

    /** Moves units off {@code donor} until it has its share, beginning with the previous target's moves. Returns whether a unit moved. */
    private boolean trimWorker(int donor) {
        List<Integer> donorSlots = streamMovableSlots()
                .filter(slot -> slots[slot] == donor)
                .boxed()
                .sorted(Comparator.comparing((Integer slot) -> isInPreviousTarget(slot / replicaCount, donor))
                        .thenComparingLong(this::hashOtherReplicas))
                .toList();
        int lastReceiver = UNASSIGNED;
        for (int slot : donorSlots) {
            if (getExcessBytes(donor) > shareBytes[donor] * LOAD_TOLERANCE) {
                IntPredicate isSuitable = worker -> worker != UNASSIGNED
                        && getExcessBytes(worker) < 0
                        && improvesBalance(worker, slot)
                        && canReceive(worker, slot);
                int receiver = IntStream.concat(streamCopyHolders(slot / replicaCount), IntStream.of(lastReceiver))
                        .filter(isSuitable)
                        .findFirst()
                        .orElseGet(() -> Arrays.stream(eligibleWorkers)
                                .filter(isSuitable)
                                .boxed()
                                .min(Comparator.comparingDouble(this::getExcessBytes))
                                .orElse(UNASSIGNED));
                if (receiver != UNASSIGNED) {
                    assignSlot(slot, receiver);
                    lastReceiver = receiver;
                }
            }
        }
        return lastReceiver != UNASSIGNED;
    }

    private IntStream streamMovableSlots() {
        return IntStream.range(0, slots.length)
                .filter(slot -> slots[slot] != UNASSIGNED && index.isRestorable(slot / replicaCount));
    }

    private IntStream streamSlotsOf(Set<String> ids) {
        return streamMovableSlots().filter(slot -> ids.contains(workerIds.get(slots[slot])));
    }

    /** Returns the eligible workers outside the current placement that store the unit, then those that are copying it. */
    private IntStream streamCopyHolders(int unit) {
        return Stream.concat(index.listHolders(unit).stream(), previous.listReceivers(unit).stream())
                .filter(id -> !previous.current().isAssigned(unit, id))
                .mapToInt(this::findWorker)
                .filter(this::isEligible);
    }

    /** Returns a hash of the unit's other workers that does not depend on their order. */
    private long hashOtherReplicas(int slot) {
        int first = slot - slot % replicaCount;
        long hash = 0;
        for (int other = first; other < first + replicaCount; other++) {
            hash += other == slot ? 0 : ((long) slots[other] * slots[other] << 32) + slots[other];
        }
        return hash;
    }

    private boolean isInPreviousTarget(int unit, int worker) {
        return previous.target().isAssigned(unit, workerIds.get(worker));
    }

    private boolean isEligible(int worker) {
        return Arrays.binarySearch(eligibleWorkers, worker) >= 0;
    }

    /** Workers within the slot's size of their shares are balanced. Otherwise the heaviest ones would get every small release. */
    private boolean improvesBalance(int receiver, int slot) {
        double donorExcess = getExcessBytes(slots[slot]);
        double receiverExcess = getExcessBytes(receiver);
        long bytes = getSlotBytes(slot);
        return Math.round(donorExcess - receiverExcess) > bytes
                && Math.round(Math.max(donorExcess, -receiverExcess)) >= bytes;
    }

    /** An added replica ignores the free space, because every unit needs one. Its copy then waits for space. */
    private boolean canReceive(int worker, int slot) {
        return (slots[slot] == UNASSIGNED || incomingBytes[worker] + getSlotBytes(slot) <= availableBytes[worker])
                && canHold(worker, slot);
    }

    /**
     * A replica moves to a failure domain that the unit's other replicas lack. If it shares its domain and no such domain exists,
     * it moves within its domain, or to any domain while a verified replica stays in its own.
     */
    private boolean canHold(int worker, int slot) {
        if (!hasOtherReplicaIn(failureDomains.get(worker), slot)) {
            return true;
        }
        if (slots[slot] == UNASSIGNED) {
            return false;
        }
        String domain = failureDomains.get(slots[slot]);
        return hasOtherReplicaIn(domain, slot)
                && !hasUnusedDomain(slot)
                && streamOtherWorkers(slot).noneMatch(other -> other == worker)
                && (domain.equals(failureDomains.get(worker))
                        || streamOtherWorkers(slot)
                                .anyMatch(other -> domain.equals(failureDomains.get(other))
                                        && isEligible(other)
                                        && index.hasReplica(slot / replicaCount, workerIds.get(other))));
    }

    /** Returns whether an eligible worker is in a failure domain that the other replicas of the slot's unit lack. */
    private boolean hasUnusedDomain(int slot) {
        return eligibleDomains.stream().anyMatch(domain -> !hasOtherReplicaIn(domain, slot));
    }

    private boolean hasOtherReplicaIn(String domain, int slot) {
        int first = slot - slot % replicaCount;
        for (int other = first; other < first + replicaCount; other++) {
            if (other != slot
                    && slots[other] != UNASSIGNED
                    && failureDomains.get(slots[other]).equals(domain)) {
                return true;
            }
        }
        return false;
    }

    private IntStream streamOtherWorkers(int slot) {
        int first = slot - slot % replicaCount;
        return IntStream.range(first, first + replicaCount)
                .filter(other -> other != slot && slots[other] != UNASSIGNED)
                .map(other -> slots[other]);
    }

    private void assignSlot(int slot, int worker) {
        if (slots[slot] != UNASSIGNED) {
            storedBytes[slots[slot]] -= getSlotBytes(slot);
        }
        slots[slot] = worker;
        storedBytes[worker] += getSlotBytes(slot);
        incomingBytes[worker] += getSlotBytes(slot);
    }

    private long getSlotBytes(int slot) {
        return Math.max(1, unitBytes[slot / replicaCount]);
    }

    private long sumSlotBytes(int[] selectedSlots) {
        return Arrays.stream(selectedSlots).mapToLong(this::getSlotBytes).sum();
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
