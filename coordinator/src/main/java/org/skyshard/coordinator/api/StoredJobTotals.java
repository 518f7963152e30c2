package org.skyshard.coordinator.api;

/** The sums over a user's jobs that quotas limit. A job is unfinished while it is pending, queued or executing. */
public record StoredJobTotals(long jobCount, long unfinishedJobCount, long rowCount, long byteCount) {}
