package org.skyshard.cluster.placement;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.cluster.proto.PartialReplica;
import org.skyshard.cluster.proto.VerifiedReplicas;

/** The workers that have reported a verified replica of each unit of one release. Immutable. */
public final class ReplicaIndex {
    /** The entries of unit u in {@link #holderIds} are those from {@code offsets[u]} to {@code offsets[u + 1]}. */
    private final int[] offsets;

    private final String[] holderIds;
    private final BitSet surplusEntries = new BitSet();

    /** The units of which each file has a verified or archived copy, although perhaps no single worker has all. */
    private final BitSet dispersedUnits;

    public ReplicaIndex(int unitCount, Map<String, VerifiedReplicas> replicasByWorker) {
        this(unitCount, replicasByWorker, false);
    }

    /** The archive counts only once a worker reports, so that the repair delay does not elapse during an outage of all workers. */
    public ReplicaIndex(int unitCount, Map<String, VerifiedReplicas> replicasByWorker, boolean hasArchive) {
        this(unitCount, replicasByWorker, findDispersedUnits(replicasByWorker.values()));
        if (hasArchive && !replicasByWorker.isEmpty()) {
            BitSet archivedUnits = new BitSet();
            archivedUnits.set(0, unitCount);
            replicasByWorker
                    .values()
                    .forEach(replicas -> replicas.getUnarchivedUnitsList().forEach(archivedUnits::clear));
            dispersedUnits.or(archivedUnits);
        }
    }

    ReplicaIndex(int unitCount, Map<String, VerifiedReplicas> replicasByWorker, BitSet dispersedUnits) {
        this.dispersedUnits = dispersedUnits;
        offsets = new int[unitCount + 1];
        for (VerifiedReplicas replicas : replicasByWorker.values()) {
            replicas.getAssignedUnitsList().forEach(unit -> offsets[unit]++);
            replicas.getSurplusUnitsList().forEach(unit -> offsets[unit]++);
        }
        Arrays.parallelPrefix(offsets, Integer::sum);
        holderIds = new String[offsets[unitCount]];
        replicasByWorker.forEach((workerId, replicas) -> {
            for (int unit : replicas.getAssignedUnitsList()) {
                holderIds[--offsets[unit]] = workerId;
            }
            for (int unit : replicas.getSurplusUnitsList()) {
                holderIds[--offsets[unit]] = workerId;
                surplusEntries.set(offsets[unit]);
            }
        });
    }

    private static BitSet findDispersedUnits(Collection<VerifiedReplicas> reports) {
        Map<Integer, BitSet> lostFilesByUnit = new HashMap<>();
        for (VerifiedReplicas report : reports) {
            for (PartialReplica replica : report.getPartialReplicasList()) {
                BitSet unverifiedFiles =
                        BitSet.valueOf(replica.getUnverifiedFiles().toByteArray());
                lostFilesByUnit
                        .computeIfAbsent(replica.getUnit(), _ -> unverifiedFiles)
                        .and(unverifiedFiles);
            }
        }
        BitSet units = new BitSet();
        lostFilesByUnit.forEach((unit, lostFiles) -> units.set(unit, lostFiles.isEmpty()));
        return units;
    }

    /** Returns whether a worker can fetch every file of the unit, from one holder, from several, or from the archive. */
    public boolean isRestorable(int unit) {
        return countHolders(unit) > 0 || dispersedUnits.get(unit);
    }

    /** Returns the workers that the unit can be copied from, including those to which it is no longer assigned. */
    public List<String> listHolders(int unit) {
        return List.of(Arrays.copyOfRange(holderIds, offsets[unit], offsets[unit + 1]));
    }

    public int countHolders(int unit) {
        return offsets[unit + 1] - offsets[unit];
    }

    public boolean hasReplica(int unit, String workerId) {
        return findEntry(unit, workerId) >= 0;
    }

    /** Returns whether the worker has a replica and knows that it is assigned, so that it will not delete it. */
    public boolean hasAssignedReplica(int unit, String workerId) {
        int entry = findEntry(unit, workerId);
        return entry >= 0 && !surplusEntries.get(entry);
    }

    /** Counts the unit's verified replicas that queries can use, which are those in {@code placement}. */
    public int countPlacedReplicas(int unit, Placement placement) {
        int replicaCount = 0;
        for (int rank = 0; rank < placement.getReplicaCount(); rank++) {
            replicaCount += hasReplica(unit, placement.getWorkerId(unit, rank)) ? 1 : 0;
        }
        return replicaCount;
    }

    private int findEntry(int unit, String workerId) {
        for (int entry = offsets[unit]; entry < offsets[unit + 1]; entry++) {
            if (holderIds[entry].equals(workerId)) {
                return entry;
            }
        }
        return -1;
    }
}
