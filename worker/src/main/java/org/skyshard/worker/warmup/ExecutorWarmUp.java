package org.skyshard.worker.warmup;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.plan.QueryPlan;
import org.skyshard.storage.release.ReleaseManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JIT compiler compile a worker's executor in the background, since Vector API code is hundreds of times slower
 * until then. It starts once the worker holds or receives a release, and stops early when users' scans take over. See
 * journal/cold-start.md.
 */
public final class ExecutorWarmUp implements AutoCloseable {
    /**
     * The default threshold of {@code scan.warm_up} in a local cluster. The warm-up takes about 30 s of processor time, which many small
     * workers on one machine would spend at once, whether or not they later scan.
     */
    private static final int MIN_LOCAL_CORE_COUNT = 4;

    /** On a single core, the warm-up would compete with the first lookups. */
    private static final int MIN_CORE_COUNT = 2;

    private static final Logger LOG = LoggerFactory.getLogger(ExecutorWarmUp.class);
    /** The warm-up's memory is in no budget, so a smaller heap could run out during a load. */
    private static final long MIN_HEAP_BYTES = 1 << 30;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int ROUND_COUNT = 40;
    /** Scans of this many bytes have run the kernels that users need more often than the warm-up would. */
    private static final long MAX_SCAN_BYTES = 256 << 20;

    private final Counters counters;
    private final FileStore fileStore;
    private final Runnable onCompletion;
    private volatile boolean closed;

    private ExecutorWarmUp(Counters counters, FileStore fileStore, Runnable onCompletion) {
        this.counters = counters;
        this.fileStore = fileStore;
        this.onCompletion = onCompletion;
    }

    /** {@code onCompletion} runs after a warm-up during which the worker neither read nor loaded release data. */
    public static ExecutorWarmUp startWarmUp(
            NodeConfiguration configuration, Counters counters, FileStore fileStore, Runnable onCompletion) {
        ExecutorWarmUp warmUp = new ExecutorWarmUp(counters, fileStore, onCompletion);
        boolean isEnabledByDefault =
                configuration.coreCount() >= (configuration.isLocal() ? MIN_LOCAL_CORE_COUNT : MIN_CORE_COUNT)
                        && configuration.memoryBytes() >= MIN_HEAP_BYTES
                        && hasOptimizingCompiler();
        if (configuration.settings().findValue(NodeSettings.SCAN_WARM_UP).orElse(isEnabledByDefault)) {
            Thread.ofPlatform().daemon().name("warm-up").start(warmUp::runWarmUp);
        }
        return warmUp;
    }

    private void runWarmUp() {
        while (!closed && !hasRelease()) {
            Concurrency.sleepFor(POLL_INTERVAL);
        }
        Path directory = fileStore.createTemporaryPath();
        try {
            try {
                runRounds(directory);
            } finally {
                LocalFileStore.deleteTree(directory);
            }
        } catch (IOException | RuntimeException failure) {
            LOG.warn("the warm-up failed, so the first scans will be slower", failure);
        }
        if (!closed
                && getCounter("scan_bytes_read") + getCounter("lookup_bytes_read") + getCounter("ingest_units_run")
                        == 0) {
            onCompletion.run();
        }
    }

    private void runRounds(Path directory) throws IOException {
        if (!isNeeded()) {
            return;
        }
        long startNanos = System.nanoTime();
        ReleaseManifest manifest = SampleRelease.writeRelease(directory);
        List<QueryPlan> plans = SamplePlanner.planQueries(manifest);
        int round = 0;
        try (SampleRunner runner = new SampleRunner(directory, manifest)) {
            for (; round < ROUND_COUNT && isNeeded(); round++) {
                runner.executePlans(plans);
            }
        }
        LOG.info(
                "the warm-up ran {} of {} rounds in {} ms",
                round,
                ROUND_COUNT,
                Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    }

    private boolean hasRelease() {
        return !fileStore.listDirectory("releases").isEmpty() || getCounter("ingest_units_run") > 0;
    }

    private boolean isNeeded() {
        return !closed && getCounter("scan_bytes_read") < MAX_SCAN_BYTES;
    }

    private long getCounter(String name) {
        return counters.createSnapshot().getOrDefault(name, 0L);
    }

    private static boolean hasOptimizingCompiler() {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("TieredStopAtLevel")
                .getValue()
                .equals("4");
    }

    @Override
    public void close() {
        closed = true;
    }
}
