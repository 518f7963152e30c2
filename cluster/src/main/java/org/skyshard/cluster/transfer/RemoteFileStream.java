package org.skyshard.cluster.transfer;

import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.rpc.NodeCalls;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The bytes of one ReadFile call. Failures are {@link SkyshardException}s. Not thread-safe. */
final class RemoteFileStream extends BulkInputStream {
    private final BlockingClientCall<?, FileBlock> call;
    private final NodeInfo node;
    private final Runnable availabilityCheck;
    private Duration stallTimeout;
    private ByteBuffer block = ByteBuffer.allocate(0);

    RemoteFileStream(
            BlockingClientCall<?, FileBlock> call,
            NodeInfo node,
            Runnable availabilityCheck,
            Duration firstBlockTimeout) {
        this.call = call;
        this.node = node;
        this.availabilityCheck = availabilityCheck;
        stallTimeout = firstBlockTimeout;
    }

    @Override
    int readBytes(byte[] buffer, int offset, int length) {
        while (!block.hasRemaining()) {
            FileBlock next = receiveBlock();
            if (next == null) {
                return -1;
            }
            block = FileBlocks.verifyBlock(next).asReadOnlyByteBuffer();
            stallTimeout = GrpcRemoteFiles.STALL_TIMEOUT;
        }
        int count = Math.min(length, block.remaining());
        block.get(buffer, offset, count);
        return count;
    }

    @Override
    public void close() {
        call.cancel("the reader closed the stream", null);
    }

    private @Nullable FileBlock receiveBlock() {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < stallTimeout.toNanos()) {
            try {
                return call.read(NodeCalls.POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                availabilityCheck.run();
            } catch (InterruptedException interruption) {
                throw Concurrency.restoreInterrupt(interruption);
            } catch (StatusException failure) {
                throw RpcErrors.toSkyshardException(failure);
            }
        }
        throw createStallFailure(node, stallTimeout);
    }

    static SkyshardException createStallFailure(NodeInfo node, Duration stallTimeout) {
        return new SkyshardException(
                ErrorCode.UNAVAILABLE, "node " + node.id() + " sent no data for " + stallTimeout.toSeconds() + " s");
    }
}
