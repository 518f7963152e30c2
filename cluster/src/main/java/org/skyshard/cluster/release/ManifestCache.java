package org.skyshard.cluster.release;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.storage.release.ReleaseManifest;

/**
 * The parsed manifests of one node. Those of the current release and of each lineage's newest stay in memory. Any other stays while a query holds it, and
 * for a while after its use within a share of the heap, so that retained versions cost no heap until they are queried. Thread-safe.
 */
final class ManifestCache {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    private final Map<String, ReleaseManifest> residentManifests = new ConcurrentHashMap<>();
    private final Map<String, ReleaseManifest> referencedManifests =
            new MapMaker().weakValues().makeMap();
    private final Cache<String, ReleaseManifest> recentManifests;
    /** Guarded by {@code this}. */
    private Set<String> supersededHashes = Set.of();

    /** {@code capacityBytes} limits the serialized size of the recently used manifests. */
    ManifestCache(long capacityBytes) {
        recentManifests = Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .weigher((String _, ReleaseManifest manifest) ->
                        manifest.getEntry().getSerializedSize())
                .expireAfterAccess(IDLE_TIMEOUT)
                .executor(Runnable::run)
                .build();
    }

    /** Does not count as a use. */
    @Nullable
    ReleaseManifest findManifest(String hash) {
        ReleaseManifest manifest = residentManifests.get(hash);
        return manifest != null ? manifest : referencedManifests.get(hash);
    }

    void recordUse(ReleaseManifest manifest) {
        if (!residentManifests.containsKey(manifest.getHash())) {
            var _ = recentManifests.get(manifest.getHash(), _ -> manifest);
        }
    }

    synchronized void addManifest(ReleaseManifest manifest) {
        referencedManifests.put(manifest.getHash(), manifest);
        if (!supersededHashes.contains(manifest.getHash())) {
            residentManifests.put(manifest.getHash(), manifest);
        }
    }

    /** A manifest that is being staged has only its directory in {@code snapshot}. */
    synchronized void evictManifests(CatalogSnapshot snapshot) {
        Set<String> directories = snapshot.catalog().getReleasesList().stream()
                .map(ReleaseRecord::getDirectory)
                .collect(Collectors.toSet());
        Stream.of(residentManifests, referencedManifests, recentManifests.asMap())
                .forEach(manifests ->
                        manifests.values().removeIf(manifest -> !directories.contains(manifest.getDirectory())));
        supersededHashes = snapshot.listSupersededHashes();
        residentManifests.keySet().removeAll(supersededHashes);
        residentManifests.putAll(Maps.filterKeys(referencedManifests, hash -> !supersededHashes.contains(hash)));
        recentManifests.cleanUp();
    }
}
