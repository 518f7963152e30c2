package org.skyshard.coordinator.release;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.WorkerShares;

/**
 * Adapts a load's planned placement to the workers of one attempt. Replicas that are already written stay. The others leave a planned worker
 * only if it is gone or has no room for them. For one use.
 */
final class PlacementFitter {
    private static final int NONE = -1;

    /** The part of the free space that stays unassigned when it is scarce, so that the last units still find room. */
    private static final double SLACK = 0.02;

    private final Placement planned;
    private final long[] unitBytes;
    private final LoadSpace space;
    private final List<NodeInfo> workers;
    private final int replicaCount;
    private final Map<String, Integer> workerIndexes = new HashMap<>();
    private final Map<Integer, List<Integer>> holdersByUnit = new HashMap<>();
    private final List<List<Integer>> replicasByUnit = new ArrayList<>();
    private final double[] shareBytes;
    private final long[] assignedBytes;

    /** The free space of each worker less its unwritten replicas, on the scale of {@link #unitBytes}. */
    private final double[] roomBytes;

    /** Units with the same other replicas get the same substitute until it has its share, which keeps the copysets few. */
    private final Map<Set<Integer>, Integer> substitutes = new HashMap<>();

    PlacementFitter(Placement planned, long[] unitBytes, LoadSpace space) {
        this.planned = planned;
        this.unitBytes = unitBytes;
        this.space = space;
        workers = space.getWorkers();
        workers.forEach(worker -> workerIndexes.put(worker.id(), workerIndexes.size()));
        replicaCount = space.countReplicas(planned.getReplicationFactor());
        double totalBytes = Math.max(1, Arrays.stream(unitBytes).sum());
        shareBytes = Arrays.stream(WorkerShares.computeRelativeShares(workers, replicaCount))
                .map(share -> share * totalBytes * replicaCount / workers.size())
                .toArray();
        assignedBytes = new long[workers.size()];
        // If space is scarce, all workers fill alike, so the release fits as far as it can whatever the error of the
        // estimates.
        double expansion = Math.clamp(
                (1 - SLACK) * space.computeMaximumBytes(replicaCount) / totalBytes,
                Double.MIN_NORMAL,
                LoadSpace.MAXIMUM_EXPANSION);
        roomBytes = workers.stream()
                .mapToDouble(worker -> space.getUsage(worker).getAvailableBytes() / expansion)
                .toArray();
    }

    Placement fitPlacement() {
        findHolders();
        IntStream.range(0, unitBytes.length).forEach(this::keepReplicas);
        int[] smallestFirst = IntStream.range(0, unitBytes.length)
                .boxed()
                .sorted(Comparator.comparingLong(unit -> unitBytes[unit]))
                .mapToInt(Integer::intValue)
                .toArray();
        for (int unit : smallestFirst) {
            while (replicasByUnit.get(unit).size() < replicaCount) {
                addReplica(unit, selectSubstitute(unit, NONE));
            }
        }
        // A unit gives up one replica in each round, since a new failure domain can take only one.
        for (int round = 0; round < replicaCount; round++) {
            Arrays.stream(smallestFirst).forEach(this::moveExcessReplica);
        }
        List<List<String>> replicaLists = replicasByUnit.stream()
                .map(replicas -> replicas.stream()
                        .map(worker -> workers.get(worker).id())
                        .toList())
                .toList();
        return Placement.fromReplicaLists(
                replicaLists,
                workers.stream().collect(Collectors.toMap(NodeInfo::id, NodeInfo::failureDomain)),
                planned.getReplicationFactor());
    }

    /** The worker that wrote a chunk has all its files, so a worker with fewer bytes has an interrupted copy. */
    private void findHolders() {
        Map<Integer, Long> completeBytes = new HashMap<>();
        workers.forEach(worker -> space.getUsage(worker)
                .getChunkBytesMap()
                .forEach((chunk, bytes) -> completeBytes.merge(chunk, bytes, Math::max)));
        for (int worker = 0; worker < workers.size(); worker++) {
            for (Map.Entry<Integer, Long> chunk :
                    space.getUsage(workers.get(worker)).getChunkBytesMap().entrySet()) {
                if (chunk.getValue().equals(completeBytes.get(chunk.getKey()))) {
                    holdersByUnit
                            .computeIfAbsent(chunk.getKey(), _ -> new ArrayList<>())
                            .add(worker);
                }
            }
        }
    }

    private boolean isWritten(int unit, int worker) {
        return holdersByUnit.getOrDefault(unit, List.of()).contains(worker);
    }

    private void keepReplicas(int unit) {
        replicasByUnit.add(new ArrayList<>());
        List<Integer> candidates = Stream.concat(
                        planned.getReplicas(unit).stream().flatMap(id -> Stream.ofNullable(workerIndexes.get(id))),
                        holdersByUnit.getOrDefault(unit, List.of()).stream())
                .toList();
        Set<String> domains = new HashSet<>();
        Set<Integer> keptWorkers = new HashSet<>();
        for (int worker : candidates.stream()
                .sorted(Comparator.comparing(candidate -> !isWritten(unit, candidate)))
                .toList()) {
            if (domains.size() < replicaCount && domains.add(workers.get(worker).failureDomain())) {
                keptWorkers.add(worker);
            }
        }
        // The planned order balances the scans.
        candidates.stream().distinct().filter(keptWorkers::contains).forEach(worker -> addReplica(unit, worker));
    }

    private void moveExcessReplica(int unit) {
        List<Integer> replicas = replicasByUnit.get(unit);
        int donor = replicas.stream()
                .filter(worker -> roomBytes[worker] < 0 && !isWritten(unit, worker))
                .min(Comparator.comparingDouble(worker -> roomBytes[worker]))
                .orElse(NONE);
        if (donor != NONE) {
            int receiver = selectSubstitute(unit, donor);
            if (roomBytes[receiver] - unitBytes[unit] > roomBytes[donor]) {
                replicas.set(replicas.indexOf(donor), receiver);
                countBytes(unit, donor, -1);
                countBytes(unit, receiver, 1);
            }
        }
    }

    /** Returns the least loaded worker with room in a failure domain that the replicas other than {@code donor} lack, or else the one with the most room. */
    private int selectSubstitute(int unit, int donor) {
        Set<Integer> others = new HashSet<>(replicasByUnit.get(unit));
        others.remove(donor);
        Set<String> usedDomains = others.stream()
                .map(worker -> workers.get(worker).failureDomain())
                .collect(Collectors.toSet());
        IntPredicate hasRoom = worker -> roomBytes[worker] >= unitBytes[unit];
        int substitute = substitutes.getOrDefault(others, NONE);
        if (substitute == NONE
                || !hasRoom.test(substitute)
                || assignedBytes[substitute] > shareBytes[substitute] * (1 + SLACK)) {
            substitute = IntStream.range(0, workers.size())
                    .filter(worker -> !usedDomains.contains(workers.get(worker).failureDomain()))
                    .boxed()
                    .min(Comparator.comparing((Integer worker) -> !hasRoom.test(worker))
                            .thenComparingDouble(worker -> hasRoom.test(worker)
                                    ? assignedBytes[worker] / shareBytes[worker]
                                    : -roomBytes[worker]))
                    .orElseThrow();
            substitutes.put(others, substitute);
        }
        return substitute;
    }

    private void addReplica(int unit, int worker) {
        replicasByUnit.get(unit).add(worker);
        countBytes(unit, worker, 1);
    }

    private void countBytes(int unit, int worker, int sign) {
        assignedBytes[worker] += sign * unitBytes[unit];
        roomBytes[worker] -= isWritten(unit, worker) ? 0 : (double) sign * unitBytes[unit];
    }
}
