package org.skyshard.cluster.placement;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.IntStream;

/**
 * The moves of replicas that are in progress.
 *
 * @param current the placement that queries use
 * @param target the placement that workers are copying files for; {@code current} if nothing moves
 */
public record ReplicaMoves(Placement current, Placement target) {
    public boolean isEmpty() {
        return streamMovingUnits().findAny().isEmpty();
    }

    /** Returns the workers that hold the unit in the target placement only. */
    public List<String> listReceivers(int unit) {
        List<String> receiverIds = target.getReplicas(unit);
        receiverIds.removeAll(current.getReplicas(unit));
        return receiverIds;
    }

    /** Returns, in ascending order, the units that have a receiver. */
    public IntStream streamMovingUnits() {
        return IntStream.range(0, current.getUnitCount()).filter(unit -> {
            for (int rank = 0; rank < target.getReplicaCount(); rank++) {
                if (!current.isAssigned(unit, target.getWorkerId(unit, rank))) {
                    return true;
                }
            }
            return false;
        });
    }

    /**
     * Makes each receiver that has verified its copy a replica of the current placement. In place of a missing replica
     * it becomes the last one, so that running scans and new ones still meet on the same worker. All units have the
     * same number of replicas, so a greater number is committed only when every move has finished.
     */
    public ReplicaMoves commitFinishedMoves(ReplicaIndex index) {
        int[] movingUnits = streamMovingUnits().toArray();
        if (movingUnits.length == 0) {
            return this;
        }
        int replicaCount = current.getReplicaCount();
        if (target.getReplicaCount() > replicaCount
                && Arrays.stream(movingUnits)
                        .allMatch(unit ->
                                listReceivers(unit).stream().allMatch(id -> index.hasAssignedReplica(unit, id)))) {
            return new ReplicaMoves(target, target);
        }
        SortedMap<String, String> domainsById = current.mapFailureDomains();
        domainsById.putAll(target.mapFailureDomains());
        List<String> workerIds = List.copyOf(domainsById.keySet());
        int[] slots = current.createSlots(workerIds, replicaCount);
        boolean changed = false;
        for (int unit : movingUnits) {
            List<String> replicas = commitUnit(unit, index, domainsById);
            changed |= !replicas.equals(current.getReplicas(unit));
            for (int rank = 0; rank < replicaCount; rank++) {
                slots[unit * replicaCount + rank] = Collections.binarySearch(workerIds, replicas.get(rank));
            }
        }
        return changed
                ? new ReplicaMoves(
                        Placement.fromSlots(domainsById, current.getReplicationFactor(), replicaCount, slots), target)
                : this;
    }

    /** A receiver replaces the donor in its own failure domain if there is one, and otherwise a missing replica first. */
    private List<String> commitUnit(int unit, ReplicaIndex index, Map<String, String> domainsById) {
        List<String> replicas = current.getReplicas(unit);
        for (String receiverId : listReceivers(unit)) {
            Optional<String> donorId = replicas.stream()
                    .filter(id -> !target.isAssigned(unit, id))
                    .min(Comparator.comparing(
                                    (String id) -> !Objects.equals(domainsById.get(id), domainsById.get(receiverId)))
                            .thenComparing(id -> index.hasReplica(unit, id)));
            if (donorId.isPresent() && index.hasAssignedReplica(unit, receiverId)) {
                int rank = replicas.indexOf(donorId.get());
                replicas.remove(rank);
                replicas.add(index.hasReplica(unit, donorId.get()) ? rank : replicas.size(), receiverId);
            }
        }
        return replicas;
    }
}
