package org.skyshard.cli.node;

import com.google.common.collect.Lists;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The options of a node's JVM, shared by {@code cluster start} and {@code node}. */
public final class JvmOptions {
    static final int MAX_REGION_MEGABYTES = 16;

    private static final long MIN_HEAP_BYTES = 64 << 20;
    static final long FIXED_NATIVE_BYTES = 256 << 20;

    private JvmOptions() {}

    /** Returns the memory that this process may use, which respects container limits. */
    public static long getUsableMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    /**
     * Returns the maximum heap of a process that may use {@code memoryBytes} in all. The rest is for classes, compiled
     * code, the compiler, stacks, network buffers and the collector's tables.
     */
    public static long computeHeapBytes(long memoryBytes) {
        return Math.max(memoryBytes / 2, memoryBytes - memoryBytes / 8 - FIXED_NATIVE_BYTES);
    }

    public static List<String> createOptions(NodeRole role, int coreCount, long heapBytes) {
        if (heapBytes < MIN_HEAP_BYTES || coreCount < 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "a node needs at least 1 core and 128m of memory, but has " + coreCount + " cores and a heap of "
                            + heapBytes + " bytes");
        }
        long heapMegabytes = heapBytes >> 20;
        List<String> options = Lists.newArrayList(
                "--add-modules=jdk.incubator.vector",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xmx" + heapMegabytes + "m",
                "-XX:MinHeapSize=32m",
                "-XX:MaxDirectMemorySize=" + heapMegabytes + "m",
                "-XX:ActiveProcessorCount=" + coreCount,
                // Vector API code is up to 700 times slower until it is compiled.
                "-XX:CICompilerCount=" + Math.clamp(coreCount, 2, 16),
                // The collections of an idle node would otherwise unload its compiled code (journal/cold-start.md).
                "-XX:NmethodSweepActivity=0",
                "-XX:MinHeapFreeRatio=30",
                "-XX:TrimNativeHeapInterval=20000",
                // Writes to the mapped statistics file can stall a safepoint behind a busy disk.
                "-XX:+PerfDisableSharedMem",
                "-Djava.awt.headless=true",
                "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=" + Math.clamp(coreCount / 2, 2, 16),
                "-Dio.netty.eventLoopThreads=2",
                // An arena never frees its last 2 MB, and the default is two arenas for each core.
                "-Dio.grpc.netty.shaded.io.netty.allocator.numDirectArenas=" + Math.clamp(coreCount / 4, 2, 8),
                "-Dio.grpc.netty.shaded.io.netty.leakDetection.level=disabled",
                "-Djdk.virtualThreadScheduler.parallelism=" + computeCarrierCount(role, coreCount));
        options.addAll(createCollectorOptions(heapMegabytes));
        if (role == NodeRole.METADATA) {
            // A full collection could outlast an election timeout, so an idle member shrinks its heap concurrently.
            options.addAll(List.of("-XX:G1PeriodicGCInterval=20000", "-XX:MaxHeapFreeRatio=60"));
            // ZooKeeper catches the error in many threads, and would go on with a tree that lacks a transaction.
            options.add("-XX:+ExitOnOutOfMemoryError");
        } else {
            // Only IdleHeapReleaser shrinks the heap. Otherwise each marking cycle would, and queries would fault it in
            // again.
            options.add("-XX:MaxHeapFreeRatio=100");
        }
        if (role == NodeRole.COORDINATOR) {
            // What survives one young collection is the state of running scans, which later ones would copy again while
            // all lookups wait (journal/outside-the-passes.md).
            options.add("-XX:MaxTenuringThreshold=0");
        }
        // Nearly halves the optimizing compiler's time (journal/cold-start.md). It also compiles each vector loop by
        // itself: inlined into a caller, a loop can exceed the compiler's node limit, and then allocates its vectors
        // (journal/aggregation-speed.md).
        options.add("-XX:FreqInlineSize=100");
        if (System.getProperty("os.name").equals("Linux")) {
            options.add("-XX:+UseTransparentHugePages");
        }
        return options;
    }

    /** ZGC costs more processor time, and its shorter pauses do not improve the p99 (journal/peak-day-tail.md). */
    private static List<String> createCollectorOptions(long heapMegabytes) {
        return List.of(
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=15",
                // G1 would otherwise shrink the young generation and the heap under scan load, and collect ten times as
                // long.
                "-XX:InitialHeapSize=" + Math.max(32, heapMegabytes / 3) + "m",
                "-XX:NewSize=" + heapMegabytes / 4 + "m",
                // Column buffers below half a region are allocated in the young generation.
                "-XX:G1HeapRegionSize=" + Math.clamp(Long.highestOneBit(heapMegabytes / 256), 1, MAX_REGION_MEGABYTES)
                        + "m");
    }

    /**
     * A virtual thread keeps its carrier during file I/O and computation. With more carriers than cores, the operating system
     * interleaves a coordinator's lookups with a burst of jobs (journal/peak-day-tail.md).
     */
    private static int computeCarrierCount(NodeRole role, int coreCount) {
        return role == NodeRole.COORDINATOR && coreCount >= 4 ? 4 * coreCount : Math.max(4, coreCount);
    }
}
