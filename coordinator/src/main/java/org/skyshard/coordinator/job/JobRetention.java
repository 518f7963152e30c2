package org.skyshard.coordinator.job;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.skyshard.coordinator.node.ClusterClock;

/** Limits the times of a job to the setting {@code job.retention}. */
record JobRetention(ClusterClock clock, Duration period) {
    /** Returns the destruction time in milliseconds, which is the latest allowed one if {@code time} is null. */
    long limitDestructionTime(@Nullable Instant time) {
        long latestMillis = clock.getLatestMillis() + period.toMillis();
        return time == null || time.isAfter(Instant.ofEpochMilli(latestMillis))
                ? latestMillis
                : Math.max(1, time.getEpochSecond()) * 1000;
    }

    /** Returns the execution duration in milliseconds. */
    long limitExecutionDuration(Duration duration) {
        return Comparators.min(duration, period).toMillis();
    }
}
