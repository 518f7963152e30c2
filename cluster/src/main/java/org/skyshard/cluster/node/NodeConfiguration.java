package org.skyshard.cluster.node;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The options of one coordinator or worker process.
 *
 * @param id unique in the cluster and stable across restarts
 * @param rpcPort the gRPC port, or 0 for any free port
 * @param httpPort the coordinator's HTTP port; unused on workers
 * @param metadataAddresses comma-separated {@code host:port} client addresses of the metadata members
 * @param memoryBytes the maximum heap size; direct buffers are limited to the same amount
 * @param credentialsDirectory the directory with the node's TLS credentials, or null on a loopback-only cluster
 */
public record NodeConfiguration(
        String id,
        NodeRole role,
        Path dataDirectory,
        String bindHost,
        String advertisedHost,
        int rpcPort,
        int httpPort,
        String metadataAddresses,
        String failureDomain,
        int coreCount,
        long memoryBytes,
        @Nullable Path credentialsDirectory,
        Settings settings) {
    private static final Pattern VALID_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

    public NodeConfiguration {
        if (!VALID_ID.matcher(id).matches()) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "node ID '" + id + "' must match " + VALID_ID);
        }
        if (coreCount < 1) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "core count must be positive, but is " + coreCount);
        }
    }

    /** Returns whether the node is bound to loopback, and so probably shares its machine with the rest of the cluster. */
    public boolean isLocal() {
        return new InetSocketAddress(bindHost, 0).getAddress().isLoopbackAddress();
    }

    /** Returns the configuration of a loopback node with 2 cores and 256 MiB that is its own failure domain. */
    public static NodeConfiguration createLocal(
            String id, NodeRole role, Path dataDirectory, String metadataAddresses, Settings settings) {
        return new NodeConfiguration(
                id,
                role,
                dataDirectory,
                "127.0.0.1",
                "127.0.0.1",
                0,
                0,
                metadataAddresses,
                id,
                2,
                256L << 20,
                null,
                settings);
    }
}
