package org.skyshard.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.setting.NodeSettings;

/**
 * Returns the heap of an idle node to the operating system; a busy node's heap never shrinks ({@link JvmOptions}). The
 * collection is a full one, because G1's periodic collections leave hundreds of megabytes of garbage for minutes.
 */
final class IdleHeapReleaser implements AutoCloseable {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
    /** An average over the timeout, because the passes that check replicas allocate megabytes at once. */
    private static final long MAX_IDLE_BYTES_PER_SECOND = 1 << 20;

    private static final String MIN_FREE_OPTION = "MinHeapFreeRatio";
    private static final String MAX_FREE_OPTION = "MaxHeapFreeRatio";

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final BackgroundTask timer = new BackgroundTask("idle-heap", CHECK_INTERVAL, this::checkActivity);
    private final Duration idleTimeout;
    /** The total allocation at the start of {@link #idleDuration}. */
    private long startBytes;

    private Duration idleDuration = Duration.ZERO;

    /** A node with a machine of its own keeps its heap between users' sessions. */
    IdleHeapReleaser(NodeConfiguration configuration) {
        idleTimeout = configuration
                .settings()
                .findValue(NodeSettings.MEMORY_IDLE_TIMEOUT)
                .orElse(configuration.isLocal() ? Duration.ofMinutes(2) : Duration.ofHours(12));
        timer.start();
    }

    /** Pauses the process for a full collection, and uncommits the free regions. Thread-safe. */
    static synchronized void releaseHeap() {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        String minFreePercent = options.getVMOption(MIN_FREE_OPTION).getValue();
        String maxFreePercent = options.getVMOption(MAX_FREE_OPTION).getValue();
        options.setVMOption(MIN_FREE_OPTION, "0");
        options.setVMOption(MAX_FREE_OPTION, "0");
        // Each collector thread compacts into its own region. The second collection has less work, so fewer threads.
        System.gc();
        System.gc();
        options.setVMOption(MAX_FREE_OPTION, maxFreePercent);
        options.setVMOption(MIN_FREE_OPTION, minFreePercent);
    }

    private void checkActivity() {
        if (hasIdleTimeoutElapsed(threads.getTotalThreadAllocatedBytes())) {
            releaseHeap();
        }
    }

    /**
     * Advances the time by one check interval. An idle node's timeout elapses repeatedly, since a file stays mapped until
     * the first collection after its cache entry has expired.
     */
    boolean hasIdleTimeoutElapsed(long allocatedBytes) {
        boolean isBusy = allocatedBytes - startBytes > MAX_IDLE_BYTES_PER_SECOND * idleTimeout.toSeconds();
        idleDuration = idleDuration.plus(CHECK_INTERVAL);
        if (!isBusy && idleDuration.compareTo(idleTimeout) < 0) {
            return false;
        }
        startBytes = allocatedBytes;
        idleDuration = Duration.ZERO;
        return !isBusy;
    }

    @Override
    public void close() {
        timer.close();
    }
}
