package org.skyshard.cluster.rpc;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.skyshard.cluster.concurrent.InlineWork;
import org.skyshard.cluster.rpc.FrameSocket.Frame;

/**
 * The server's side of a call on a {@link FrameSocket}. Sending never blocks and has no flow control. The frames of the serving thread are written
 * together when it is done, and those of other threads by a virtual thread. Thread-safe.
 */
final class SocketServerCall<Q, R> extends ServerCall<Q, R> {
    private final ServerMethodDefinition<Q, R> method;
    private final FrameSocket socket;
    private final Thread servingThread = Thread.currentThread();

    /** Completed when the handler has returned, before which its listener must receive no cancellation. */
    private final CompletableFuture<Listener<Q>> startedListener = new CompletableFuture<>();

    private List<Frame> unsentFrames = new ArrayList<>(2);
    private boolean closed;
    private volatile boolean cancelled;

    SocketServerCall(ServerMethodDefinition<Q, R> method, FrameSocket socket) {
        this.method = method;
        this.socket = socket;
    }

    /** Returns false if the calling thread's priority has been lowered. */
    boolean serveRequest(Q request) {
        try {
            return InlineWork.runWithDeferredWork(() -> {
                Listener<Q> listener = method.getServerCallHandler().startCall(this, new Metadata());
                listener.onMessage(request);
                listener.onHalfClose();
                startedListener.complete(listener);
            });
        } catch (RuntimeException | Error e) {
            StatusRuntimeException failure = RpcErrors.toStatusException(e);
            close(failure.getStatus(), Objects.requireNonNull(failure.getTrailers()));
            return false;
        } finally {
            flushFrames();
        }
    }

    void cancelCall() {
        synchronized (this) {
            if (closed) {
                return;
            }
            cancelled = true;
            close(Status.CANCELLED, new Metadata());
        }
        var _ = startedListener.thenAccept(Listener::onCancel);
        flushFrames();
    }

    @Override
    public void sendMessage(R message) {
        sendFrame(Frame.createMessage(message));
    }

    @Override
    public void close(Status status, Metadata trailers) {
        sendFrame(Frame.createClose(status, trailers));
    }

    private synchronized void sendFrame(Frame frame) {
        if (!closed) {
            closed = frame.kind() == FrameSocket.Kind.CLOSE;
            unsentFrames.add(frame);
            if (!Thread.currentThread().equals(servingThread)) {
                Thread.startVirtualThread(this::flushFrames);
            }
        }
    }

    private synchronized List<Frame> takeUnsentFrames() {
        List<Frame> frames = unsentFrames;
        unsentFrames = new ArrayList<>();
        return frames;
    }

    private void flushFrames() {
        try {
            synchronized (socket) {
                socket.writeFrames(takeUnsentFrames());
            }
        } catch (IOException _) {
            socket.close();
        }
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public boolean isCancelled() {
        return cancelled;
    }

    @Override
    public MethodDescriptor<Q, R> getMethodDescriptor() {
        return method.getMethodDescriptor();
    }
}
