package org.skyshard.worker.schedule;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the task that is so expensive that it holds its convoy back. Costs are compared within short windows, since code that
 * is not compiled yet looks expensive for a few seconds.
 */
final class OutlierDetector {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** An outlier costs this multiple of the median task, and these shares of all tasks and of the scan threads' time. */
    private static final double COST_RATIO = 12;

    private static final double COST_SHARE = 0.4;
    private static final double CACHED_THREAD_SHARE = 0.15;
    /** Below this share the disk, not the outlier, limits an uncached convoy. */
    private static final double UNCACHED_THREAD_SHARE = 0.5;

    /** A second convoy repeats the reads, so it takes more successive windows if they go to the disk. */
    private static final int CACHED_WINDOW_COUNT = 2;

    private static final int UNCACHED_WINDOW_COUNT = 10;

    private final int threadCount;
    private long windowStartNanos;
    private @Nullable TaskCost suspect;
    private int suspectWindowCount;

    OutlierDetector(int threadCount, long nanos) {
        this.threadCount = threadCount;
        this.windowStartNanos = nanos;
    }

    /** Ends the window if it is due, and returns the index of the task to split off, or -1. */
    @SuppressWarnings("ReferenceEquality")
    int findOutlier(List<TaskCost> tasks, boolean cached, long nanos) {
        if (nanos - windowStartNanos < WINDOW_NANOS) {
            return -1;
        }
        TaskCost candidate = findCandidate(
                tasks,
                (cached ? CACHED_THREAD_SHARE : UNCACHED_THREAD_SHARE) * threadCount * (nanos - windowStartNanos));
        windowStartNanos = nanos;
        tasks.forEach(TaskCost::reset);
        suspectWindowCount = candidate == suspect ? suspectWindowCount + 1 : 1;
        suspect = candidate;
        return candidate != null && suspectWindowCount >= (cached ? CACHED_WINDOW_COUNT : UNCACHED_WINDOW_COUNT)
                ? tasks.indexOf(candidate)
                : -1;
    }

    private @Nullable TaskCost findCandidate(List<TaskCost> tasks, double minimumNanos) {
        List<TaskCost> measured = tasks.stream()
                .filter(TaskCost::isMeasured)
                .sorted(Comparator.comparingDouble(TaskCost::getNanosPerRow))
                .toList();
        if (measured.size() < 2) {
            return null;
        }
        TaskCost costliest = measured.getLast();
        double cost = costliest.getNanosPerRow();
        boolean outlier = costliest.getExecutionNanos() > minimumNanos
                && cost > COST_RATIO * measured.get((measured.size() - 1) / 2).getNanosPerRow()
                && cost
                        > COST_SHARE
                                * measured.stream()
                                        .mapToDouble(TaskCost::getNanosPerRow)
                                        .sum();
        return outlier ? costliest : null;
    }
}
