package org.skyshard.coordinator.api;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;

/**
 * How a job ended.
 *
 * @param duration from the job's creation to its end
 * @param error null if the job completed; CANCELLED if it was aborted
 */
public record JobOutcome(
        String id,
        String user,
        String release,
        long rowCount,
        Duration duration,
        QueryCost cost,
        @Nullable SkyshardException error) {}
