package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.storage.proto.ManifestEntry;
import org.skyshard.storage.release.ReleaseManifest;

class ManifestCacheTest {
    @Test
    void keepsOnlyTheNewestTheCurrentAndTheUsedVersions() {
        ManifestCache cache = new ManifestCache(1 << 20);
        CatalogRecord.Builder catalog = CatalogRecord.newBuilder().setCurrentName("v20");
        for (int version = 0; version < 30; version++) {
            catalog.addReleases(addVersion(cache, version));
        }
        cache.evictManifests(new CatalogSnapshot(catalog.build(), 0));
        ReleaseManifest used = createManifest(7);
        cache.addManifest(used);
        cache.recordUse(used);

        await().untilAsserted(() -> {
            ManagementFactory.getMemoryMXBean().gc();
            assertThat(catalog.getReleasesList())
                    .filteredOn(release -> cache.findManifest(release.getManifestHash()) != null)
                    .extracting(ReleaseRecord::getName)
                    .containsExactly("v7", "v20", "v29");
        });
    }

    private static ReleaseManifest createManifest(int version) {
        return ReleaseManifest.parse(ManifestEntry.newBuilder()
                .setFormatVersion(1)
                .setName("v" + version)
                .setDirectory("releases/" + version)
                .build()
                .toByteArray());
    }

    private static ReleaseRecord addVersion(ManifestCache cache, int version) {
        ReleaseManifest manifest = createManifest(version);
        cache.addManifest(manifest);
        return ReleaseRecord.newBuilder()
                .setName(manifest.getName())
                .setDirectory(manifest.getDirectory())
                .setManifestHash(manifest.getHash())
                .setManifest(FileReferenceMessage.getDefaultInstance())
                .setLineage("releases/0")
                .setStagedAtMillis(version)
                .build();
    }
}
