package org.skyshard.cluster.rpc;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The sockets on which one node's {@link BlockService} is read. Unlike a gRPC stream, a read allocates nothing for each block and passes no block between
 * threads. See journal/stored-row-groups.md. Thread-safe.
 */
final class BlockSocketPool {
    /** Shared by the pools of a process, since each socket has a thread on its server. */
    private static final Semaphore SOCKET_PERMITS = new Semaphore(256);

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RECONNECT_DELAY = Duration.ofSeconds(5);

    private final SocketPool connector;
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
    private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();
    private volatile long reconnectNanos = System.nanoTime();

    BlockSocketPool(SocketPool connector) {
        this.connector = connector;
    }

    /** See {@link RpcChannels#tryOpenBlocks}. */
    @Nullable
    BlockStream tryOpenBlocks(MessageLite request, Runnable pollAction) {
        Connection connection = idleConnections.pollFirst();
        while (connection == null) {
            if (System.nanoTime() - reconnectNanos < 0 || !NodeCalls.callWhileAvailable(pollAction, this::tryConnect)) {
                return null;
            }
            connection = idleConnections.pollFirst();
        }
        try {
            connection.socket.writeFrames(
                    List.of(new FrameSocket.Frame(FrameSocket.Kind.READ, request.toByteString())));
            return new BlockStream(connection);
        } catch (IOException _) {
            connection.releaseSocket(false);
            return null;
        }
    }

    /** The new connection is idle, so that it expires if the caller has stopped waiting. */
    private boolean tryConnect() {
        if (!SOCKET_PERMITS.tryAcquire()) {
            return false;
        }
        Socket transport = new Socket(Proxy.NO_PROXY);
        try {
            Connection connection = new Connection(connector.openSocket(transport));
            transport.setSoTimeout((int) NodeCalls.POLL_INTERVAL.toMillis());
            connections.add(connection);
            connection.releaseSocket(true);
            return true;
        } catch (IOException | RuntimeException _) {
            FrameSocket.closeSocket(transport);
            SOCKET_PERMITS.release();
            reconnectNanos = System.nanoTime() + RECONNECT_DELAY.toNanos();
            return false;
        }
    }

    /** Call this regularly. */
    void closeIdleSockets() {
        for (Connection connection : List.copyOf(idleConnections)) {
            if (System.nanoTime() - connection.idleNanos > IDLE_TIMEOUT.toNanos()
                    && idleConnections.remove(connection)) {
                connection.releaseSocket(false);
            }
        }
    }

    void closeSockets() {
        connections.forEach(connection -> connection.releaseSocket(false));
    }

    final class Connection {
        final FrameSocket socket;
        private volatile long idleNanos;

        private Connection(FrameSocket socket) {
            this.socket = socket;
        }

        void releaseSocket(boolean reusable) {
            if (reusable) {
                idleNanos = System.nanoTime();
                idleConnections.addFirst(this);
            } else if (connections.remove(this)) {
                socket.close();
                SOCKET_PERMITS.release();
            }
        }
    }
}
