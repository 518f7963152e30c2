package org.skyshard.cluster.placement;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.skyshard.cluster.proto.VerifiedReplicas;

/**
 * The units of releases that share files, numbered as one placement, so that one plan moves a shared file for all of them. Units
 * with equal keys, replicas and moves are one joint unit. All members have the same replica counts. Immutable.
 */
public final class JointUnits {
    /**
     * One release.
     *
     * @param unitKeys equal for the units of different releases that may share files
     * @param addedBytes for each unit, the size of its files that no earlier member has
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Member(ReplicaMoves moves, long[] unitKeys, long[] addedBytes) {}

    private record Key(long unitKey, List<String> replicas, Set<String> targetReplicas) {}

    /** For each member, the joint unit of each of its units. */
    private final List<int[]> jointUnits = new ArrayList<>();

    private final long[] unitBytes;
    private final ReplicaMoves moves;

    public JointUnits(List<Member> members) {
        Map<Key, Integer> unitsByKey = new HashMap<>();
        Map<String, String> domainsById = new HashMap<>();
        List<List<String>> currentReplicas = new ArrayList<>();
        List<List<String>> targetReplicas = new ArrayList<>();
        for (Member member : members) {
            domainsById.putAll(member.moves.current().mapFailureDomains());
            domainsById.putAll(member.moves.target().mapFailureDomains());
            jointUnits.add(IntStream.range(0, member.unitKeys.length)
                    .map(unit -> unitsByKey.computeIfAbsent(
                            new Key(
                                    member.unitKeys[unit],
                                    member.moves.current().getReplicas(unit),
                                    Set.copyOf(member.moves.target().getReplicas(unit))),
                            key -> {
                                currentReplicas.add(key.replicas);
                                targetReplicas.add(member.moves.target().getReplicas(unit));
                                return currentReplicas.size() - 1;
                            }))
                    .toArray());
        }
        unitBytes = new long[currentReplicas.size()];
        for (int member = 0; member < members.size(); member++) {
            int[] units = jointUnits.get(member);
            for (int unit = 0; unit < units.length; unit++) {
                unitBytes[units[unit]] += members.get(member).addedBytes[unit];
            }
        }
        int replicationFactor = members.getFirst().moves.current().getReplicationFactor();
        Placement current = Placement.fromReplicaLists(currentReplicas, domainsById, replicationFactor);
        boolean hasTarget =
                members.stream().anyMatch(member -> !member.moves.target().equals(member.moves.current()));
        moves = new ReplicaMoves(
                current,
                hasTarget ? Placement.fromReplicaLists(targetReplicas, domainsById, replicationFactor) : current);
    }

    public ReplicaMoves getMoves() {
        return moves;
    }

    /** The caller must not modify the array. */
    public long[] getUnitBytes() {
        return unitBytes;
    }

    /** Returns a member's part of a placement of the joint units. */
    public Placement selectPlacement(int member, Placement jointPlacement) {
        return jointPlacement.selectUnits(jointUnits.get(member));
    }

    /**
     * Returns the index in which a worker has a joint unit if it has that unit of every member. A member's unit that cannot be
     * restored is ignored, so that its loss does not stop the repair of the others.
     */
    public ReplicaIndex intersectIndexes(List<ReplicaIndex> memberIndexes) {
        if (memberIndexes.size() == 1 && jointUnits.getFirst().length == unitBytes.length) {
            return memberIndexes.getFirst();
        }
        int[] memberCounts = new int[unitBytes.length];
        Map<String, Multiset<Integer>> storedUnits = new TreeMap<>();
        SetMultimap<String, Integer> surplusUnits = HashMultimap.create();
        for (int member = 0; member < memberIndexes.size(); member++) {
            ReplicaIndex index = memberIndexes.get(member);
            int[] units = jointUnits.get(member);
            for (int unit = 0; unit < units.length; unit++) {
                memberCounts[units[unit]] += index.isRestorable(unit) ? 1 : 0;
                for (String workerId : index.listHolders(unit)) {
                    storedUnits
                            .computeIfAbsent(workerId, _ -> HashMultiset.create())
                            .add(units[unit]);
                    if (!index.hasAssignedReplica(unit, workerId)) {
                        surplusUnits.put(workerId, units[unit]);
                    }
                }
            }
        }
        Map<String, VerifiedReplicas> replicasByWorker = new TreeMap<>();
        storedUnits.forEach((workerId, units) -> {
            VerifiedReplicas.Builder replicas = VerifiedReplicas.newBuilder();
            units.elementSet().stream()
                    .filter(unit -> units.count(unit) == memberCounts[unit])
                    .forEach(unit -> {
                        if (surplusUnits.containsEntry(workerId, unit)) {
                            replicas.addSurplusUnits(unit);
                        } else {
                            replicas.addAssignedUnits(unit);
                        }
                    });
            replicasByWorker.put(workerId, replicas.build());
        });
        BitSet restorableUnits = new BitSet();
        IntStream.range(0, memberCounts.length)
                .filter(unit -> memberCounts[unit] > 0)
                .forEach(restorableUnits::set);
        return new ReplicaIndex(unitBytes.length, replicasByWorker, restorableUnits);
    }
}
