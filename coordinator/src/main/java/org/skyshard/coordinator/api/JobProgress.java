package org.skyshard.coordinator.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a job, from the coordinator that owns it.
 *
 * @param queuePosition from 1 while QUEUED, otherwise 0
 * @param waitReason why the job makes no progress, such as a full disk; usually empty
 * @param completedChunks the IDs of the accepted chunks of the earliest running scan stage
 * @param counters for example {@code rerun_chunks}, {@code rejected_partials} and {@code resumed_chunks}
 */
public record JobProgress(
        int queuePosition,
        long completedUnitCount,
        long plannedUnitCount,
        @Nullable Instant estimatedCompletion,
        String waitReason,
        List<Integer> completedChunks,
        Map<String, Long> counters) {}
