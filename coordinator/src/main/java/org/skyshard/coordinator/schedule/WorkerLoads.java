package org.skyshard.coordinator.schedule;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.skyshard.coordinator.assignment.ChunkOwners;

/** What all scans of one coordinator know about the workers: their backlogs, and the chunks that have moved between them. Thread-safe. */
public final class WorkerLoads {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** When each worker expects to finish its pending chunks. */
    private final Map<String, Long> finishNanosByWorker = new ConcurrentHashMap<>();

    private final ChunkOwners owners;
    private final TransferOffers offers = new TransferOffers();
    private final DisplacedChunks displacedChunks = new DisplacedChunks();
    private long probeNanos;

    public WorkerLoads(ChunkOwners owners) {
        this.owners = owners;
    }

    ChunkOwners getOwners() {
        return owners;
    }

    TransferOffers getOffers() {
        return offers;
    }

    DisplacedChunks getDisplacedChunks() {
        return displacedChunks;
    }

    /** Returns true for at most one scan in each interval, which then probes all workers. */
    synchronized boolean tryStartProbes(long nanos) {
        boolean due = Math.abs(nanos - probeNanos) >= PROBE_INTERVAL_NANOS;
        probeNanos = due ? nanos : probeNanos;
        return due;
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
}
