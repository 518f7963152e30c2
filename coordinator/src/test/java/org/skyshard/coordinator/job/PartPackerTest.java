package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.exchange.memory.MemoryPool;

class PartPackerTest {
    private static final long LIMIT_BYTES = 200 << 20;
    private static final int BATCH_ROW_COUNT = 4096;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final PartPacker packer = new PartPacker(MemoryPool.createStandalone(LIMIT_BYTES));
    private final CompletableFuture<Boolean> diskResponse = new CompletableFuture<>();
    private final AtomicLong writtenBytes = new AtomicLong();
    private final AtomicInteger readerCount = new AtomicInteger();

    @Test
    void boundsTheMemoryOfAllJobsWhileWritesAreSlow() {
        List<FutureTask<Integer>> jobs = Stream.generate(() -> createJob("alice", 640, diskResponse))
                .limit(24)
                .toList();
        List<Thread> threads = jobs.stream().map(Thread::startVirtualThread).toList();
        await().atMost(TIMEOUT)
                .until(() -> threads.stream().noneMatch(thread -> thread.getState() == Thread.State.RUNNABLE));
        assertThat(writtenBytes.get()).isBetween(1L, LIMIT_BYTES / 4);
        assertThat(readerCount.get()).isBetween(1, 4);

        for (FutureTask<Integer> job : List.of(
                createJob("bob", 640, CompletableFuture.completedFuture(true)),
                createJob("alice", 1, CompletableFuture.completedFuture(true)))) {
            Thread.startVirtualThread(job);
            assertThat(job).succeedsWithin(TIMEOUT);
        }

        diskResponse.completeExceptionally(new IllegalStateException("a failed write also frees its memory"));
        assertThat(jobs)
                .allSatisfy(job -> assertThat(job).succeedsWithin(TIMEOUT).isEqualTo(5));
    }

    /** The task returns the number of parts. */
    private FutureTask<Integer> createJob(String user, int batchCount, CompletableFuture<Boolean> write) {
        return new FutureTask<>(() -> packer.packRows(
                        user, (long) batchCount * BATCH_ROW_COUNT * Long.BYTES, () -> openRows(batchCount), frames -> {
                            writtenBytes.addAndGet(frames.length);
                            return write;
                        })
                .size());
    }

    private BatchSource openRows(int batchCount) {
        readerCount.incrementAndGet();
        Batch batch = new Batch(
                BATCH_ROW_COUNT,
                List.of(new LongColumn(new Random(1).longs(BATCH_ROW_COUNT).toArray(), null)));
        return BatchSource.of(Collections.nCopies(batchCount, batch));
    }
}
