package org.skyshard.worker.convoy;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a convoy's expensive tasks from holding its cheap ones back. See journal/convoy-policy.md. */
final class Outliers {
    /** A task is an outlier if it costs this multiple of the median task, and this share of all tasks together. */
    private static final double OUTLIER_COST_RATIO = 12;

    private static final double OUTLIER_COST_SHARE = 0.4;
    private static final long OUTLIER_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

    private Outliers() {}

    /** Returns the task that is so expensive that it needs a convoy of its own, if there is one. */
    static @Nullable ScanTask findOutlier(List<ScanTask> riders) {
        List<ScanTask> tasks = riders.stream()
                .filter(task -> task.visitedRowCount > 0)
                .sorted(Comparator.comparingDouble(ScanTask::getNanosPerRow))
                .toList();
        if (tasks.size() < 2) {
            return null;
        }
        ScanTask costliest = tasks.getLast();
        double cost = costliest.getNanosPerRow();
        boolean outlier = costliest.executionNanos > OUTLIER_SAMPLE_NANOS
                && cost > OUTLIER_COST_RATIO * tasks.get((tasks.size() - 1) / 2).getNanosPerRow()
                && cost
                        > OUTLIER_COST_SHARE
                                * tasks.stream()
                                        .mapToDouble(ScanTask::getNanosPerRow)
                                        .sum();
        return outlier ? costliest : null;
    }
}
