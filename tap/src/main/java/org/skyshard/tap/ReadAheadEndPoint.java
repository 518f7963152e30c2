package org.skyshard.tap;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;
import org.skyshard.cluster.concurrent.PollingScheduler;

/**
 * A connection whose requests start on the {@link PollingScheduler}; Jetty's selector serves only its blocked writes. The polling
 * carrier reads a short request itself. The socket is then no longer readable, and stays registered without a system call.
 */
final class ReadAheadEndPoint extends SocketChannelEndPoint {
    /** Shared by all connections, since their listeners never run concurrently. */
    private static final ByteBuffer READ_AHEAD_BUFFER = BufferUtil.allocateDirect(4096);

    private final Object lock = new Object();

    // Guarded by lock.
    private ByteBuffer unreadBytes = BufferUtil.EMPTY_BUFFER;
    private boolean polled;
    private boolean awaitsBytes;

    ReadAheadEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key, Scheduler scheduler) {
        super(channel, selector, key, scheduler);
    }

    private void handleReadable(SelectionKey key) {
        try {
            synchronized (lock) {
                polled = awaitsBytes && tryDrainSocket();
                if (!polled) {
                    key.interestOps(0);
                }
                if (awaitsBytes) {
                    awaitsBytes = false;
                    PollingScheduler.startThread(getFillInterest()::fillable);
                }
            }
        } catch (OutOfMemoryError e) {
            close(e);
        }
    }

    private boolean tryDrainSocket() {
        try {
            int byteCount = getChannel().read(READ_AHEAD_BUFFER.clear());
            if (byteCount <= 0) {
                return false;
            }
            notIdle();
            unreadBytes =
                    ByteBuffer.allocate(byteCount).put(READ_AHEAD_BUFFER.flip()).flip();
            return byteCount < READ_AHEAD_BUFFER.capacity();
        } catch (IOException _) {
            // The connection's own read reports it.
            return false;
        }
    }

    @Override
    protected void needsFillInterest() {
        synchronized (lock) {
            if (unreadBytes.hasRemaining()) {
                PollingScheduler.startThread(getFillInterest()::fillable);
                return;
            }
            if (!polled) {
                PollingScheduler.CARRIERS.registerChannel(getChannel(), this::handleReadable);
            }
            polled = true;
            awaitsBytes = true;
        }
    }

    /** While the socket is polled, new bytes are reported to {@link #handleReadable}, so a read would be wasted. */
    @Override
    public int fill(ByteBuffer buffer) throws IOException {
        synchronized (lock) {
            if (unreadBytes.hasRemaining()) {
                return BufferUtil.append(buffer, unreadBytes);
            } else if (polled && isOpen()) {
                return 0;
            }
        }
        return super.fill(buffer);
    }

    @Override
    public void doClose() {
        super.doClose();
        PollingScheduler.CARRIERS.updateSelector();
    }
}
