package org.skyshard.cluster.rpc;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/** The server's side of the READ frames of one {@link FrameSocket}. For one thread at a time. */
final class BlockResponder {
    private final FrameSocket socket;
    private final Runnable progressListener;
    private final byte[] buffer = new byte[BlockService.BLOCK_OFFSET + BlockService.MAXIMUM_BLOCK_BYTES];

    BlockResponder(FrameSocket socket, Runnable progressListener) {
        this.socket = socket;
        this.progressListener = progressListener;
    }

    void answerRequest(BlockService service, ByteString request) throws IOException {
        progressListener.run();
        try {
            service.sendBlocks(request, buffer, this::sendBlock);
        } catch (RuntimeException e) {
            StatusRuntimeException failure = RpcErrors.toStatusException(e);
            socket.writeFrames(List.of(
                    FrameSocket.Frame.createClose(failure.getStatus(), Objects.requireNonNull(failure.getTrailers()))));
        }
    }

    private void sendBlock(int byteCount, boolean last) throws IOException {
        ByteBuffer.wrap(buffer)
                .putInt(FrameSocket.HEADER_BYTES, computeChecksum(buffer, BlockService.BLOCK_OFFSET, byteCount));
        socket.writeFrame(
                last ? FrameSocket.Kind.LAST_BLOCK : FrameSocket.Kind.BLOCK, buffer, Integer.BYTES + byteCount);
        progressListener.run();
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
