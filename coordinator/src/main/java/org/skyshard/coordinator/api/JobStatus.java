package org.skyshard.coordinator.api;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;

/**
 * The state of an asynchronous query.
 *
 * @param parameters the UWS parameters, with upper-case names
 * @param executionDuration the limit on execution time; zero for none
 * @param release empty until the query is planned
 * @param rowCount defined once COMPLETED
 * @param byteCount the stored size of one replica of the result; 0 if unknown
 * @param error present in phase ERROR
 */
public record JobStatus(
        String id,
        String user,
        JobPhase phase,
        Map<String, String> parameters,
        Instant creationTime,
        @Nullable Instant startTime,
        @Nullable Instant endTime,
        Instant destructionTime,
        Duration executionDuration,
        String release,
        long rowCount,
        long byteCount,
        @Nullable SkyshardException error) {}
