package org.skyshard.cluster.rpc;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.MessageLite;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.grpc.stub.AbstractStub;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.rpc.FrameSocket.Frame;
import org.skyshard.cluster.security.NodeCredentials;

/**
 * The {@link FrameSocket}s to one node. A call on one wakes one thread on each node, and a gRPC call six or more. A call never waits for a socket: if none
 * is idle it uses gRPC, which batches the messages of a burst, and another socket is opened. See journal/lookup-path.md. Thread-safe.
 */
public final class SocketPool implements ClientInterceptor {
    private static final CallOptions.Key<Boolean> PREFERS_SOCKET = CallOptions.Key.createWithDefault("socket", false);

    /** Fits the empty send buffer of an idle socket, so that a paused node cannot block the caller. */
    private static final int MAXIMUM_REQUEST_BYTES = 32 << 10;

    private static final int MAXIMUM_SOCKETS_PER_NODE = 32;

    /** Shared by the pools of a process, since each socket has a thread on its server. */
    private static final Semaphore SOCKET_PERMITS = new Semaphore(1024);

    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

    private final String nodeId;
    private final HostAndPort address;
    private final @Nullable Supplier<SSLContext> tls;
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

    /** The most recently used comes first, since its threads are the likeliest to be cached. */
    private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();

    private final AtomicBoolean connecting = new AtomicBoolean();
    private volatile boolean closed;

    SocketPool(String nodeId, HostAndPort address, @Nullable Supplier<SSLContext> tls) {
        this.nodeId = nodeId;
        this.address = address;
        this.tls = tls;
    }

    /**
     * Returns an asynchronous stub for one short call with {@code request}. Its responses have no flow control, and its callbacks run on a
     * network thread, so they must not block.
     */
    public static <S extends AbstractStub<S>> S preferSocket(S stub, MessageLite request) {
        return stub.withExecutor(MoreExecutors.directExecutor())
                .withOption(PREFERS_SOCKET, request.getSerializedSize() <= MAXIMUM_REQUEST_BYTES);
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        if (options.getOption(PREFERS_SOCKET)) {
            Connection connection = idleConnections.pollFirst();
            if (connection != null) {
                SocketClientCall<Q, R> call = new SocketClientCall<>(method, connection.socket, options.getDeadline());
                connection.call = call;
                return call;
            }
            if (connections.size() < MAXIMUM_SOCKETS_PER_NODE && connecting.compareAndSet(false, true)) {
                Thread.startVirtualThread(this::addConnection);
            }
        }
        return next.newCall(method, options);
    }

    private void addConnection() {
        try {
            if (!SOCKET_PERMITS.tryAcquire() || !tryConnect()) {
                Concurrency.sleepFor(RECONNECT_DELAY);
            }
        } finally {
            connecting.set(false);
        }
    }

    private boolean tryConnect() {
        PolledSocketImpl transport = null;
        try {
            transport = new PolledSocketImpl();
            Connection connection = new Connection(transport, openSocket(transport.createSocket()));
            connections.add(connection);
            connection.returnToPool();
            return true;
        } catch (IOException | RuntimeException _) {
            Optional.ofNullable(transport).ifPresent(PolledSocketImpl::close);
            SOCKET_PERMITS.release();
            return false;
        }
    }

    FrameSocket openSocket(Socket transport) throws IOException {
        transport.setSendBufferSize(2 * MAXIMUM_REQUEST_BYTES);
        transport.setSoTimeout(FrameSocket.HANDSHAKE_TIMEOUT_MILLIS);
        transport.connect(
                new InetSocketAddress(address.getHost(), address.getPort()), FrameSocket.HANDSHAKE_TIMEOUT_MILLIS);
        transport.getOutputStream().write(FrameSocket.PREFACE);
        Socket socket = transport;
        if (tls != null) {
            SSLSocket secured = (SSLSocket) tls.get()
                    .getSocketFactory()
                    .createSocket(transport, NodeCredentials.NODE_DNS_NAME, address.getPort(), true);
            SSLParameters parameters = secured.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            secured.setSSLParameters(parameters);
            socket = secured;
        }
        FrameSocket frames = new FrameSocket(transport, socket);
        frames.writeFrames(List.of(Frame.createName(nodeId)));
        if (socket.getInputStream().read() != FrameSocket.PREFACE) {
            throw new ProtocolException(address + " is not node " + nodeId);
        }
        transport.setSoTimeout(0);
        return frames;
    }

    /** Call this regularly: it enforces the calls' deadlines. */
    void closeExpiredSockets() {
        for (Connection connection : connections) {
            SocketClientCall<?, ?> call = connection.call;
            if (call != null
                    ? call.isExpired()
                    : System.nanoTime() - connection.idleNanos > IDLE_TIMEOUT.toNanos()
                            && idleConnections.remove(connection)) {
                connection.socket.close();
            }
        }
    }

    /** A firewall that has lost its state resets each socket only at its next use, so every retry would fail on another one. */
    private void closeIdleSockets() {
        for (Connection idle = idleConnections.pollFirst(); idle != null; idle = idleConnections.pollFirst()) {
            idle.socket.close();
        }
    }

    void closeSockets() {
        closed = true;
        connections.forEach(connection -> connection.socket.close());
    }

    private final class Connection {
        final PolledSocketImpl transport;
        final FrameSocket socket;
        volatile @Nullable SocketClientCall<?, ?> call;
        volatile long idleNanos = System.nanoTime();

        Connection(PolledSocketImpl transport, FrameSocket socket) {
            this.transport = transport;
            this.socket = socket;
        }

        void returnToPool() {
            idleNanos = System.nanoTime();
            idleConnections.addFirst(this);
            transport.startReaderWhenReadable(this::readResponse);
            if (closed) {
                socket.close();
            }
        }

        private void readResponse() {
            try {
                for (boolean ended = false; !ended; ) {
                    Frame frame = socket.readFrame();
                    ended = Objects.requireNonNull(call).handleFrame(frame);
                }
                call = null;
            } catch (IOException | RuntimeException | Error e) {
                discardConnection(e);
                return;
            }
            returnToPool();
        }

        private void discardConnection(Throwable cause) {
            socket.close();
            connections.remove(this);
            SOCKET_PERMITS.release();
            // A call that starts later fails when it writes.
            idleConnections.remove(this);
            SocketClientCall<?, ?> failedCall = call;
            if (failedCall != null) {
                if (!failedCall.isExpired()) {
                    closeIdleSockets();
                }
                failedCall.failCall(cause);
            }
        }
    }
}
