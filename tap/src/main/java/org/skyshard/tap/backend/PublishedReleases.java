package org.skyshard.tap.backend;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.tapschema.PublishedSchema;

/** The releases and external catalogs that queries can name, and the name of the current one. */
public record PublishedReleases(
        List<ReleaseSchema> releases, @Nullable String currentName) {
    public Optional<ReleaseSchema> findRelease(@Nullable String name) {
        return releases.stream().filter(release -> release.name().equals(name)).findFirst();
    }

    public List<PublishedSchema> describeSchemas(List<TableSchema> personalTables) {
        return PublishedSchema.addPersonalTables(
                PublishedSchema.describeReleases(releases, currentName), personalTables);
    }

    /** Omits the external catalogs. */
    public List<String> listNames() {
        return releases.stream()
                .filter(release -> !release.external())
                .map(ReleaseSchema::name)
                .toList();
    }
}
