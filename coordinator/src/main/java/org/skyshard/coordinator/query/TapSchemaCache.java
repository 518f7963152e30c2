package org.skyshard.coordinator.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.List;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.tapschema.PublishedSchema;
import org.skyshard.coordinator.tapschema.TapSchemaTables;

/** Builds the tables of TAP_SCHEMA, and caches the part that the readers of the same releases share. Thread-safe. */
final class TapSchemaCache {
    private record Entry(List<PublishedSchema> schemas, List<AttachedTable> tables) {}

    private final ReleaseCatalog catalog;
    private final Cache<List<ReleaseStatus>, Entry> entries =
            Caffeine.newBuilder().maximumSize(4).build();

    TapSchemaCache(ReleaseCatalog catalog) {
        this.catalog = catalog;
    }

    List<AttachedTable> getTables(List<ReleaseStatus> readableReleases, List<TableSchema> personalTables) {
        List<ReleaseStatus> releases = readableReleases.stream()
                .filter(release -> release.state() == ReleaseState.PUBLISHED)
                .toList();
        Entry cached = entries.getIfPresent(releases);
        if (cached == null) {
            cached = createEntry(releases);
            entries.put(releases, cached);
        }
        return personalTables.isEmpty()
                ? cached.tables()
                : TapSchemaTables.create(PublishedSchema.addPersonalTables(cached.schemas(), personalTables));
    }

    private Entry createEntry(List<ReleaseStatus> releases) {
        List<ReleaseSchema> published = new ArrayList<>();
        String currentName = null;
        for (ReleaseStatus status : releases) {
            try (PinnedRelease release = catalog.pinReleaseByHash(status.manifestHash())) {
                published.add(release.getManifest().getSchema());
                currentName = status.current() ? status.name() : currentName;
            }
        }
        List<PublishedSchema> schemas = PublishedSchema.describeReleases(published, currentName);
        return new Entry(schemas, TapSchemaTables.create(schemas));
    }
}
