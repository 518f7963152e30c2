package org.skyshard.cluster.rpc;

import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import io.grpc.Channel;
import org.jspecify.annotations.Nullable;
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

    /**
     * Sends a short {@code request} to the node's {@link BlockService}, or returns null if no socket is available. While it connects, it runs
     * {@code pollAction} as {@link BlockStream#readBytes} does.
     */
    default @Nullable BlockStream tryOpenBlocks(NodeInfo node, MessageLite request, Runnable pollAction) {
        return null;
    }
}
