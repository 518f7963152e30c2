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
 * <p>Units are taken largest first. Each goes to the least loaded worker, in the copyset whose members and which itself
 * hold the fewest bytes. By the members' load alone, the same disjoint copysets would win every time.
 */
final class ReplicaAssignment {
    private static final int SCATTER_WIDTH = 20;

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
    }

    /** Returns the unit indexes by descending size. */
    static int[] sortUnitsBySize(long[] unitBytes) {
        return IntStream.range(0, unitBytes.length)
                .boxed()
                .sorted(Comparator.comparingLong(unit -> -unitBytes[unit]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    Placement assignAllUnits() {
        List<List<Copyset>> copysetsByWorker = createCopysets();
        long[] storedBytes = new long[workers.size()];
        int[] workerIndexes = new int[unitBytes.length * replicaCount];
        for (int unit : sortUnitsBySize(unitBytes)) {
            int leastLoaded = 0;
            for (int worker = 1; worker < storedBytes.length; worker++) {
                if (storedBytes[worker] < storedBytes[leastLoaded]) {
                    leastLoaded = worker;
                }
            }
            Copyset copyset = Collections.min(
                    copysetsByWorker.get(leastLoaded),
                    Comparator.comparingLong(candidate -> sumBytes(candidate.members, storedBytes) + candidate.bytes));
            copyset.bytes += Math.max(1, unitBytes[unit]);
            for (int rank = 0; rank < replicaCount; rank++) {
                workerIndexes[unit * replicaCount + rank] = copyset.members[rank];
                storedBytes[copyset.members[rank]] += Math.max(1, unitBytes[unit]);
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

    private static long sumBytes(int[] members, long[] storedBytes) {
        long sum = 0;
        for (int member : members) {
            sum += storedBytes[member];
        }
        return sum;
    }

    /** Cuts seeded permutations of the workers into groups whose members are in distinct failure domains. */
    private List<List<Copyset>> createCopysets() {
        List<List<Copyset>> copysetsByWorker = new ArrayList<>();
        workers.forEach(_ -> copysetsByWorker.add(new ArrayList<>()));
        List<Integer> permutation =
                new ArrayList<>(IntStream.range(0, workers.size()).boxed().toList());
        BitSet[] peersByWorker =
                Stream.generate(BitSet::new).limit(workers.size()).toArray(BitSet[]::new);
        Random random = new Random(workers.size());
        int permutationCount = replicaCount == 1 ? 1 : Math.ceilDiv(SCATTER_WIDTH, replicaCount - 1);
        for (int round = 0; round < permutationCount; round++) {
            Collections.shuffle(permutation, random);
            boolean[] grouped = new boolean[workers.size()];
            for (int start = 0; start < permutation.size(); start++) {
                if (!grouped[permutation.get(start)]) {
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

    /**
     * Takes ungrouped workers from {@code start} on. The first cycle skips those that already share a copyset with a
     * member, since such a peer would be the source of twice its share of a repair. A third cycle completes the last
     * groups with grouped workers.
     */
    private int[] takeCopyset(List<Integer> permutation, int start, boolean[] grouped, BitSet[] peersByWorker) {
        int[] members = new int[replicaCount];
        Set<Integer> usedDomains = new HashSet<>();
        BitSet peers = new BitSet();
        for (int step = 0; usedDomains.size() < replicaCount; step++) {
            int worker = permutation.get((start + step) % permutation.size());
            int cycle = step / permutation.size();
            if ((cycle > 0 || !peers.get(worker))
                    && (cycle > 1 || !grouped[worker])
                    && usedDomains.add(domains[worker])) {
                members[usedDomains.size() - 1] = worker;
                grouped[worker] = true;
                peers.or(peersByWorker[worker]);
            }
        }
        return members;
    }
}
