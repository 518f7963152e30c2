package org.skyshard.cluster.release;

import java.time.Instant;

/** One entry of the release catalog. {@code totalBytes} is the size before replication, and {@code external} marks an external catalog. */
public record ReleaseStatus(
        String name,
        String manifestHash,
        ReleaseState state,
        boolean current,
        int replicationFactor,
        int unitCount,
        long totalBytes,
        Instant stagedAt,
        boolean external) {}
