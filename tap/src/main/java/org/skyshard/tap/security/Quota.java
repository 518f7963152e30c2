package org.skyshard.tap.security;

import org.jspecify.annotations.Nullable;

/**
 * One user's limits. An absent value is no limit.
 *
 * @param maxSyncQueries synchronous queries in progress on one coordinator
 * @param maxActiveJobs jobs that are PENDING, QUEUED or EXECUTING
 * @param maxStoredJobs jobs in any phase
 * @param maxStoredRows the rows of all stored results, at which new jobs are refused
 * @param maxStoredBytes the bytes of all results, at which new jobs are refused and running ones fail
 * @param maxTableBytes the bytes of all personal tables; if absent, the setting {@code mydb.bytes_per_user}
 */
public record Quota(
        @Nullable Integer maxSyncQueries,
        @Nullable Integer maxActiveJobs,
        @Nullable Integer maxStoredJobs,
        @Nullable Long maxStoredRows,
        @Nullable Long maxStoredBytes,
        @Nullable Long maxTableBytes) {
    public static final Quota UNLIMITED = new Quota(null, null, null, null, null, null);

    public Quota withDefaults(Quota defaults) {
        return new Quota(
                maxSyncQueries != null ? maxSyncQueries : defaults.maxSyncQueries,
                maxActiveJobs != null ? maxActiveJobs : defaults.maxActiveJobs,
                maxStoredJobs != null ? maxStoredJobs : defaults.maxStoredJobs,
                maxStoredRows != null ? maxStoredRows : defaults.maxStoredRows,
                maxStoredBytes != null ? maxStoredBytes : defaults.maxStoredBytes,
                maxTableBytes != null ? maxTableBytes : defaults.maxTableBytes);
    }

    /** Returns the larger of each two limits, or the one that is present. */
    Quota takeLargerLimits(Quota other) {
        return new Quota(
                takeLarger(maxSyncQueries, other.maxSyncQueries),
                takeLarger(maxActiveJobs, other.maxActiveJobs),
                takeLarger(maxStoredJobs, other.maxStoredJobs),
                takeLarger(maxStoredRows, other.maxStoredRows),
                takeLarger(maxStoredBytes, other.maxStoredBytes),
                takeLarger(maxTableBytes, other.maxTableBytes));
    }

    private static <T extends Comparable<T>> @Nullable T takeLarger(@Nullable T first, @Nullable T second) {
        return first == null || (second != null && second.compareTo(first) > 0) ? second : first;
    }
}
