package org.skyshard.cluster.rpc;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.skyshard.cluster.security.LocalAccount;

/** A listening socket that passes each connection, by its first byte, to gRPC or to the server of {@link FrameSocket}s. */
final class SharedPortChannel extends NioServerSocketChannel {
    private static final int MAXIMUM_PLATFORM_HANDSHAKE_COUNT = 8;

    /**
     * Once a virtual thread has used a socket, each blocking read of it takes three system calls instead of one. So only a backlog of
     * handshakes uses virtual threads.
     */
    private static final Executor HANDSHAKES = new ThreadPoolExecutor(
            0,
            MAXIMUM_PLATFORM_HANDSHAKE_COUNT,
            1,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("rpc-accept").factory(),
            (handshake, _) -> Thread.ofVirtual().name("rpc-accept").start(handshake));

    private final SocketCallServer socketServer;
    private final boolean hasCredentials;

    SharedPortChannel(SocketCallServer socketServer, boolean hasCredentials) {
        this.socketServer = socketServer;
        this.hasCredentials = hasCredentials;
    }

    @Override
    protected int doReadMessages(List<Object> acceptedChannels) throws IOException {
        SocketChannel connection = javaChannel().accept();
        if (connection != null) {
            HANDSHAKES.execute(() -> dispatchConnection(connection));
        }
        return 0;
    }

    private void dispatchConnection(SocketChannel connection) {
        Socket socket = connection.socket();
        if (!hasCredentials && !LocalAccount.hasTrustedPeer(socket)) {
            FrameSocket.closeSocket(socket);
            return;
        }
        try {
            socket.setSoTimeout(FrameSocket.HANDSHAKE_TIMEOUT_MILLIS);
            int firstByte = socket.getInputStream().read();
            if (firstByte == FrameSocket.PREFACE) {
                socketServer.acceptConnection(socket);
            } else if (firstByte < 0) {
                socket.close();
            } else {
                eventLoop().execute(() -> passToGrpc(connection, firstByte));
            }
        } catch (IOException _) {
            FrameSocket.closeSocket(socket);
        }
    }

    private void passToGrpc(SocketChannel connection, int firstByte) {
        if (isOpen()) {
            pipeline().fireChannelRead(new PushbackChannel(this, connection, firstByte));
        } else {
            FrameSocket.closeSocket(connection.socket());
        }
    }

    /** Delivers the byte that has been read together with the next ones. */
    private static final class PushbackChannel extends NioSocketChannel {
        private int pushedBackByte;

        PushbackChannel(Channel parent, SocketChannel connection, int pushedBackByte) {
            super(parent, connection);
            this.pushedBackByte = pushedBackByte;
        }

        @Override
        protected int doReadBytes(ByteBuf buffer) throws Exception {
            if (pushedBackByte < 0) {
                return super.doReadBytes(buffer);
            }
            buffer.writeByte(pushedBackByte);
            pushedBackByte = -1;
            return 1 + Math.max(0, super.doReadBytes(buffer));
        }
    }
}
