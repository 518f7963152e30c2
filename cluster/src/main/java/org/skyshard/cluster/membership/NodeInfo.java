package org.skyshard.cluster.membership;

import com.google.common.net.HostAndPort;
import org.skyshard.cluster.NodeRole;

/**
 * One process of a coordinator or worker.
 *
 * @param incarnation random for each start of the process, and unchanged by a metadata session expiry
 * @param url a coordinator's base URL; empty for a worker
 */
public record NodeInfo(
        String id,
        NodeRole role,
        long incarnation,
        String host,
        int rpcPort,
        String failureDomain,
        int coreCount,
        long memoryBytes,
        String url) {
    /** Returns the gRPC address as {@code host:port}. */
    public String getAddress() {
        return HostAndPort.fromParts(host, rpcPort).toString();
    }
}
