package org.skyshard.cluster.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.PollingScheduler;

/**
 * A blocking client socket whose bytes the {@link PollingScheduler}'s carriers receive, so that a reader on that scheduler resumes without
 * a thread wake-up. TLS can be layered over it. Received bytes are queued without a limit, so the socket always needs a reader, or {@link #startReaderWhenReadable}.
 */
final class PolledSocketImpl extends SocketImpl {
    private static final ByteBuffer END_OF_STREAM = ByteBuffer.allocate(0);
    private static final long WRITE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Shared by all sockets, since their listeners never run concurrently. */
    private static final ByteBuffer RECEIVE_BUFFER = ByteBuffer.allocateDirect(64 << 10);

    private final SocketChannel channel = SocketChannel.open();
    private final BlockingQueue<ByteBuffer> receivedBuffers = new LinkedTransferQueue<>();
    private final Input input = new Input();
    private final AtomicReference<@Nullable Runnable> unstartedReader = new AtomicReference<>();
    private volatile int readTimeoutMillis;

    PolledSocketImpl() throws IOException {}

    /** Returns the unconnected socket. Call this once. */
    Socket createSocket() throws SocketException {
        return new Socket(this) {};
    }

    /** Runs {@code reader} once, on a new thread, when a read would not block. Starting a thread costs less than resuming an old one. */
    void startReaderWhenReadable(Runnable reader) {
        unstartedReader.set(reader);
        if (input.buffer.hasRemaining() || !receivedBuffers.isEmpty()) {
            startReader();
        }
    }

    private void startReader() {
        Runnable reader = unstartedReader.getAndSet(null);
        if (reader != null) {
            PollingScheduler.startThread(reader);
        }
    }

    @Override
    protected void create(boolean stream) {}

    @Override
    protected void connect(SocketAddress remoteAddress, int timeoutMillis) throws IOException {
        channel.socket().connect(remoteAddress, timeoutMillis);
        address = channel.socket().getInetAddress();
        port = channel.socket().getPort();
        PollingScheduler.CARRIERS.registerChannel(channel.configureBlocking(false), _ -> receiveBytes());
    }

    @Override
    protected void connect(String host, int remotePort) throws IOException {
        connect(new InetSocketAddress(host, remotePort), 0);
    }

    @Override
    protected void connect(InetAddress host, int remotePort) throws IOException {
        connect(new InetSocketAddress(host, remotePort), 0);
    }

    private void receiveBytes() {
        try {
            int byteCount = channel.read(RECEIVE_BUFFER.clear());
            if (byteCount > 0) {
                receivedBuffers.add(ByteBuffer.allocate(byteCount)
                        .put(RECEIVE_BUFFER.flip())
                        .flip());
                startReader();
            } else if (byteCount < 0) {
                close();
            }
        } catch (IOException | OutOfMemoryError _) {
            close();
        }
    }

    @Override
    protected InputStream getInputStream() {
        return input;
    }

    @Override
    protected OutputStream getOutputStream() {
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value});
            }

            // A request fits the send buffer, so a retry is rare.
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
                for (channel.write(buffer); buffer.hasRemaining(); channel.write(buffer)) {
                    LockSupport.parkNanos(WRITE_RETRY_NANOS);
                }
            }
        };
    }

    @Override
    protected int available() {
        return 0;
    }

    @Override
    protected void close() {
        FrameSocket.closeSocket(channel.socket());
        receivedBuffers.add(END_OF_STREAM);
        startReader();
        PollingScheduler.CARRIERS.updateSelector();
    }

    @Override
    public void setOption(int option, Object value) throws SocketException {
        switch (option) {
            case SO_TIMEOUT -> readTimeoutMillis = (Integer) value;
            case SO_SNDBUF -> channel.socket().setSendBufferSize((Integer) value);
            case TCP_NODELAY -> channel.socket().setTcpNoDelay((Boolean) value);
            default -> throw new SocketException("unsupported socket option " + option);
        }
    }

    @Override
    public Object getOption(int option) throws SocketException {
        return switch (option) {
            case SO_TIMEOUT -> readTimeoutMillis;
            case SO_LINGER -> channel.socket().getSoLinger();
            case TCP_NODELAY -> channel.socket().getTcpNoDelay();
            default -> throw new SocketException("unsupported socket option " + option);
        };
    }

    @Override
    protected void bind(InetAddress host, int localPort) {
        throw new UnsupportedOperationException("bind");
    }

    @Override
    protected void listen(int backlog) {
        throw new UnsupportedOperationException("listen");
    }

    @Override
    protected void accept(SocketImpl socket) {
        throw new UnsupportedOperationException("accept");
    }

    @Override
    protected void sendUrgentData(int data) {
        throw new UnsupportedOperationException("sendUrgentData");
    }

    private final class Input extends InputStream {
        private ByteBuffer buffer = ByteBuffer.allocate(0);

        @Override
        public int read() throws IOException {
            return tryFillBuffer() ? Byte.toUnsignedInt(buffer.get()) : -1;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            if (length > 0 && !tryFillBuffer()) {
                return -1;
            }
            int byteCount = Math.min(length, buffer.remaining());
            buffer.get(bytes, offset, byteCount);
            return byteCount;
        }

        /** Returns false at the end of the stream. */
        private boolean tryFillBuffer() throws IOException {
            if (buffer.hasRemaining()) {
                return true;
            }
            try {
                int timeoutMillis = readTimeoutMillis;
                ByteBuffer next = timeoutMillis == 0
                        ? receivedBuffers.take()
                        : receivedBuffers.poll(timeoutMillis, TimeUnit.MILLISECONDS);
                if (next == null) {
                    throw new SocketTimeoutException("no bytes were received within " + timeoutMillis + " ms");
                }
                buffer = next;
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("a socket read was interrupted");
            }
            if (!buffer.hasRemaining()) {
                receivedBuffers.add(END_OF_STREAM);
            }
            return buffer.hasRemaining();
        }
    }
}
