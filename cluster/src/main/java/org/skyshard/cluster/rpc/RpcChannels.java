package org.skyshard.cluster.rpc;

import com.google.common.net.HostAndPort;
import io.grpc.Channel;
import org.skyshard.cluster.membership.NodeInfo;

/** The pool of gRPC channels to other nodes. Thread-safe. */
public interface RpcChannels {
    int MAX_MESSAGE_BYTES = 256 << 20;

    /** The unsent bytes of a long stream. With gRPC's default of 32 KiB, the sender and the transport take turns. */
    int BULK_QUEUE_BYTES = 3 << 19;

    /**
     * Returns a channel without blocking. Call this for each request instead of keeping the result. The channel
     * connects on first use and disconnects when idle. Calls fail at once when the node refuses connections, but have no
     * default deadline: set one.
     */
    Channel getChannel(NodeInfo node, PriorityClass priorityClass);

    /** Returns a bulk channel to the server at {@code address}, which must identify itself as {@code nodeId}. */
    Channel getChannel(String nodeId, HostAndPort address);
}
