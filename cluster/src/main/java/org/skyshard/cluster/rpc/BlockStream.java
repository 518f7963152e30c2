package org.skyshard.cluster.rpc;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;

/** The client's side of one request to a {@link BlockService}. For one thread at a time. */
public final class BlockStream implements AutoCloseable {
    private final BlockSocketPool.Connection connection;
    private final InputStream input;

    /** Verified bytes that the caller had no room for. */
    private ByteBuffer remainder = ByteBuffer.allocate(0);

    private int expectedChecksum;
    private boolean isLastBlock;
    private boolean ended;
    private boolean closed;

    BlockStream(BlockSocketPool.Connection connection) {
        this.connection = connection;
        input = connection.socket.getUnbufferedInput();
    }

    /**
     * Reads between 1 and {@code length} bytes of a verified block, or returns -1 at the end. {@code pollAction} runs after each {@link
     * NodeCalls#POLL_INTERVAL} of silence. The service's failure is a {@link SkyshardException}, and the connection's an IOException.
     */
    public int readBytes(byte[] target, int offset, int length, Runnable pollAction) throws IOException {
        while (!remainder.hasRemaining()) {
            if (ended) {
                return -1;
            }
            int byteCount = readHeader(pollAction);
            if (byteCount > 0 && byteCount <= length) {
                readBlock(target, offset, byteCount, pollAction);
                return byteCount;
            }
            byte[] block = remainder.capacity() >= byteCount ? remainder.array() : new byte[byteCount];
            readBlock(block, 0, byteCount, pollAction);
            remainder = ByteBuffer.wrap(block, 0, byteCount);
        }
        int count = Math.min(length, remainder.remaining());
        remainder.get(target, offset, count);
        return count;
    }

    /** Returns the size of the block that follows. */
    @SuppressWarnings("EnumOrdinal")
    private int readHeader(Runnable pollAction) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(BlockService.BLOCK_OFFSET);
        readFully(header.array(), 0, header.capacity(), pollAction);
        int kind = header.get();
        int byteCount = header.getInt() - Integer.BYTES;
        expectedChecksum = header.getInt();
        isLastBlock = kind == FrameSocket.Kind.LAST_BLOCK.ordinal();
        boolean isFailure = kind == FrameSocket.Kind.CLOSE.ordinal();
        if (byteCount < 0
                || byteCount > BlockService.MAXIMUM_BLOCK_BYTES
                || !(isLastBlock || isFailure || kind == FrameSocket.Kind.BLOCK.ordinal())) {
            throw new ProtocolException("invalid block: kind=" + kind + ", byteCount=" + byteCount);
        }
        if (isFailure) {
            // The status starts where a block has its checksum.
            byte[] payload = ByteBuffer.allocate(Integer.BYTES + byteCount)
                    .putInt(expectedChecksum)
                    .array();
            readFully(payload, Integer.BYTES, byteCount, pollAction);
            Metadata trailers = new Metadata();
            Status status =
                    new FrameSocket.Frame(FrameSocket.Kind.CLOSE, ByteString.copyFrom(payload)).parseStatus(trailers);
            throw RpcErrors.toSkyshardException(status.asException(trailers));
        }
        return byteCount;
    }

    private void readBlock(byte[] target, int offset, int length, Runnable pollAction) throws IOException {
        readFully(target, offset, length, pollAction);
        if (BlockResponder.computeChecksum(target, offset, length) != expectedChecksum) {
            throw new ProtocolException("a block of " + length + " bytes was damaged in transit");
        }
        ended = isLastBlock;
        if (ended) {
            close();
        }
    }

    private void readFully(byte[] target, int offset, int length, Runnable pollAction) throws IOException {
        for (int received = 0; received < length; ) {
            try {
                int count = input.read(target, offset + received, length - received);
                if (count < 0) {
                    throw new EOFException("the connection was closed before the last block");
                }
                received += count;
            } catch (SocketTimeoutException _) {
                pollAction.run();
            }
        }
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            connection.releaseSocket(ended);
        }
    }
}
