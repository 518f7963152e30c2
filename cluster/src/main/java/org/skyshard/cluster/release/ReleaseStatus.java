package org.skyshard.cluster.release;

import java.time.Instant;

/**
 * One entry of the release catalog.
 *
 * @param totalBytes the size before replication
 * @param external true for an external catalog
 * @param base the name of the release from which this one was derived, or empty
 * @param lineage equal for all releases that are connected by their bases
 * @param ownBytes the part of {@code totalBytes} that the load of this release wrote
 * @param parentHash the manifest hash of the release to which its value-added tables belong, or empty
 */
public record ReleaseStatus(
        String name,
        String manifestHash,
        ReleaseState state,
        boolean current,
        int replicationFactor,
        int unitCount,
        long totalBytes,
        Instant stagedAt,
        boolean external,
        String base,
        String baseHash,
        String lineage,
        long ownBytes,
        String parentHash) {}
