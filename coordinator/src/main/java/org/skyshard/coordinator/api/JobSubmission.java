package org.skyshard.coordinator.api;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.AttachedTable;

/**
 * A request to create a job.
 *
 * @param destructionTime null for the end of the retention period
 * @param executionDuration zero for no limit
 * @param idempotencyKey empty, or the value that identifies the repeats of this request among those of {@code user}
 */
public record JobSubmission(
        String user,
        UserRole role,
        Set<String> groups,
        Map<String, String> parameters,
        List<AttachedTable> uploads,
        Mode mode,
        @Nullable Instant destructionTime,
        Duration executionDuration,
        String idempotencyKey) {
    /** The names are part of the stored request digests. */
    public enum Mode {
        PENDING,
        STARTED,
        /** Started for a synchronous CREATE TABLE or DROP TABLE. */
        SYNCHRONOUS
    }

    public String getSql() {
        return parameters.getOrDefault("QUERY", "");
    }
}
