package org.skyshard.tap;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link TapServer} listens and keeps its files.
 *
 * @param port 0 for any free port
 * @param directory holds the query log and temporary files
 * @param configurationFile the YAML form of {@link TapConfiguration}; without it, the host must be a loopback address
 */
public record TapOptions(
        String host, int port, Path directory, @Nullable Path configurationFile) {}
