package org.skyshard.cluster.rpc;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/**
 * A blocking connection that carries one call at a time. The client sends {@link #PREFACE}, completes any TLS handshake, and sends a
 * NAME frame with the node's ID, which the server acknowledges with the same byte. A call is then a NAME frame with the method
 * and a MESSAGE. The server answers with any number of MESSAGE frames and one CLOSE, also after a CANCEL.
 * A READ frame has a request for the {@link BlockService}, which answers with BLOCK frames and then one LAST_BLOCK, or a CLOSE with an error.
 *
 * <p>A frame is its kind (1 byte), the payload's length (4 bytes, big-endian) and the payload. One thread reads at a time.
 */
final class FrameSocket implements AutoCloseable {
    /** Neither HTTP/2 nor TLS starts with this byte. Another version of this protocol needs another value. */
    static final int PREFACE = 0xd1;

    static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;
    static final int HEADER_BYTES = 1 + Integer.BYTES;

    enum Kind {
        NAME,
        MESSAGE,
        CANCEL,
        CLOSE,
        READ,
        BLOCK,
        LAST_BLOCK
    }

    record Frame(Kind kind, ByteString payload) {
        static Frame createName(String name) {
            return new Frame(Kind.NAME, ByteString.copyFromUtf8(name));
        }

        static Frame createMessage(Object message) {
            return new Frame(Kind.MESSAGE, ((MessageLite) message).toByteString());
        }

        /** The payload is empty for success, and otherwise three lines: the status code, the error code and the description. */
        static Frame createClose(Status status, Metadata trailers) {
            return new Frame(
                    Kind.CLOSE,
                    status.isOk()
                            ? ByteString.EMPTY
                            : ByteString.copyFromUtf8(
                                    status.getCode() + "\n" + Strings.nullToEmpty(trailers.get(RpcErrors.CODE_KEY))
                                            + "\n" + status.getDescription()));
        }

        /** Returns the status of a CLOSE frame, and adds its error code to {@code trailers}. */
        Status parseStatus(Metadata trailers) {
            if (payload.isEmpty()) {
                return Status.OK;
            }
            String[] lines = payload.toStringUtf8().split("\n", 3);
            if (!lines[1].isEmpty()) {
                trailers.put(RpcErrors.CODE_KEY, lines[1]);
            }
            return Status.Code.valueOf(lines[0]).toStatus().withDescription(lines[2]);
        }

        @SuppressWarnings("unchecked")
        <T> T parseMessage(MethodDescriptor.Marshaller<T> marshaller) throws IOException {
            MessageLite prototype = (MessageLite) Objects.requireNonNull(
                    ((MethodDescriptor.PrototypeMarshaller<T>) marshaller).getMessagePrototype());
            return (T) prototype.getParserForType().parseFrom(payload);
        }
    }

    private final Socket transport;
    private final InputStream unbufferedInput;
    private final DataInputStream input;
    private final OutputStream output;

    /** {@code socket} is {@code transport}, or TLS over it. */
    FrameSocket(Socket transport, Socket socket) throws IOException {
        this.transport = transport;
        transport.setTcpNoDelay(true);
        unbufferedInput = socket.getInputStream();
        input = new DataInputStream(new BufferedInputStream(unbufferedInput));
        output = socket.getOutputStream();
    }

    @SuppressWarnings("EnumOrdinal")
    Frame readFrame() throws IOException {
        int kind = input.readUnsignedByte();
        int length = input.readInt();
        if (kind >= Kind.values().length || length < 0 || length > RpcChannels.MAX_MESSAGE_BYTES) {
            throw new ProtocolException("invalid frame: kind=" + kind + ", length=" + length);
        }
        byte[] payload = new byte[length];
        input.readFully(payload);
        return new Frame(Kind.values()[kind], UnsafeByteOperations.unsafeWrap(payload));
    }

    /** Writes the frames with one system call. */
    @SuppressWarnings("EnumOrdinal")
    synchronized void writeFrames(List<Frame> frames) throws IOException {
        int length = 0;
        for (Frame frame : frames) {
            length += HEADER_BYTES + frame.payload().size();
        }
        byte[] bytes = new byte[length];
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        for (Frame frame : frames) {
            frame.payload()
                    .copyTo(buffer.put((byte) frame.kind().ordinal())
                            .putInt(frame.payload().size()));
        }
        output.write(bytes);
    }

    /** Writes the frame whose payload is in {@code buffer} after {@link #HEADER_BYTES} spare bytes. */
    @SuppressWarnings("EnumOrdinal")
    synchronized void writeFrame(Kind kind, byte[] buffer, int payloadBytes) throws IOException {
        ByteBuffer.wrap(buffer).put((byte) kind.ordinal()).putInt(payloadBytes);
        output.write(buffer, 0, HEADER_BYTES + payloadBytes);
    }

    /** For a caller that never uses {@link #readFrame}. */
    InputStream getUnbufferedInput() {
        return unbufferedInput;
    }

    /** Does not block, and ends a blocked read or write. */
    @Override
    public void close() {
        closeSocket(transport);
    }

    static void closeSocket(Socket socket) {
        try {
            socket.close();
        } catch (IOException _) {
            // The descriptor is released nevertheless.
        }
    }
}
