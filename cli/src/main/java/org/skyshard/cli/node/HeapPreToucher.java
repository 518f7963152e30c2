package org.skyshard.cli.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Faults in the pages of a large heap's old generation in the background, once load has begun to fill it. The collector
 * would otherwise fault them in during its pauses, for hundreds of milliseconds each on a virtual machine. The JVM's
 * own AlwaysPreTouch would keep the heap of an idle worker resident. See journal/heap-sizing.md.
 */
final class HeapPreToucher implements AutoCloseable {
    /** A smaller heap is faulted in within a few collections, and has no space to spare. */
    private static final long MIN_HEAP_BYTES = 4L << 30;
    /** With its header, such an array fills whole regions, which the collector neither copies nor retains. */
    private static final int ARRAY_BYTES = (JvmOptions.MAX_REGION_MEGABYTES << 20) - 64;

    private final long heapBytes = Runtime.getRuntime().maxMemory();
    /** Only the pools of the old generation support a usage threshold. */
    private final List<MemoryPoolMXBean> oldPools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("heap-pre-touch").factory());
    private long previousCommittedBytes = Long.MAX_VALUE;
    /** The size of the old generation that starts the next pre-touch. */
    private long thresholdBytes;

    HeapPreToucher() {
        if (heapBytes >= MIN_HEAP_BYTES) {
            var _ = timer.scheduleWithFixedDelay(this::checkHeap, 0, 250, TimeUnit.MILLISECONDS);
        }
    }

    void checkHeap() {
        long committedBytes = Runtime.getRuntime().totalMemory();
        long oldBytes =
                oldPools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
        if (committedBytes < previousCommittedBytes) {
            // The heap is new, or IdleHeapReleaser has returned its pages.
            thresholdBytes = oldBytes + heapBytes / 64;
        } else if (oldBytes >= thresholdBytes) {
            thresholdBytes = Long.MAX_VALUE;
            // Allocation zeroes the arrays. Soft references keep them in distinct regions, but cannot exhaust the heap.
            List<SoftReference<byte[]>> arrays = Stream.generate(() -> new SoftReference<>(new byte[ARRAY_BYTES]))
                    .limit(heapBytes / 3 / ARRAY_BYTES)
                    .toList();
            arrays.forEach(SoftReference::clear);
        }
        previousCommittedBytes = committedBytes;
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
