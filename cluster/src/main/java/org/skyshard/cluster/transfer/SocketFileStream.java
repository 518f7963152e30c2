package org.skyshard.cluster.transfer;

import io.grpc.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.rpc.BlockStream;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The bytes of a ReadFile request, from a {@link BlockStream}. If there is no socket or it breaks, the rest comes from a gRPC call. Not thread-safe. */
final class SocketFileStream extends BulkInputStream {
    private final RpcChannels channels;
    private final NodeInfo node;
    private final ReadFileRequest request;
    private final Runnable availabilityCheck;
    private final Function<ReadFileRequest, BulkInputStream> callOpener;

    /** Cancelled with the RPC, if any, for which the file is read. */
    private final Context context = Context.current();

    private Duration stallTimeout;
    private @Nullable BlockStream blocks;
    private @Nullable BulkInputStream call;
    private long receivedBytes;

    SocketFileStream(
            RpcChannels channels,
            NodeInfo node,
            ReadFileRequest request,
            Runnable availabilityCheck,
            Duration firstBlockTimeout,
            Function<ReadFileRequest, BulkInputStream> callOpener) {
        this.channels = channels;
        this.node = node;
        this.request = request;
        this.availabilityCheck = availabilityCheck;
        this.callOpener = callOpener;
        stallTimeout = firstBlockTimeout;
    }

    @Override
    int readBytes(byte[] buffer, int offset, int length) {
        if (call == null) {
            int count = tryReadSocket(buffer, offset, length);
            if (count != 0) {
                receivedBytes += Math.max(0, count);
                stallTimeout = GrpcRemoteFiles.STALL_TIMEOUT;
                return count;
            }
            checkCancellation();
            call = callOpener.apply(request.toBuilder()
                    .setOffset(request.getOffset() + receivedBytes)
                    .setLength(request.getLength() < 0 ? -1 : request.getLength() - receivedBytes)
                    .build());
        }
        return call.readBytes(buffer, offset, length);
    }

    /** Returns 0 without a working socket. */
    private int tryReadSocket(byte[] buffer, int offset, int length) {
        checkCancellation();
        long startNanos = System.nanoTime();
        Runnable pollAction = () -> {
            checkCancellation();
            availabilityCheck.run();
            if (System.nanoTime() - startNanos >= stallTimeout.toNanos()) {
                throw RemoteFileStream.createStallFailure(node, stallTimeout);
            }
        };
        if (blocks == null) {
            blocks = channels.tryOpenBlocks(node, request, pollAction);
        }
        try {
            return blocks == null ? 0 : blocks.readBytes(buffer, offset, length, pollAction);
        } catch (IOException _) {
            close();
            return 0;
        }
    }

    private void checkCancellation() {
        if (Thread.currentThread().isInterrupted() || context.isCancelled()) {
            throw new SkyshardException(
                    ErrorCode.CANCELLED, "the read of file " + request.getName() + " was cancelled");
        }
    }

    @Override
    public void close() {
        if (blocks != null) {
            blocks.close();
        }
        if (call != null) {
            call.close();
        }
    }
}
