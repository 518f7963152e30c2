package org.skyshard.exchange.task;

import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;

/**
 * Bounds the memory in which a node's scans receive and decode their inputs, on the heap and in network buffers. Work that
 * does not fit waits, and users share the memory fairly. Small inputs have a share of their own, so that no long merge delays them. Thread-safe.
 */
final class InputBuffers {
    private static final int UNIT_BYTES = 1 << 20;

    /** The read-ahead of the transfers, and the batches that are being decoded and merged. */
    private static final int MAXIMUM_UNIT_COUNT = 24;

    private static final int SMALL_UNIT_COUNT = 4;

    /** A byte is in a network buffer, a message and a decoded batch at once. */
    private static final int COPY_COUNT = 3;

    /** Hundreds of merges become ready at the end of a shared pass. Interleaved, their states would outlive the young generation. */
    private final StartLimiter startLimiter;

    private final AdmissionQueue smallInputs;
    private final AdmissionQueue largeInputs;

    InputBuffers(MemoryPool pool, int coreCount) {
        startLimiter = new StartLimiter(coreCount);
        int unitCount = (int) (pool.getMaximumBytes() / UNIT_BYTES);
        smallInputs = createQueue(pool, unitCount / 4, SMALL_UNIT_COUNT);
        largeInputs = createQueue(pool, unitCount - unitCount / 4, MAXIMUM_UNIT_COUNT);
    }

    /** Whatever one user holds, another user's request of {@code maximumWeight} fits. */
    private static AdmissionQueue createQueue(MemoryPool pool, int unitCount, int maximumWeight) {
        return AdmissionQueue.createForMemory(
                pool.createPartition((long) unitCount * UNIT_BYTES), UNIT_BYTES, unitCount - maximumWeight);
    }

    /** Runs {@code work}, which reads the GATHER inputs and possibly one partition of the others or of a stored table, once their buffers fit. */
    void runWithBuffers(RunningTask task, boolean readsPartition, Runnable work) {
        long inputBytes = task.getRequest().getInteractive() ? 0 : estimateInputBytes(task, readsPartition);
        if (inputBytes * COPY_COUNT < UNIT_BYTES / 4) {
            work.run();
            return;
        }
        int unitCount = Math.clamp(inputBytes * COPY_COUNT / UNIT_BYTES, 1, MAXIMUM_UNIT_COUNT);
        AdmissionQueue permits = unitCount <= SMALL_UNIT_COUNT ? smallInputs : largeInputs;
        try (var _ = task.permits.acquirePermits(permits, unitCount)) {
            startLimiter.runWork(task.getRequest().getUser(), () -> {
                task.checkCancelled();
                work.run();
            });
        }
    }

    private static long estimateInputBytes(RunningTask task, boolean readsPartition) {
        long bytes = readsPartition ? task.permits.countStoredUnitBytes() : 0;
        for (PartialList input : task.getRequest().getInputsMap().values()) {
            if (readsPartition || !input.getPartitioned()) {
                bytes += input.getPartialsList().stream()
                                .mapToLong(Partial::getByteCount)
                                .sum()
                        / (input.getPartitioned() ? Math.max(1, task.getStage().getUnitCount()) : 1);
            }
        }
        return bytes;
    }
}
