package org.skyshard.cli.node;

import com.google.common.base.Stopwatch;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.exchange.partial.StoredRowReader;
import org.skyshard.ingest.reader.ParquetFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JIT compiler compile a worker's or coordinator's code by running a {@link SampleCluster} in the background. The node serves
 * meanwhile. The warm-up starts once the node has a release, pauses while the node has other work, and ends early when users' scans have
 * taken over or the heap needs the child process's memory. See journal/sample-cluster.md.
 */
final class NodeWarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeWarmUp.class);

    /** Many small nodes on one machine would all spend minutes of processor time at once, whether or not they later scan. */
    private static final int MIN_LOCAL_CORE_COUNT = 4;

    private static final long MIN_LOCAL_HEAP_BYTES = 2L << 30;
    /** On a single core, the warm-up would compete with the first lookups. */
    private static final int MIN_CORE_COUNT = 2;
    /** The sample node's memory is outside this node's budgets. */
    private static final long MIN_HEAP_BYTES = 1 << 30;

    private static final int ROUND_COUNT = 60;
    private static final Duration MAX_DURATION = Duration.ofSeconds(40);
    /** Includes the pauses, during which the sample cluster keeps its memory. */
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private static final Duration PAUSE_DURATION = Duration.ofSeconds(3);
    private static final long MAX_SCAN_BYTES = 256 << 20;
    private static final long MAX_SCAN_COUNT = 40;

    private final NodeConfiguration configuration;
    private final Counters counters;
    private final Supplier<Collection<Map<String, Long>>> peerCounters;
    private final BooleanSupplier hasRelease;
    private final @Nullable Path markerFile;
    private volatile boolean closed;
    private long previousActivityCount;

    /**
     * @param peerCounters fetches the counters of the nodes whose work also pauses this warm-up in a local cluster
     * @param markerFile exists during a warm-up that began at the node's start, until that pauses or ends
     */
    NodeWarmUp(
            NodeConfiguration configuration,
            Counters counters,
            Supplier<Collection<Map<String, Long>>> peerCounters,
            BooleanSupplier hasRelease,
            @Nullable Path markerFile) {
        this.configuration = configuration;
        this.counters = counters;
        this.peerCounters = peerCounters;
        this.hasRelease = hasRelease;
        this.markerFile = markerFile;
    }

    NodeWarmUp start() throws IOException {
        deleteMarkerFile();
        boolean isEnabledByDefault = configuration.coreCount()
                        >= (configuration.isLocal() ? MIN_LOCAL_CORE_COUNT : MIN_CORE_COUNT)
                && configuration.memoryBytes() >= (configuration.isLocal() ? MIN_LOCAL_HEAP_BYTES : MIN_HEAP_BYTES)
                && hasOptimizingCompiler();
        if (configuration.settings().findValue(NodeSettings.SCAN_WARM_UP).orElse(isEnabledByDefault)) {
            if (markerFile != null && hasRelease.getAsBoolean()) {
                Files.write(markerFile, new byte[0]);
            }
            Thread.ofPlatform().daemon().name("warm-up").start(this::runWarmUp);
        }
        return this;
    }

    private void runWarmUp() {
        try {
            // A node that restarts under load has received work by then.
            Concurrency.sleepFor(Duration.ofSeconds(1));
            while (isNeeded() && (hasNewActivity() || !hasRelease.getAsBoolean())) {
                pauseWarmUp();
            }
            if (isNeeded()) {
                runRounds();
            }
        } catch (IOException | RuntimeException failure) {
            if (!closed) {
                LOG.warn("the warm-up failed, so the first queries will be slower", failure);
            }
        } finally {
            deleteMarkerFile();
        }
    }

    private void runRounds() throws IOException {
        if (!hasMemoryForChild()) {
            // A load has grown the heap, and the node is idle now.
            IdleHeapReleaser.releaseHeap();
        }
        if (!hasMemoryForChild()) {
            LOG.info("the warm-up is skipped, because its child process does not fit into --memory");
            return;
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        Duration endTime = MAX_DURATION;
        int roundCount = 0;
        BooleanSupplier isCancelled =
                () -> !isNeeded() || !hasMemoryForChild() || stopwatch.elapsed().compareTo(TIMEOUT) > 0;
        StoredRowReader.freezeBufferMemory();
        ParquetFormat.freezeDecoderSettings();
        LOG.info("the warm-up starts a temporary cluster, whose node also writes to this log");
        try (SampleCluster cluster = new SampleCluster(
                configuration.role(),
                configuration.credentialsDirectory() != null,
                !configuration.isLocal(),
                Path.of(System.getProperty("java.io.tmpdir")),
                isCancelled)) {
            while (!isCancelled.getAsBoolean()
                    && roundCount < ROUND_COUNT
                    && stopwatch.elapsed().compareTo(endTime) < 0) {
                if (hasNewActivity()) {
                    pauseWarmUp();
                    endTime = endTime.plus(PAUSE_DURATION);
                } else {
                    long rowCount = cluster.runRound();
                    roundCount++;
                    LOG.debug("warm-up round {} ended after {} with {} rows", roundCount, stopwatch, rowCount);
                }
            }
        } catch (CancellationException _) {
            LOG.debug("the warm-up was cancelled");
        }
        LOG.info("the warm-up ran {} rounds of jobs and lookups in {}", roundCount, stopwatch);
    }

    private void pauseWarmUp() {
        deleteMarkerFile();
        Concurrency.sleepFor(PAUSE_DURATION);
    }

    private void deleteMarkerFile() {
        if (markerFile != null) {
            var _ = markerFile.toFile().delete();
        }
    }

    /** Lookups and other nodes' queries count only in a local cluster, whose warm-ups together take all cores of the machine. */
    boolean hasNewActivity() {
        long activityCount = sumCounters("scan_bytes_read", "scan_queries", "ingest_units_run", "routed_rows_received")
                + (configuration.isLocal()
                        ? sumCounters("lookup_bytes_read", "interactive_queries") + countPeerActivity()
                        : 0);
        boolean hasChanged = activityCount != previousActivityCount;
        previousActivityCount = activityCount;
        return hasChanged;
    }

    private boolean isNeeded() {
        return !closed
                && sumCounters("scan_bytes_read") < MAX_SCAN_BYTES
                && sumCounters("scan_queries") < MAX_SCAN_COUNT;
    }

    private long countPeerActivity() {
        return peerCounters.get().stream()
                .mapToLong(snapshot -> sumValues(snapshot, "scan_bytes_read", "scan_queries", "interactive_queries"))
                .sum();
    }

    private static boolean hasMemoryForChild() {
        Runtime runtime = Runtime.getRuntime();
        return SampleCluster.fitsChildProcess(runtime.maxMemory(), runtime.totalMemory());
    }

    private long sumCounters(String... names) {
        return sumValues(counters.createSnapshot(), names);
    }

    private static long sumValues(Map<String, Long> snapshot, String... names) {
        return Stream.of(names)
                .mapToLong(name -> snapshot.getOrDefault(name, 0L))
                .sum();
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
        deleteMarkerFile();
    }
}
