package org.skyshard.cluster.release;

import java.time.Instant;
import java.util.List;
import java.util.Set;

/**
 * One entry of the release catalog.
 *
 * @param totalBytes the size before replication
 * @param external true for an external catalog
 * @param base the name of the release from which this one was derived, or empty
 * @param lineage equal for all releases that are connected by their bases
 * @param ownBytes the part of {@code totalBytes} that the load of this release wrote
 * @param parentHash the manifest hash of the release to which its value-added tables belong, or empty
 * @param readers the groups that may read it, beside operators; empty for everyone
 * @param archive the URL of its verified archive, or empty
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
        String parentHash,
        List<String> readers,
        String archive) {
    /** Returns those of {@code releases} that a member of {@code groups} may read. A value-added catalog also needs its parent's permission. */
    public static List<ReleaseStatus> selectReadable(List<ReleaseStatus> releases, Set<String> groups) {
        List<String> deniedHashes = releases.stream()
                .filter(release ->
                        !release.readers.isEmpty() && release.readers.stream().noneMatch(groups::contains))
                .map(ReleaseStatus::manifestHash)
                .toList();
        return releases.stream()
                .filter(release ->
                        !deniedHashes.contains(release.manifestHash) && !deniedHashes.contains(release.parentHash))
                .toList();
    }
}
