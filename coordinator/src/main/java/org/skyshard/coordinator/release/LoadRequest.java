package org.skyshard.coordinator.release;

import org.jspecify.annotations.Nullable;

/** A request to load files. {@code manifest} is an absolute path that the coordinator can read. */
public record LoadRequest(
        @Nullable String manifest, @Nullable LoadOptions options) {}
