package org.skyshard.coordinator.api;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Identifies all that a query has pinned, so that a job's next owner reads the same data, even if that has been superseded
 * or dropped since.
 *
 * @param manifestHash empty if the query has pinned no release
 * @param catalogHashes the manifest hash of each external catalog by its name, and of each partitioned personal table by its qualified name
 * @param resultJobIds the jobs of each other personal table or job result, by {@link #getSegmentKey}
 */
public record PinnedVersions(
        String releaseName, String manifestHash, Map<String, String> catalogHashes, Map<String, String> resultJobIds) {
    public static final PinnedVersions NONE = new PinnedVersions("", "", Map.of(), Map.of());

    /** Returns the key of one of the results whose concatenation is a table. */
    public static String getSegmentKey(String qualifiedName, int index) {
        return index == 0 ? qualifiedName : qualifiedName + "#" + index;
    }

    /** Returns the jobs of a table in the order of their rows, or none if it is not pinned. */
    public List<String> listResultJobIds(String qualifiedName) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> resultJobIds.getOrDefault(getSegmentKey(qualifiedName, index), ""))
                .takeWhile(jobId -> !jobId.isEmpty())
                .toList();
    }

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
