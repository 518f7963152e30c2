package org.skyshard.coordinator.schedule;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What all scans of one coordinator know about the workers' speeds: their backlogs, and the chunks that slower workers
 * gave to faster ones. A chunk moves for all queries together, so every coordinator with an attached scan records the same move, and
 * their later scans still meet on one replica. A missed move costs only a second read. Thread-safe.
 */
public final class WorkerLoads {
    private static final long TRANSFER_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** A transfer starts a task in every scan. These limit such tasks to 500 per second, after a burst of 2,000. */
    private static final long NANOS_PER_TRANSFER_TASK = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long TRANSFER_BURST_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Transfer(String successorId, long expiryNanos) {}

    private record ReleaseChunk(String manifestHash, int chunk) {}

    /** When each worker expects to finish its pending chunks. */
    private final Map<String, Long> finishNanosByWorker = new ConcurrentHashMap<>();

    private final Map<ReleaseChunk, Transfer> transfers = new ConcurrentHashMap<>();
    private final DisplacedChunks displacedChunks = new DisplacedChunks();
    private volatile long sweepNanos;
    private long probeNanos;

    /** When the transfer budget is full again. */
    private final AtomicLong budgetRefillNanos = new AtomicLong(Long.MIN_VALUE);

    DisplacedChunks getDisplacedChunks() {
        return displacedChunks;
    }

    /** Returns true for at most one scan in each interval, which then probes all workers. */
    synchronized boolean tryStartProbes(long nanos) {
        boolean due = Math.abs(nanos - probeNanos) >= PROBE_INTERVAL_NANOS;
        probeNanos = due ? nanos : probeNanos;
        return due;
    }

    void chargeTransferTask(long nanos) {
        budgetRefillNanos.updateAndGet(refillNanos -> Math.max(refillNanos, nanos) + NANOS_PER_TRANSFER_TASK);
    }

    boolean hasTransferBudget(long nanos) {
        return budgetRefillNanos.get() < nanos + TRANSFER_BURST_NANOS;
    }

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
