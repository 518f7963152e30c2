package org.skyshard.exchange.memory;

import com.google.common.base.Preconditions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.skyshard.cluster.node.Counters;

/**
 * The root of a process's memory budgets. Each pool owns its minimum. The rest of the capacity is shared: pools borrow it up to
 * their maximums, and caches use what is not borrowed. Thread-safe once all pools have been added.
 */
public final class MemoryTree {
    /** The rest of the heap is for the collector, and for objects that are too small or short-lived to reserve. */
    private static final int CAPACITY_PERCENT = 90;

    /** Caches are resized in steps, so that most borrowing resizes none. */
    private static final int CACHE_STEP_COUNT = 8;

    private final long heapBytes;
    private final Map<String, LongSupplier> gauges = new LinkedHashMap<>();
    private final List<CachePool> caches = new CopyOnWriteArrayList<>();
    private final Set<Runnable> releaseListeners = ConcurrentHashMap.newKeySet();
    private final AtomicLong borrowedBytes = new AtomicLong();
    private final AtomicInteger cacheStep = new AtomicInteger(CACHE_STEP_COUNT);
    private long sharedBytes;
    private long evictableBytes;

    MemoryTree(long heapBytes) {
        this.heapBytes = heapBytes;
        sharedBytes = getCapacityBytes();
    }

    long getCapacityBytes() {
        return computeBytes(CAPACITY_PERCENT);
    }

    long computeBytes(double heapPercent) {
        return (long) ((double) heapBytes * heapPercent / 100);
    }

    /** The percentages are of the heap. */
    MemoryPool addPool(String name, double minimumPercent, double maximumPercent) {
        return addPoolInBytes(name, computeBytes(minimumPercent), computeBytes(maximumPercent));
    }

    MemoryPool addPoolInBytes(String name, long minimumBytes, long maximumBytes) {
        MemoryPool pool = new MemoryPool(this, allocateMinimum(name, minimumBytes, maximumBytes), maximumBytes);
        gauges.put(name, pool::getReservedBytes);
        return pool;
    }

    CachePool addCache(String name, double minimumPercent, double maximumPercent) {
        return addCacheInBytes(name, computeBytes(minimumPercent), computeBytes(maximumPercent));
    }

    CachePool addCacheInBytes(String name, long minimumBytes, long maximumBytes) {
        long guaranteedBytes = allocateMinimum(name, minimumBytes, maximumBytes);
        CachePool cache = new CachePool(
                maximumBytes,
                () -> guaranteedBytes + (maximumBytes - guaranteedBytes) * cacheStep.get() / CACHE_STEP_COUNT);
        evictableBytes += maximumBytes - guaranteedBytes;
        cacheStep.set(computeCacheStep());
        caches.add(cache);
        gauges.put(name, cache::getUsedBytes);
        return cache;
    }

    private long allocateMinimum(String name, long minimumBytes, long maximumBytes) {
        long bytes = Math.min(minimumBytes, maximumBytes);
        Preconditions.checkArgument(
                bytes <= sharedBytes, "pool %s has minimumBytes=%s, but only %s remain", name, bytes, sharedBytes);
        sharedBytes -= bytes;
        cacheStep.set(computeCacheStep());
        return bytes;
    }

    public void registerGauges(Counters counters) {
        gauges.forEach((name, gauge) -> counters.registerGauge("memory_" + name + "_bytes", gauge));
        counters.registerGauge("memory_shared_free_bytes", () -> getFreeBytes(MemoryPriority.HIGH));
    }

    /** Returns the shared memory that {@code priority} may still borrow, which is negative beyond its threshold. */
    long getFreeBytes(MemoryPriority priority) {
        return computeThreshold(priority) - borrowedBytes.get();
    }

    private long computeThreshold(MemoryPriority priority) {
        return sharedBytes * priority.sharedPercent / 100;
    }

    /** Borrows from {@code requiredBytes} to {@code preferredBytes} and returns the amount, or 0 if too little is free. */
    long tryBorrow(long requiredBytes, long preferredBytes, MemoryPriority priority) {
        while (true) {
            long previousBytes = borrowedBytes.get();
            long bytes = Math.min(preferredBytes, computeThreshold(priority) - previousBytes);
            if (bytes < requiredBytes) {
                return 0;
            }
            if (borrowedBytes.compareAndSet(previousBytes, previousBytes + bytes)) {
                resizeCaches();
                return bytes;
            }
        }
    }

    void forceBorrow(long bytes) {
        borrowedBytes.addAndGet(bytes);
        resizeCaches();
    }

    void releaseBytes(long bytes) {
        forceBorrow(-bytes);
        for (Runnable listener : List.copyOf(releaseListeners)) {
            if (releaseListeners.remove(listener)) {
                // The caller may hold the lock of one queue, and the listener takes that of another.
                Thread.startVirtualThread(listener);
            }
        }
    }

    void addReleaseListener(Runnable listener) {
        releaseListeners.add(listener);
    }

    private int computeCacheStep() {
        return evictableBytes == 0
                ? CACHE_STEP_COUNT
                : Math.clamp(
                        CACHE_STEP_COUNT * getFreeBytes(MemoryPriority.HIGH) / evictableBytes, 0, CACHE_STEP_COUNT);
    }

    /** Evicts on other threads, because an eviction may close a file on a slow disk. */
    private void resizeCaches() {
        for (int step = computeCacheStep(); step != cacheStep.get(); step = computeCacheStep()) {
            cacheStep.set(step);
            caches.forEach(cache -> Thread.startVirtualThread(cache::applyCapacity));
        }
    }
}
