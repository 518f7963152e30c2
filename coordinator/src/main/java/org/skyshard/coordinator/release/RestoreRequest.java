package org.skyshard.coordinator.release;

import org.jspecify.annotations.Nullable;

/** A request to restore one release, which its name and {@code originHash} identify in the archive at {@code url}. A null {@code replication} selects that of its load. */
public record RestoreRequest(
        @Nullable String url,
        @Nullable String release,
        @Nullable String originHash,
        @Nullable Integer replication) {}
