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
 * @param abbreviated whether {@code parameters} may have only the start of QUERY. It is then empty if an earlier version stored the job
 *     and its request is unreachable. See {@link JobService#readParameters}.
 * @param executionDuration the limit on execution time; zero for none
 * @param release empty until the query is planned, and if it reads no release
 * @param rowCount defined once COMPLETED
 * @param byteCount the stored size of one replica of the result; 0 if unknown
 * @param expandedByteCount at least {@code byteCount}; a repeated string or array counts for each of its rows
 * @param error present in phase ERROR
 */
public record JobStatus(
        String id,
        String user,
        JobPhase phase,
        Map<String, String> parameters,
        boolean abbreviated,
        Instant creationTime,
        @Nullable Instant startTime,
        @Nullable Instant endTime,
        Instant destructionTime,
        Duration executionDuration,
        String release,
        long rowCount,
        long byteCount,
        long expandedByteCount,
        @Nullable SkyshardException error) {
    public JobStatus withParameters(Map<String, String> allParameters) {
        return new JobStatus(
                id,
                user,
                phase,
                allParameters,
                false,
                creationTime,
                startTime,
                endTime,
                destructionTime,
                executionDuration,
                release,
                rowCount,
                byteCount,
                expandedByteCount,
                error);
    }
}
