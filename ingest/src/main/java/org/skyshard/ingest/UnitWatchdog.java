package org.skyshard.ingest;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.HungDisks;
import org.skyshard.common.io.LoadCalls;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitRequest;

/**
 * Finds the units that hang in the operating system. A unit has no deadline, but a thread that is runnable for the JVM and uses
 * no processor time is in a system call or a page fault. Thread-safe.
 */
final class UnitWatchdog implements AutoCloseable {
    /** Samples are counted, so that a pause of the whole process is no hang. */
    private static final int SAMPLES_PER_TIMEOUT = 20;

    private static final class WatchedUnit {
        final Thread thread = Thread.currentThread();
        final String release;
        final UnitRequest request;
        long processorNanos;
        int stalledSampleCount;

        /** What hangs, or null. */
        volatile @Nullable String hungOperation;

        WatchedUnit(String release, UnitRequest request) {
            this.release = release;
            this.request = request;
        }
    }

    private final String workerId;
    private final Duration timeout;
    private final int concurrentUnitCount;
    private final Set<WatchedUnit> units = ConcurrentHashMap.newKeySet();
    private final BackgroundTask sampler;

    UnitWatchdog(String workerId, Duration timeout, int concurrentUnitCount) {
        this.workerId = workerId;
        this.timeout = timeout;
        this.concurrentUnitCount = concurrentUnitCount;
        sampler = new BackgroundTask("ingest-watchdog", timeout.dividedBy(SAMPLES_PER_TIMEOUT), this::sampleUnits);
        sampler.start();
    }

    /** Runs {@code work} on the calling platform thread. */
    <T> T watchUnit(String release, UnitRequest request, Callable<T> work) throws Exception {
        WatchedUnit unit = new WatchedUnit(release, request);
        units.add(unit);
        try {
            return HungDisks.executeInline(work);
        } finally {
            units.remove(unit);
        }
    }

    /** As {@link Future#get()}, but ends with the error of {@link #checkRelease}. */
    <T> T waitForResult(String release, Future<T> result) throws ExecutionException, InterruptedException {
        while (true) {
            try {
                return result.get(1, TimeUnit.SECONDS);
            } catch (TimeoutException _) {
                checkRelease(release);
            }
        }
    }

    /** Throws UNAVAILABLE if a unit of the release hangs and has not been cancelled, or if hung units leave no thread for others. */
    void checkRelease(String release) {
        List<WatchedUnit> hungUnits =
                units.stream().filter(unit -> unit.hungOperation != null).toList();
        for (WatchedUnit unit : hungUnits) {
            if (hungUnits.size() >= concurrentUnitCount
                    || unit.release.equals(release) && !unit.thread.isInterrupted()) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        unit.hungOperation + " has hung on worker " + workerId + " for over " + timeout.toSeconds()
                                + " s; repair its file system, or restart the worker");
            }
        }
    }

    @Override
    public void close() {
        sampler.close();
    }

    private void sampleUnits() {
        // Other threads read Parquet files for a unit, whose own thread then waits.
        Set<String> hungPaths =
                LoadCalls.listHungFiles(timeout).stream().map(Path::toString).collect(Collectors.toSet());
        for (WatchedUnit unit : units) {
            long processorNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(unit.thread.threadId());
            boolean isStalled =
                    processorNanos == unit.processorNanos && unit.thread.getState() == Thread.State.RUNNABLE;
            unit.processorNanos = processorNanos;
            unit.stalledSampleCount = isStalled ? unit.stalledSampleCount + 1 : 0;
            String hungInput = unit.request.getSplitsList().stream()
                    .map(InputSplit::getPath)
                    .filter(hungPaths::contains)
                    .findFirst()
                    .orElse(null);
            unit.hungOperation = hungInput != null
                    ? "reading " + hungInput
                    : unit.stalledSampleCount >= SAMPLES_PER_TIMEOUT
                            ? "a file operation of release " + unit.release
                            : null;
        }
    }
}
