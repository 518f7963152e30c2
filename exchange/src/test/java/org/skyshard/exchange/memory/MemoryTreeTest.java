package org.skyshard.exchange.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.exchange.AdmissionQueue;

@Timeout(120)
class MemoryTreeTest {
    private static final int POOL_COUNT = 4;
    private static final int THREAD_COUNT = 8;
    private static final Settings DEFAULT_SETTINGS = new Settings(Map.of());

    private final MemoryTree tree = new MemoryTree(1_000_000);

    private interface Step {
        void runStep(int threadIndex, Random random) throws InterruptedException;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void keepsTheBoundAndTheMinimumsAndLeaksNothing(long seed) throws Exception {
        List<MemoryPool> pools = addRandomPools(seed);
        MemoryPool lookups = tree.addPool("lookups", 10, 20);
        long initialFreeBytes = tree.getFreeBytes(MemoryPriority.HIGH);
        AtomicLong totalBytes = new AtomicLong();
        AtomicLongArray poolBytes = new AtomicLongArray(POOL_COUNT);
        AtomicLong refusalCount = new AtomicLong();
        runConcurrently(seed, 10_000, (threadIndex, random) -> {
            long lookupBytes = lookups.getMinimumBytes() / THREAD_COUNT;
            assertThat(lookups.tryReserve(lookupBytes, MemoryPriority.LOW)).isTrue();
            totalBytes.addAndGet(lookupBytes);
            long[] heldBytes = new long[POOL_COUNT];
            for (int count = random.nextInt(1, 12); count > 0; count--) {
                int index = random.nextInt(POOL_COUNT);
                MemoryPool pool = pools.get(index);
                long bytes = random.nextLong(pool.getMaximumBytes() >> random.nextInt(8));
                if (pool.tryReserve(bytes, MemoryPriority.values()[threadIndex % 3])) {
                    heldBytes[index] += bytes;
                    assertThat(totalBytes.addAndGet(bytes)).isLessThanOrEqualTo(tree.getCapacityBytes());
                    assertThat(poolBytes.addAndGet(index, bytes)).isLessThanOrEqualTo(pool.getMaximumBytes());
                } else {
                    refusalCount.incrementAndGet();
                }
            }
            for (int index = 0; index < POOL_COUNT; index++) {
                totalBytes.addAndGet(-heldBytes[index]);
                poolBytes.addAndGet(index, -heldBytes[index]);
                pools.get(index).releaseBytes(heldBytes[index]);
            }
            totalBytes.addAndGet(-lookupBytes);
            lookups.releaseBytes(lookupBytes);
        });
        assertThat(refusalCount).hasPositiveValue();
        assertNothingReserved(pools, initialFreeBytes);
    }

    /** A request holds memory of each queue while it waits for the next, and often needs more than a minimum. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void completesRequestsThatHoldOnePoolAndWaitForAnother(long seed) throws Exception {
        List<MemoryPool> pools = addRandomPools(seed);
        long initialFreeBytes = tree.getFreeBytes(MemoryPriority.HIGH);
        List<AdmissionQueue> queues = pools.stream()
                .map(pool -> AdmissionQueue.createForMemory(pool, 1000))
                .toList();
        runConcurrently(seed, 300, (threadIndex, random) -> {
            List<AdmissionQueue.Ticket> tickets = new ArrayList<>();
            for (AdmissionQueue queue : queues) {
                tickets.add(queue.acquireSlots("user-" + threadIndex % 3, random.nextInt(1, 300)));
            }
            tickets.forEach(AdmissionQueue.Ticket::close);
        });
        assertNothingReserved(pools, initialFreeBytes);
    }

    @Test
    void evictsThenSpillsThenQueues() throws InterruptedException {
        CachePool cachePool = tree.addCache("cache", 10, 30);
        MemoryPool operators = tree.addPool("operators", 0, 90);
        AdmissionQueue queue = AdmissionQueue.createForMemory(tree.addPool("requests", 0, 90), 40_000);
        Cache<Integer, Integer> cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cachePool.getMaximumBytes())
                .<Integer, Integer>weigher((_, bytes) -> bytes)
                .build();
        cachePool.addCache(cache);
        IntStream.range(0, 300).forEach(key -> cache.put(key, 1000));
        assertThat(cachePool.getUsedBytes()).isEqualTo(300_000);

        assertThat(operators.tryReserve(640_000, MemoryPriority.LOW)).isTrue();
        await().atMost(Duration.ofMinutes(1)).until(() -> cachePool.getUsedBytes() == 250_000);
        assertThat(operators.tryReserve(1, MemoryPriority.LOW)).isFalse();

        assertThat(queue.enqueue("alice").isAdmitted()).isTrue();
        assertThat(queue.enqueue("alice").isAdmitted()).isTrue();
        AdmissionQueue.Ticket queued = queue.enqueue("alice");
        assertThat(queued.isAdmitted()).isFalse();
        assertThat(queue.enqueueWeighted("bob", 2).isAdmitted()).isTrue();
        await().atMost(Duration.ofMinutes(1)).until(() -> cachePool.getUsedBytes() == 100_000);

        operators.releaseBytes(640_000);
        assertThat(queued.awaitAdmission(Duration.ofMinutes(1))).isTrue();
    }

    @Test
    void lendsNothingWhileOvercommitted() {
        MemoryPool forced = tree.addPool("forced", 0, 50);
        MemoryPool other = tree.addPool("other", 10, 50);
        forced.forceReserve(850_000);
        assertThat(other.tryReserve(100_000, MemoryPriority.LOW)).isTrue();
        assertThat(other.tryReserve(1, MemoryPriority.HIGH)).isFalse();
        forced.releaseBytes(350_000);
        assertThat(forced.tryReserve(1, MemoryPriority.HIGH)).isFalse();
        assertThat(other.tryReserve(300_000, MemoryPriority.HIGH)).isTrue();
    }

    @Test
    void refusesMinimumsBeyondTheCapacity() {
        tree.addPool("first", 50, 50);
        assertThatThrownBy(() -> tree.addPool("second", 50, 50)).hasMessageContaining("minimumBytes=500000");
    }

    @ParameterizedTest
    @CsvSource({"640, 2, 216", "3328, 4, 400", "21248, 8, 400", "21248, 32, 400"})
    void admitsOneUsersScansWithoutSharedMemory(long heapMebibytes, int coreCount, int expectedCount) {
        WorkerMemory memory = new WorkerMemory(heapMebibytes << 20, coreCount, DEFAULT_SETTINGS);
        MemoryPool operators = memory.tasks.scanOperators();
        assertThat(operators.tryReserve(memory.tree.computeBytes(40), MemoryPriority.LOW))
                .isTrue();
        memory.loadSorts.forceReserve(heapMebibytes << 20);
        AdmissionQueue queue = AdmissionQueue.createForMemory(memory.tasks.scanTasks(), memory.tasks.scanTaskBytes());
        IntStream.range(0, 400).forEach(_ -> queue.enqueue("alice"));
        assertThat(queue.getRunningCount()).isEqualTo(expectedCount);
    }

    @Test
    void reportsThePartitionsOfAPoolInOneGauge() {
        CoordinatorMemory memory = new CoordinatorMemory(640 << 20, DEFAULT_SETTINGS);
        Counters counters = new Counters();
        memory.tree.registerGauges(counters);
        memory.uploads.createPartition(1 << 20).forceReserve(100);
        memory.uploads.createPartition(1 << 20).forceReserve(20);
        assertThat(counters.createSnapshot())
                .containsEntry("memory_uploads_bytes", 120L)
                .containsEntry("memory_downloads_bytes", 0L);
    }

    private List<MemoryPool> addRandomPools(long seed) {
        Random random = new Random(seed);
        return IntStream.range(0, POOL_COUNT)
                .mapToObj(index -> tree.addPool("pool_" + index, random.nextInt(15), random.nextInt(30, 70)))
                .toList();
    }

    private void assertNothingReserved(List<MemoryPool> pools, long initialFreeBytes) {
        assertThat(pools).extracting(MemoryPool::getReservedBytes).containsOnly(0L);
        assertThat(tree.getFreeBytes(MemoryPriority.HIGH)).isEqualTo(initialFreeBytes);
    }

    private static void runConcurrently(long seed, int stepCount, Step step) throws Exception {
        List<FutureTask<Void>> tasks = IntStream.range(0, THREAD_COUNT)
                .mapToObj(threadIndex -> new FutureTask<Void>(() -> {
                    Random random = new Random(seed * THREAD_COUNT + threadIndex);
                    for (int index = 0; index < stepCount; index++) {
                        step.runStep(threadIndex, random);
                    }
                    return null;
                }))
                .toList();
        tasks.forEach(task -> Thread.ofPlatform().daemon().start(task));
        for (FutureTask<Void> task : tasks) {
            task.get();
        }
    }
}
