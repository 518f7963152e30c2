package org.skyshard.tap.backend;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.coordinator.tapschema.PublishedSchema;

/** The releases that queries can name, and the name of the current one. */
public record PublishedReleases(
        List<ReleaseSchema> releases, @Nullable String currentName) {
    public Optional<ReleaseSchema> findRelease(@Nullable String name) {
        return releases.stream().filter(release -> release.name().equals(name)).findFirst();
    }

    public List<PublishedSchema> describeSchemas() {
        return PublishedSchema.describeReleases(releases, currentName);
    }

    public List<String> listNames() {
        return releases.stream().map(ReleaseSchema::name).toList();
    }
}
