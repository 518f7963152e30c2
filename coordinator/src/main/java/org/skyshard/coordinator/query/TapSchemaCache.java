package org.skyshard.coordinator.query;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.tapschema.PublishedSchema;
import org.skyshard.coordinator.tapschema.TapSchemaTables;

/** Builds the tables of TAP_SCHEMA, and caches the part that all users share. Thread-safe. */
final class TapSchemaCache {
    private record Entry(List<ReleaseStatus> releases, List<PublishedSchema> schemas, List<AttachedTable> tables) {}

    private final ReleaseCatalog catalog;
    private volatile @Nullable Entry entry;

    TapSchemaCache(ReleaseCatalog catalog) {
        this.catalog = catalog;
    }

    List<AttachedTable> getTables(List<TableSchema> personalTables) {
        List<ReleaseStatus> releases = catalog.listReleases().stream()
                .filter(release -> release.state() == ReleaseState.PUBLISHED)
                .toList();
        Entry cached = entry;
        if (cached == null || !cached.releases().equals(releases)) {
            cached = createEntry(releases);
            entry = cached;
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
        return new Entry(releases, schemas, TapSchemaTables.create(schemas));
    }
}
