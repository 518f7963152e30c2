package org.skyshard.coordinator.release;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Ends the wait for a coordinator's access to a load's input files if it hangs in the operating system. Listing many files has no
 * deadline, so an access counts as hung once its threads have used no processor time for {@code timeout}.
 */
record InputWatchdog(Duration timeout) {
    /** Samples are counted, so that a pause of the whole process is no hang. */
    private static final int SAMPLES_PER_TIMEOUT = 20;

    static InputWatchdog fromSettings(Settings settings) {
        return new InputWatchdog(
                settings.getValue(NodeSettings.DISK_TIMEOUT).multipliedBy(ReleaseServices.HUNG_FILE_TIMEOUT_FACTOR));
    }

    /**
     * Runs {@code access} and its parallel streams in a pool of their own. After a hang it throws UNAVAILABLE and abandons the pool, so
     * {@code access} must have no side effects.
     */
    <T> T runAccess(String description, Callable<T> access) {
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        ForkJoinPool pool = new ForkJoinPool(
                Runtime.getRuntime().availableProcessors(),
                owner -> {
                    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(owner);
                    threads.add(thread);
                    return thread;
                },
                null,
                false);
        try {
            FutureTask<T> task = new FutureTask<>(access);
            pool.execute(task);
            long previousNanos = 0;
            for (int stalledSampleCount = 0; stalledSampleCount < SAMPLES_PER_TIMEOUT; ) {
                try {
                    return task.get(timeout.toNanos() / SAMPLES_PER_TIMEOUT, TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    long processorNanos = sumProcessorNanos(threads);
                    stalledSampleCount = processorNanos != previousNanos ? 0 : stalledSampleCount + 1;
                    previousNanos = processorNanos;
                }
            }
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    description + " has hung on the coordinator for over " + timeout.toSeconds()
                            + " s; repair its file system, or use another coordinator");
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        } catch (ExecutionException failure) {
            throw SkyshardException.classify(failure);
        } finally {
            pool.shutdownNow();
        }
    }

    /** An idle thread of the pool wakes periodically, which is no progress. */
    private static long sumProcessorNanos(Set<Thread> threads) {
        return threads.stream()
                .filter(thread -> thread.getState() == Thread.State.RUNNABLE)
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }
}
