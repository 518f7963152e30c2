package org.skyshard.coordinator.assignment;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.protocol.PassSpeed;

/** Moves chunks between their replicas until all workers need about the same time for a pass. It changes only the owners for later scans. */
final class OwnerBalancer {
    /** A move reads a chunk twice for one pass, so the receiver must stay this far below the time of the giver. */
    private static final double REQUIRED_GAIN = 0.08;

    /** A return to the first replica needs less, since only that one is sure to cache the selected columns. */
    private static final double REQUIRED_GAIN_OF_RETURN = 0.03;

    /** Bounds the time of a round, since each move examines all of a worker's chunks. */
    private static final int MAXIMUM_MOVES_PER_WORKER = 32;

    /**
     * The chunks of one pass key.
     *
     * @param getOwner returns null for a chunk that has never moved
     */
    record Pass(
            int chunkCount,
            IntFunction<List<String>> getReplicas,
            IntToLongFunction getRowCount,
            IntFunction<@Nullable String> getOwner) {}

    private record Chunk(int id, long rowCount, List<Worker> replicas) {}

    private static final class Worker {
        final String id;
        final double nanosPerByte;
        final List<Chunk> chunks = new ArrayList<>();
        /** Proportional to the time of a pass. */
        double load;

        Worker(String id, double nanosPerByte) {
            this.id = id;
            this.nanosPerByte = nanosPerByte;
        }

        double computeLoad(Chunk chunk) {
            return nanosPerByte * chunk.rowCount;
        }

        void addChunk(Chunk chunk) {
            chunks.add(chunk);
            load += computeLoad(chunk);
        }
    }

    private record Move(Chunk chunk, Worker receiver) {}

    private OwnerBalancer() {}

    /** Returns whether half of the workers have a settled speed, so that the pass is in use and may be balanced. */
    static boolean isSettled(Collection<PassSpeed> speeds, int workerCount) {
        return 2 * speeds.stream().filter(PassSpeed::getIsSettled).count() >= Math.max(1, workerCount);
    }

    /**
     * Returns the new owners by chunk. A worker without a speed counts as typical. Each worker keeps a chunk, so that its speed stays known.
     *
     * @param workerIds those that answer
     * @param nanosPerByte by worker ID; not empty
     */
    static Map<Integer, String> planMoves(Pass pass, Set<String> workerIds, Map<String, Double> nanosPerByte) {
        Map<Integer, String> ownersByChunk = new LinkedHashMap<>();
        double typicalNanos = Quantiles.median().compute(nanosPerByte.values());
        Map<String, Worker> workers = new HashMap<>();
        workerIds.forEach(id -> workers.put(id, new Worker(id, nanosPerByte.getOrDefault(id, typicalNanos))));
        for (int chunk = 0; chunk < pass.chunkCount; chunk++) {
            addChunk(pass, chunk, workers);
        }
        for (Worker giver : workers.values().stream()
                .sorted(Comparator.comparingDouble(worker -> -worker.load))
                .toList()) {
            for (int count = 0; count < MAXIMUM_MOVES_PER_WORKER && giver.chunks.size() > 1; count++) {
                Move move = findMove(giver);
                if (move == null) {
                    break;
                }
                giver.chunks.remove(move.chunk);
                giver.load -= giver.computeLoad(move.chunk);
                move.receiver.addChunk(move.chunk);
                ownersByChunk.put(move.chunk.id, move.receiver.id);
            }
        }
        return ownersByChunk;
    }

    /** Adds the chunk to the worker that scans it now: the first one that answers, from its owner on. */
    private static void addChunk(Pass pass, int id, Map<String, Worker> workers) {
        List<String> replicaIds = pass.getReplicas.apply(id);
        Chunk chunk = new Chunk(
                id,
                pass.getRowCount.applyAsLong(id),
                replicaIds.stream().map(workers::get).filter(Objects::nonNull).toList());
        String ownerId = pass.getOwner.apply(id);
        int ownerIndex = ownerId == null ? 0 : Math.max(0, replicaIds.indexOf(ownerId));
        for (int index = 0; index < replicaIds.size(); index++) {
            Worker worker = workers.get(replicaIds.get((ownerIndex + index) % replicaIds.size()));
            if (worker != null) {
                worker.addChunk(chunk);
                return;
            }
        }
    }

    /** Prefers a receiver with little load, and then a large chunk. */
    private static @Nullable Move findMove(Worker giver) {
        Move best = null;
        double bestScore = Double.MAX_VALUE;
        for (Chunk chunk : giver.chunks) {
            for (Worker receiver : chunk.replicas) {
                double load = receiver.load + receiver.computeLoad(chunk);
                double gain = receiver.equals(chunk.replicas.getFirst()) ? REQUIRED_GAIN_OF_RETURN : REQUIRED_GAIN;
                double score = load - giver.computeLoad(chunk) / 2 + gain * giver.load;
                if (chunk.rowCount > 0 && load < (1 - gain) * giver.load && score < bestScore) {
                    best = new Move(chunk, receiver);
                    bestScore = score;
                }
            }
        }
        return best;
    }
}
