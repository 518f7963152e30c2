package org.skyshard.cluster.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.cluster.membership.NodeInfo;

/**
 * The greedy assignment of units to copysets, and the ordering of each unit's replicas.
 *
 * <p>Units are taken largest first. Each goes to the worker that is furthest below its share, in the copyset whose members and which itself
 * hold the fewest bytes for their shares. By the members' load alone, the same disjoint copysets would win every time.
 */
final class ReplicaAssignment {
    private static final int SCATTER_WIDTH = 20;

    /** The smallest units with this fraction of the bytes even out the shares. */
    private static final double FINE_UNIT_FRACTION = 0.1;

    private static final class Copyset {
        final int[] members;
        long bytes;

        Copyset(int[] members) {
            this.members = members;
        }
    }

    private final long[] unitBytes;
    private final List<NodeInfo> workers;
    private final int replicationFactor;
    private final int replicaCount;
    private final int[] domains;

    /** Relative to the mean. */
    private final double[] shares;

    ReplicaAssignment(long[] unitBytes, List<NodeInfo> workers, int replicationFactor) {
        this.unitBytes = unitBytes;
        this.workers =
                workers.stream().sorted(Comparator.comparing(NodeInfo::id)).toList();
        this.replicationFactor = replicationFactor;
        Map<String, Integer> domainIndexes = new HashMap<>();
        domains = this.workers.stream()
                .mapToInt(worker -> domainIndexes.computeIfAbsent(worker.failureDomain(), _ -> domainIndexes.size()))
                .toArray();
        replicaCount = Math.min(replicationFactor, domainIndexes.size());
        shares = WorkerShares.computeRelativeShares(this.workers, replicaCount);
    }

    /** Returns the unit indexes by descending size. */
    static int[] sortUnitsBySize(long[] unitBytes) {
        return IntStream.range(0, unitBytes.length)
                .boxed()
                .sorted(Comparator.comparingLong(unit -> -unitBytes[unit]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    Placement assignAllUnits(Map<String, Long> otherBytes) {
        List<List<Copyset>> copysetsByWorker = createCopysets();
        int[] units = sortUnitsBySize(unitBytes);
        double[] excessBytes = computeInitialExcess(otherBytes, units);
        int[] workerIndexes = new int[unitBytes.length * replicaCount];
        for (int unit : units) {
            long bytes = Math.max(1, unitBytes[unit]);
            double meanBytes = (double) bytes * replicaCount / shares.length;
            int leastLoaded = 0;
            for (int worker = 0; worker < shares.length; worker++) {
                excessBytes[worker] -= meanBytes * shares[worker];
                if (excessBytes[worker] < excessBytes[leastLoaded]) {
                    leastLoaded = worker;
                }
            }
            Copyset copyset = Collections.min(
                    copysetsByWorker.get(leastLoaded),
                    Comparator.comparingDouble(
                            candidate -> sumBytes(candidate.members, excessBytes) + candidate.bytes));
            copyset.bytes += bytes;
            for (int rank = 0; rank < replicaCount; rank++) {
                workerIndexes[unit * replicaCount + rank] = copyset.members[rank];
                excessBytes[copyset.members[rank]] += bytes;
            }
        }
        ReplicaOrder.orderReplicas(unitBytes, workerIndexes, replicaCount, workers.size());
        return new Placement(
                workers.stream().map(NodeInfo::id).toList(),
                workers.stream().map(NodeInfo::failureDomain).toList(),
                replicationFactor,
                replicaCount,
                workerIndexes);
    }

    /**
     * Returns how far each worker is above its share of the other releases. Every release is scanned by itself, so it corrects that by at most
     * one of its small units. Without the correction, all small releases would choose the same workers.
     */
    private double[] computeInitialExcess(Map<String, Long> otherBytes, int[] unitsBySize) {
        double remainingBytes = Arrays.stream(unitBytes).sum() * (1 - FINE_UNIT_FRACTION);
        double maxExcess = 0;
        for (int index = 0; index < unitsBySize.length && remainingBytes > 0; index++) {
            remainingBytes -= unitBytes[unitsBySize[index]];
            maxExcess = unitBytes[unitsBySize[index]] / 2.0;
        }
        double[] excessBytes = workers.stream()
                .mapToDouble(worker -> otherBytes.getOrDefault(worker.id(), 0L))
                .toArray();
        double meanBytes = Arrays.stream(excessBytes).average().orElseThrow();
        for (int worker = 0; worker < shares.length; worker++) {
            excessBytes[worker] = Math.clamp(excessBytes[worker] - meanBytes * shares[worker], -maxExcess, maxExcess);
        }
        return excessBytes;
    }

    private static double sumBytes(int[] members, double[] excessBytes) {
        double sum = 0;
        for (int member : members) {
            sum += excessBytes[member];
        }
        return sum;
    }

    /** Cuts seeded permutations, in which each worker occurs in proportion to its share, into groups of distinct failure domains. */
    private List<List<Copyset>> createCopysets() {
        List<List<Copyset>> copysetsByWorker = new ArrayList<>();
        workers.forEach(_ -> copysetsByWorker.add(new ArrayList<>()));
        BitSet[] peersByWorker =
                Stream.generate(BitSet::new).limit(workers.size()).toArray(BitSet[]::new);
        Random random = new Random(workers.size());
        int permutationCount = replicaCount == 1 ? 1 : Math.ceilDiv(SCATTER_WIDTH, replicaCount - 1);
        for (int round = 0; round < permutationCount; round++) {
            List<Integer> permutation = new ArrayList<>();
            for (int worker = 0; worker < shares.length; worker++) {
                permutation.addAll(Collections.nCopies(
                        countOccurrences(worker, round + 1) - countOccurrences(worker, round), worker));
            }
            Collections.shuffle(permutation, random);
            boolean[] grouped = new boolean[permutation.size()];
            for (int start = 0; start < permutation.size(); start++) {
                if (!grouped[start]) {
                    Copyset copyset = new Copyset(takeCopyset(permutation, start, grouped, peersByWorker));
                    for (int member : copyset.members) {
                        copysetsByWorker.get(member).add(copyset);
                        Arrays.stream(copyset.members).forEach(peersByWorker[member]::set);
                    }
                }
            }
        }
        return copysetsByWorker;
    }

    /** Returns how often the first {@code roundCount} permutations contain the worker. The first has every worker. */
    private int countOccurrences(int worker, int roundCount) {
        return roundCount == 0 ? 0 : (int) Math.max(1, Math.round(shares[worker] * roundCount));
    }

    /**
     * Takes ungrouped workers from {@code start} on. The first cycle skips those that already share a copyset with a
     * member, since such a peer would be the source of twice its share of a repair. A third cycle completes the last
     * groups with grouped workers, and a fourth with those that the permutation lacks.
     */
    private int[] takeCopyset(List<Integer> permutation, int start, boolean[] grouped, BitSet[] peersByWorker) {
        int[] members = new int[replicaCount];
        Set<Integer> usedDomains = new HashSet<>();
        BitSet peers = new BitSet();
        for (int step = 0; usedDomains.size() < replicaCount; step++) {
            int index = (start + step) % permutation.size();
            int cycle = step / permutation.size();
            int worker = cycle > 2 ? step % workers.size() : permutation.get(index);
            if ((cycle > 0 || !peers.get(worker))
                    && (cycle > 1 || !grouped[index])
                    && usedDomains.add(domains[worker])) {
                members[usedDomains.size() - 1] = worker;
                grouped[index] |= cycle <= 1;
                peers.or(peersByWorker[worker]);
            }
        }
        return members;
    }
}
