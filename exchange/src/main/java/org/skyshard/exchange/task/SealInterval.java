package org.skyshard.exchange.task;

import java.util.concurrent.TimeUnit;
import org.skyshard.exchange.protocol.TaskRequest;

/**
 * How long a scan folds chunks into one partial. Sealing bounds the work that a failure repeats. The owner holds and
 * checkpoints every partial, so the interval grows with the task's age and, beyond 200 tasks, with the number of tasks.
 */
public final class SealInterval {
    private static final long MINIMUM_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MINIMUM_AGE_PER_INTERVAL = 4;
    private static final int MAXIMUM_AGE_PER_INTERVAL = 20;
    private static final int UNSCALED_TASK_COUNT = 200;

    private SealInterval() {}

    public static long computeNanos(TaskRequest request, long taskAgeNanos) {
        int agePerInterval = Math.clamp(
                MAXIMUM_AGE_PER_INTERVAL * UNSCALED_TASK_COUNT / Math.max(1, request.getStageTaskCount()),
                MINIMUM_AGE_PER_INTERVAL,
                MAXIMUM_AGE_PER_INTERVAL);
        return Math.max(MINIMUM_NANOS, taskAgeNanos / agePerInterval);
    }
}
