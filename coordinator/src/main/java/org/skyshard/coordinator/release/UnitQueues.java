package org.skyshard.coordinator.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.ingest.proto.Peer;
import org.skyshard.ingest.proto.UnitRequest;

/**
 * Decides which worker runs each unit of a phase. A unit that a worker has already finished goes to that worker, a unit
 * with replicas goes to one of them, and any other unit goes to the first worker that asks and is below its limit. Not thread-safe.
 */
final class UnitQueues {
    private final Map<String, Deque<Integer>> workerQueues = new HashMap<>();
    private final Deque<Integer> sharedQueue = new ArrayDeque<>();
    private final Map<String, Integer> remainingSharedCounts = new HashMap<>();
    private final BitSet takenUnits = new BitSet();
    private final SetMultimap<Integer, String> failedWorkersByUnit = HashMultimap.create();
    private final List<UnitRequest> units;

    /** {@code finishedUnits} has an entry for every usable worker. Units start in the order of {@code unitOrder}. */
    UnitQueues(List<UnitRequest> units, int[] unitOrder, Map<String, RoaringBitmap> finishedUnits) {
        this.units = units;
        RoaringBitmap anyFinished = new RoaringBitmap();
        finishedUnits.forEach((worker, finished) -> {
            Deque<Integer> queue = new ArrayDeque<>();
            finished.stream().filter(anyFinished::checkedAdd).forEach(queue::add);
            workerQueues.put(worker, queue);
            remainingSharedCounts.put(worker, Integer.MAX_VALUE);
        });
        int[] remainingUnits = Arrays.stream(unitOrder)
                .filter(unit -> !anyFinished.contains(unit))
                .toArray();
        for (int unit : remainingUnits) {
            List<Peer> replicas = units.get(unit).getReplicasList();
            (replicas.isEmpty() ? sharedQueue : getQueue(replicas.getFirst().getId())).add(unit);
        }
        // A worker that has finished its own units helps the first replicas of its others.
        for (int unit : remainingUnits) {
            units.get(unit).getReplicasList().stream()
                    .skip(1)
                    .forEach(replica -> getQueue(replica.getId()).add(unit));
        }
    }

    /** Returns the worker's next unit, or null if none is left for it. */
    @Nullable
    Integer takeUnit(String worker) {
        Deque<Integer> queue = getQueue(worker);
        for (Integer unit; (unit = queue.poll()) != null; ) {
            if (!takenUnits.get(unit) && !failedWorkersByUnit.containsEntry(unit, worker)) {
                takenUnits.set(unit);
                return unit;
            }
        }
        return remainingSharedCounts.merge(worker, -1, Integer::sum) >= 0 ? sharedQueue.poll() : null;
    }

    /** Returns the number of queued units that any worker may run. */
    int countSharedUnits() {
        return sharedQueue.size();
    }

    /** Sets how many of those each worker may take. */
    void limitSharedUnits(Map<String, Integer> limits) {
        remainingSharedCounts.putAll(limits);
    }

    /** Queues a taken unit first for its replicas on which it has not failed, and returns false if there is none. */
    boolean requeueUnit(int unit, String failedWorker) {
        failedWorkersByUnit.put(unit, failedWorker);
        List<String> remainingWorkers = units.get(unit).getReplicasList().stream()
                .map(Peer::getId)
                .filter(worker -> !failedWorkersByUnit.containsEntry(unit, worker))
                .toList();
        remainingWorkers.forEach(worker -> getQueue(worker).addFirst(unit));
        takenUnits.clear(unit);
        return !remainingWorkers.isEmpty();
    }

    private Deque<Integer> getQueue(String worker) {
        return requireNonNull(workerQueues.get(worker), worker);
    }
}
