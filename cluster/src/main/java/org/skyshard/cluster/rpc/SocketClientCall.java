package org.skyshard.cluster.rpc;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.rpc.FrameSocket.Frame;

/** The client's side of a call on a {@link FrameSocket}, which it occupies until the server's CLOSE, also after a cancellation. Thread-safe. */
final class SocketClientCall<Q, R> extends ClientCall<Q, R> {
    private static final long CANCELLATION_TIMEOUT_SECONDS = 5;

    private final MethodDescriptor<Q, R> method;
    private final FrameSocket socket;
    private volatile @Nullable Deadline deadline;

    /** Null before the start and after it has been closed. */
    private @Nullable Listener<R> listener;

    private boolean occupiesSocket = true;

    SocketClientCall(MethodDescriptor<Q, R> method, FrameSocket socket, @Nullable Deadline deadline) {
        this.method = method;
        this.socket = socket;
        this.deadline = deadline;
    }

    @Override
    public synchronized void start(Listener<R> responseListener, Metadata headers) {
        listener = responseListener;
    }

    @Override
    public void sendMessage(Q request) {
        writeFrames(List.of(Frame.createName(method.getFullMethodName()), Frame.createMessage(request)));
    }

    @Override
    public synchronized void cancel(@Nullable String message, @Nullable Throwable cause) {
        if (occupiesSocket && listener != null) {
            closeListener(Status.CANCELLED.withDescription(message).withCause(cause), new Metadata());
            deadline = Deadline.after(CANCELLATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            writeFrames(List.of(new Frame(FrameSocket.Kind.CANCEL, ByteString.EMPTY)));
        }
    }

    private void writeFrames(List<Frame> frames) {
        try {
            socket.writeFrames(frames);
        } catch (IOException e) {
            socket.close();
            failCall(e);
        }
    }

    /** Returns true if the frame ends the call. */
    synchronized boolean handleFrame(Frame frame) throws IOException {
        occupiesSocket = frame.kind() == FrameSocket.Kind.MESSAGE;
        if (!occupiesSocket) {
            Metadata trailers = new Metadata();
            closeListener(frame.parseStatus(trailers), trailers);
        } else if (listener != null) {
            listener.onMessage(frame.parseMessage(method.getResponseMarshaller()));
        }
        return !occupiesSocket;
    }

    boolean isExpired() {
        Deadline current = deadline;
        return current != null && current.isExpired();
    }

    void failCall(Throwable cause) {
        closeListener(
                (isExpired() ? Status.DEADLINE_EXCEEDED : Status.UNAVAILABLE)
                        .withDescription("the connection was closed")
                        .withCause(cause),
                new Metadata());
    }

    private synchronized void closeListener(Status status, Metadata trailers) {
        Listener<R> openListener = listener;
        listener = null;
        if (openListener != null) {
            openListener.onClose(status, trailers);
        }
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void halfClose() {}
}
