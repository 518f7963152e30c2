package org.skyshard.coordinator.api;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Identifies all that a query has pinned, so that a job's next owner reads the same data, even if that has been superseded
 * or dropped since.
 *
 * @param manifestHash empty if the query has pinned no release
 * @param catalogHashes the manifest hash of each external catalog, by name
 * @param resultJobIds the job of each personal table or job result, by qualified name
 */
public record PinnedVersions(
        String releaseName, String manifestHash, Map<String, String> catalogHashes, Map<String, String> resultJobIds) {
    public static final PinnedVersions NONE = new PinnedVersions("", "", Map.of(), Map.of());

    public boolean isEmpty() {
        return manifestHash.isEmpty() && catalogHashes.isEmpty() && resultJobIds.isEmpty();
    }

    /** Ignores {@code releaseName}, which pins nothing. */
    public boolean hasSameData(PinnedVersions other) {
        return manifestHash.equals(other.manifestHash)
                && catalogHashes.equals(other.catalogHashes)
                && resultJobIds.equals(other.resultJobIds);
    }

    public Set<String> listManifestHashes() {
        Set<String> hashes = new TreeSet<>(catalogHashes.values());
        if (!manifestHash.isEmpty()) {
            hashes.add(manifestHash);
        }
        return hashes;
    }
}
