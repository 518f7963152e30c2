package org.skyshard.cluster.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.PlacementMessage;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The ordered replicas of each placement unit (chunk or index shard) of a release. Immutable.
 *
 * <p>Scanning each unit on its first live replica balances bytes, and spreads a failed worker's units over its peers.
 * Replicated tables are on every worker and are not units.
 */
public final class Placement {
    private static final int FORMAT_VERSION = 1;

    /** The worker index of a replica that has no worker yet. */
    static final int UNASSIGNED = -1;

    private final List<String> workerIds;
    private final List<String> failureDomains;
    private final int replicationFactor;
    private final int replicaCount;

    /** Indexes into {@link #workerIds}; {@link #replicaCount} consecutive entries per unit. */
    private final int[] workerIndexes;

    Placement(
            List<String> workerIds,
            List<String> failureDomains,
            int replicationFactor,
            int replicaCount,
            int[] workerIndexes) {
        this.workerIds = List.copyOf(workerIds);
        this.failureDomains = List.copyOf(failureDomains);
        this.replicationFactor = replicationFactor;
        this.replicaCount = replicaCount;
        this.workerIndexes = workerIndexes;
    }

    /** Creates a placement from the worker IDs of each unit; all lists must have the same, positive size. */
    public static Placement fromReplicaLists(
            List<List<String>> replicaLists, Map<String, String> domainsById, int replicationFactor) {
        List<String> workerIds =
                replicaLists.stream().flatMap(List::stream).distinct().sorted().toList();
        int replicaCount = replicaLists.isEmpty() ? 1 : replicaLists.getFirst().size();
        if (replicaCount == 0 || replicaLists.stream().anyMatch(replicas -> replicas.size() != replicaCount)) {
            throw new IllegalArgumentException("every unit must have the same, positive replica count");
        }
        int[] workerIndexes = replicaLists.stream()
                .flatMap(List::stream)
                .mapToInt(id -> Collections.binarySearch(workerIds, id))
                .toArray();
        return new Placement(
                workerIds,
                workerIds.stream()
                        .map(id -> requireNonNull(domainsById.get(id)))
                        .toList(),
                replicationFactor,
                replicaCount,
                workerIndexes);
    }

    /** Creates a placement from indexes into the keys of {@code domainsById}, omitting the workers that hold nothing. */
    static Placement fromSlots(
            SortedMap<String, String> domainsById, int replicationFactor, int replicaCount, int[] slots) {
        BitSet usedWorkers = new BitSet();
        Arrays.stream(slots).forEach(usedWorkers::set);
        int[] used = usedWorkers.stream().toArray();
        int[] newIndexes = IntStream.range(0, domainsById.size())
                .map(worker -> Arrays.binarySearch(used, worker))
                .toArray();
        return new Placement(
                Arrays.stream(used)
                        .mapToObj(List.copyOf(domainsById.keySet())::get)
                        .toList(),
                Arrays.stream(used)
                        .mapToObj(List.copyOf(domainsById.values())::get)
                        .toList(),
                replicationFactor,
                replicaCount,
                Arrays.stream(slots).map(worker -> newIndexes[worker]).toArray());
    }

    public static Placement parseBytes(byte[] bytes) {
        PlacementMessage message;
        try {
            message = PlacementMessage.parseFrom(bytes);
        } catch (InvalidProtocolBufferException failure) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "malformed placement", failure);
        }
        if (message.getFormatVersion() != FORMAT_VERSION) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "placement has format version " + message.getFormatVersion() + ", expected " + FORMAT_VERSION);
        }
        return new Placement(
                message.getWorkerIdsList(),
                message.getFailureDomainsList(),
                message.getReplicationFactor(),
                message.getReplicaCount(),
                Ints.toArray(message.getWorkerIndexesList()));
    }

    public byte[] toBytes() {
        return PlacementMessage.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addAllWorkerIds(workerIds)
                .addAllFailureDomains(failureDomains)
                .setReplicationFactor(replicationFactor)
                .setReplicaCount(replicaCount)
                .addAllWorkerIndexes(Ints.asList(workerIndexes))
                .build()
                .toByteArray();
    }

    public int getUnitCount() {
        return workerIndexes.length / replicaCount;
    }

    /** Returns the requested number of replicas. */
    public int getReplicationFactor() {
        return replicationFactor;
    }

    /** Returns the actual number of replicas of each unit: the replication factor, limited by the failure domains. */
    public int getReplicaCount() {
        return replicaCount;
    }

    /** Returns the sorted IDs of the workers that the placement was computed for. */
    public List<String> getWorkerIds() {
        return workerIds;
    }

    /** Returns a new map of the failure domain of each worker, which is needed while the worker is down. */
    public SortedMap<String, String> mapFailureDomains() {
        SortedMap<String, String> domainsById = new TreeMap<>();
        for (int worker = 0; worker < workerIds.size(); worker++) {
            domainsById.put(workerIds.get(worker), failureDomains.get(worker));
        }
        return domainsById;
    }

    /** Returns this placement with the present failure domains of {@code workers}, or this instance if it has them. */
    Placement withDomainsOf(Collection<NodeInfo> workers) {
        SortedMap<String, String> domainsById = mapFailureDomains();
        workers.forEach(worker -> domainsById.replace(worker.id(), worker.failureDomain()));
        List<String> domains = List.copyOf(domainsById.values());
        return domains.equals(failureDomains)
                ? this
                : new Placement(workerIds, domains, replicationFactor, replicaCount, workerIndexes);
    }

    /** Returns {@code slotsPerUnit} indexes into {@code sortedIds} for each unit, padded with {@link #UNASSIGNED}. */
    int[] createSlots(List<String> sortedIds, int slotsPerUnit) {
        int[] newIndexes = workerIds.stream()
                .mapToInt(id -> Collections.binarySearch(sortedIds, id))
                .toArray();
        int[] slots = new int[getUnitCount() * slotsPerUnit];
        Arrays.setAll(
                slots,
                slot -> slot % slotsPerUnit < replicaCount
                        ? newIndexes[getWorkerIndex(slot / slotsPerUnit, slot % slotsPerUnit)]
                        : UNASSIGNED);
        return slots;
    }

    /** Returns the placement whose unit i has the replicas of this one's unit {@code units[i]}. */
    public Placement selectUnits(int[] units) {
        int[] slots = new int[units.length * replicaCount];
        Arrays.setAll(slots, slot -> getWorkerIndex(units[slot / replicaCount], slot % replicaCount));
        return fromSlots(mapFailureDomains(), replicationFactor, replicaCount, slots);
    }

    /** Returns the same replicas with another replication factor, which must be at least their number. */
    public Placement withReplicationFactor(int newReplicationFactor) {
        return new Placement(workerIds, failureDomains, newReplicationFactor, replicaCount, workerIndexes);
    }

    /** Returns the same replicas in an order that balances scans. */
    Placement orderReplicas(long[] unitBytes) {
        int[] ordered = workerIndexes.clone();
        ReplicaOrder.orderReplicas(unitBytes, ordered, replicaCount, workerIds.size());
        return new Placement(workerIds, failureDomains, replicationFactor, replicaCount, ordered);
    }

    public String getWorkerId(int unit, int rank) {
        return workerIds.get(getWorkerIndex(unit, rank));
    }

    public boolean isAssigned(int unit, String workerId) {
        for (int rank = 0; rank < replicaCount; rank++) {
            if (getWorkerId(unit, rank).equals(workerId)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the index in {@link #getWorkerIds} of the unit's replica with this rank, without allocating. */
    public int getWorkerIndex(int unit, int rank) {
        return workerIndexes[unit * replicaCount + rank];
    }

    /** Returns the IDs of the unit's workers, in order of preference. */
    public List<String> getReplicas(int unit) {
        List<String> replicas = new ArrayList<>(replicaCount);
        for (int rank = 0; rank < replicaCount; rank++) {
            replicas.add(workerIds.get(getWorkerIndex(unit, rank)));
        }
        return replicas;
    }

    /** Returns, in ascending order, the units of which a worker holds a replica. */
    public int[] findUnits(String workerId) {
        int workerIndex = Collections.binarySearch(workerIds, workerId);
        return IntStream.range(0, workerIndexes.length)
                .filter(slot -> workerIndexes[slot] == workerIndex)
                .map(slot -> slot / replicaCount)
                .toArray();
    }
}
