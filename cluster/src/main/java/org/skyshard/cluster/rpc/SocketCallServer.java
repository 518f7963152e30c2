package org.skyshard.cluster.rpc;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.grpc.HandlerRegistry;
import io.grpc.ServerMethodDefinition;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.rpc.FrameSocket.Frame;
import org.skyshard.cluster.security.NodeCredentials;

/**
 * Serves {@link FrameSocket}s. The thread that reads a request also runs its handler and its {@link InlineWork}, and writes the response. If
 * that takes long, a new thread takes over the reading, and so receives a cancellation. Thread-safe.
 */
final class SocketCallServer implements AutoCloseable {
    private static final Duration TAKEOVER_DELAY = Duration.ofMillis(50);

    /** A client closes its idle connections sooner, unless its machine is lost. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    private final String nodeId;
    private final HandlerRegistry registry;
    private final @Nullable Supplier<SSLContext> tls;
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

    /** Started with the first connection. It creates the threads that take over, which inherit its normal priority. */
    private final BackgroundTask monitor = new BackgroundTask(
            "rpc-socket-monitor", TAKEOVER_DELAY, () -> connections.forEach(Connection::checkDeadlines));

    private volatile @Nullable BlockService blockService;
    private boolean started;
    private boolean closed;

    SocketCallServer(String nodeId, HandlerRegistry registry, @Nullable NodeCredentials credentials) {
        this.nodeId = nodeId;
        this.registry = registry;
        tls = credentials == null ? null : Suppliers.memoize(credentials::createSslContext);
    }

    void setBlockService(BlockService service) {
        blockService = service;
    }

    /** Completes the handshake of a connection whose preface has been read. */
    void acceptConnection(Socket transport) throws IOException {
        Socket socket = transport;
        if (tls != null) {
            SSLSocket secured = (SSLSocket) tls.get().getSocketFactory().createSocket(transport, null, true);
            secured.setNeedClientAuth(true);
            socket = secured;
        }
        FrameSocket frames = new FrameSocket(transport, socket);
        if (!frames.readFrame().equals(Frame.createName(nodeId))) {
            throw new ProtocolException("the connection is not for node " + nodeId);
        }
        socket.getOutputStream().write(FrameSocket.PREFACE);
        transport.setSoTimeout(0);
        addConnection(new Connection(frames));
    }

    private synchronized void addConnection(Connection connection) {
        if (closed) {
            connection.socket.close();
            return;
        }
        if (!started) {
            started = true;
            monitor.start();
        }
        connections.add(connection);
        connection.startReader();
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (started) {
            monitor.close();
        }
        connections.forEach(connection -> connection.socket.close());
    }

    private final class Connection {
        private final FrameSocket socket;

        /** The call that occupies the reading thread. Whoever clears it provides the next reader. */
        private final AtomicReference<@Nullable SocketServerCall<?, ?>> inlineCall = new AtomicReference<>();

        private volatile @Nullable SocketServerCall<?, ?> lastCall;
        private volatile long takeoverNanos = System.nanoTime();
        private @Nullable BlockResponder blockResponder;
        private ByteString lastMethodName = ByteString.EMPTY;
        private @Nullable ServerMethodDefinition<?, ?> lastMethod;

        Connection(FrameSocket socket) {
            this.socket = socket;
        }

        void startReader() {
            Thread.ofPlatform().daemon().name("rpc-socket").start(this::serveCalls);
        }

        private void serveCalls() {
            boolean hasSuccessor = false;
            try {
                while (!hasSuccessor) {
                    Frame frame = socket.readFrame();
                    if (frame.kind() == FrameSocket.Kind.CANCEL) {
                        cancelLastCall();
                    } else if (frame.kind() == FrameSocket.Kind.READ) {
                        serveBlocks(frame.payload());
                    } else {
                        hasSuccessor = !serveCall(findMethod(frame.payload()));
                    }
                }
            } catch (IOException _) {
                // The client reports the failure of its call.
            } finally {
                if (!hasSuccessor) {
                    connections.remove(this);
                    socket.close();
                    cancelLastCall();
                }
            }
        }

        private void serveBlocks(ByteString request) throws IOException {
            BlockService service = blockService;
            if (service == null) {
                throw new ProtocolException("node " + nodeId + " serves no blocks");
            }
            if (blockResponder == null) {
                blockResponder = new BlockResponder(socket, () -> takeoverNanos = System.nanoTime());
            }
            blockResponder.answerRequest(service, request);
        }

        private ServerMethodDefinition<?, ?> findMethod(ByteString name) throws ProtocolException {
            ServerMethodDefinition<?, ?> method =
                    name.equals(lastMethodName) ? lastMethod : registry.lookupMethod(name.toStringUtf8());
            if (method == null) {
                throw new ProtocolException("unknown method " + name.toStringUtf8());
            }
            lastMethodName = name;
            lastMethod = method;
            return method;
        }

        /** Returns true if the calling thread is still the reader. */
        private <Q, R> boolean serveCall(ServerMethodDefinition<Q, R> method) throws IOException {
            Q request =
                    socket.readFrame().parseMessage(method.getMethodDescriptor().getRequestMarshaller());
            SocketServerCall<Q, R> call = new SocketServerCall<>(method, socket);
            lastCall = call;
            takeoverNanos = System.nanoTime() + TAKEOVER_DELAY.toNanos();
            inlineCall.set(call);
            boolean hasNormalPriority = call.serveRequest(request);
            if (!hasNormalPriority) {
                takeoverNanos = System.nanoTime();
                monitor.requestRun();
            }
            return hasNormalPriority && inlineCall.compareAndSet(call, null);
        }

        private void cancelLastCall() {
            SocketServerCall<?, ?> call = lastCall;
            if (call != null) {
                call.cancelCall();
            }
        }

        void checkDeadlines() {
            long overdueNanos = System.nanoTime() - takeoverNanos;
            if (overdueNanos >= 0 && inlineCall.getAndSet(null) != null) {
                startReader();
            } else if (overdueNanos > IDLE_TIMEOUT.toNanos()) {
                socket.close();
            }
        }
    }
}
