package org.skyshard.coordinator.schedule;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What all scans of one coordinator know about the workers' speeds: their backlogs, and the chunks that slower workers
 * gave to faster ones. A chunk moves for all queries together, so every coordinator with an attached scan records the same move, and
 * their later scans still meet on one replica. A missed move costs only a second read. Thread-safe.
 */
public final class WorkerLoads {
    private static final long TRANSFER_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

    private record Transfer(String successorId, long expiryNanos) {}

    private record ReleaseChunk(String manifestHash, int chunk) {}

    /** When each worker expects to finish its pending chunks. */
    private final Map<String, Long> finishNanosByWorker = new ConcurrentHashMap<>();

    private final Map<ReleaseChunk, Transfer> transfers = new ConcurrentHashMap<>();
    private volatile long sweepNanos;

    void recordBacklog(String workerId, long backlogNanos, long nanos) {
        // All scans report the same heartbeat of a stream, and would contend for the entry's lock.
        Long finishNanos = nanos + backlogNanos;
        if (!finishNanos.equals(finishNanosByWorker.get(workerId))) {
            finishNanosByWorker.put(workerId, finishNanos);
        }
    }

    long estimateBacklogNanos(String workerId, long nanos) {
        return Math.max(0, finishNanosByWorker.getOrDefault(workerId, nanos) - nanos);
    }

    void recordTransfer(String manifestHash, int chunk, String successorId, long nanos) {
        transfers.put(
                new ReleaseChunk(manifestHash, chunk), new Transfer(successorId, nanos + TRANSFER_LIFETIME_NANOS));
        if (Math.abs(nanos - sweepNanos) > TRANSFER_LIFETIME_NANOS) {
            sweepNanos = nanos;
            transfers.values().removeIf(transfer -> nanos - transfer.expiryNanos() > 0);
        }
    }

    /** Returns the worker that recently took the chunk over, if any. */
    @Nullable
    String findSuccessor(String manifestHash, int chunk, long nanos) {
        Transfer transfer = transfers.get(new ReleaseChunk(manifestHash, chunk));
        return transfer == null || nanos - transfer.expiryNanos() > 0 ? null : transfer.successorId();
    }
}
