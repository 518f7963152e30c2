package org.skyshard.exchange.partial;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.NodeRole;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.Lane;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.Frames;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.ReadPartialRequest;
import org.skyshard.exchange.protocol.TaskServiceGrpc;

/** Fetches one partition of a partial result from wherever it is: inline, on this node or on another. */
public final class PartialFetcher {
    private static final int READ_TIMEOUT_SECONDS = 15;

    /** Yields whole frames. */
    interface FrameStream extends AutoCloseable {
        @Nullable
        ByteString readFrames();

        @Override
        default void close() {}
    }

    private final NodeRuntime runtime;
    private final QueryScopes scopes;

    public PartialFetcher(NodeRuntime runtime, QueryScopes scopes) {
        this.runtime = runtime;
        this.scopes = scopes;
    }

    /** Starts the transfer without waiting for it. */
    FrameStream openStream(String queryId, Partial partial, int partition) {
        if (partial.getHolderId().isEmpty()) {
            return toStream(List.of(partial.getInlinePartitionsOrDefault(partition, ByteString.EMPTY))
                    .iterator());
        }
        if (partial.getHolderId().equals(runtime.getLocalNode().id())) {
            return toStream(scopes.getFile(queryId, partial.getName()).readPartition(partition));
        }
        // A channel depends only on the node's identity and address.
        HostAndPort address = HostAndPort.fromString(partial.getHolderAddress());
        NodeInfo holder = new NodeInfo(
                partial.getHolderId(),
                NodeRole.WORKER,
                partial.getHolderIncarnation(),
                address.getHost(),
                address.getPort(),
                "",
                0,
                0,
                "");
        return new RemoteStream(
                TaskServiceGrpc.newBlockingV2Stub(runtime.getChannels().getChannel(holder, Lane.BULK))
                        .readPartial(ReadPartialRequest.newBuilder()
                                .setQueryId(queryId)
                                .setName(partial.getName())
                                .setPartition(partition)
                                .build()));
    }

    private static FrameStream toStream(Iterator<ByteString> frames) {
        return () -> frames.hasNext() ? frames.next() : null;
    }

    private record RemoteStream(BlockingClientCall<?, Frames> call) implements FrameStream {
        @Override
        public @Nullable ByteString readFrames() {
            try {
                Frames frames = call.read(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS);
                return frames == null ? null : frames.getData();
            } catch (TimeoutException e) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, "no data arrived for " + READ_TIMEOUT_SECONDS + " s", e);
            } catch (StatusException | InterruptedException e) {
                throw RpcErrors.toSkyshardException(e);
            }
        }

        @Override
        public void close() {
            call.cancel("the reader was closed", null);
        }
    }
}
