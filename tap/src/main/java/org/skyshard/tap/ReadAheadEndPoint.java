package org.skyshard.tap;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * A connection whose selector thread reads a short request itself. The socket is then no longer readable, and can stay registered. Jetty's
 * own end point unregisters it for each request, and wakes the selector after the response to register it again.
 */
final class ReadAheadEndPoint extends SocketChannelEndPoint {
    private static final int READ_AHEAD_BYTES = 2048;

    private final Object lock = new Object();

    // Guarded by lock.
    private ByteBuffer unreadBytes = BufferUtil.EMPTY_BUFFER;
    private boolean staysRegistered;

    ReadAheadEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key, Scheduler scheduler) {
        super(channel, selector, key, scheduler);
    }

    @Override
    public Runnable onSelected() {
        synchronized (lock) {
            Runnable task = super.onSelected();
            // If a write is pending, the event may be only for that, and the task would then not read.
            staysRegistered =
                    !isWriteInterested() && !unreadBytes.hasRemaining() && isFillInterested() && tryDrainSocket();
            if (staysRegistered) {
                super.needsFillInterest();
            }
            return task;
        }
    }

    private boolean tryDrainSocket() {
        try {
            unreadBytes = BufferUtil.allocate(READ_AHEAD_BYTES);
            int byteCount = super.fill(unreadBytes);
            return byteCount > 0 && byteCount < READ_AHEAD_BYTES;
        } catch (IOException _) {
            // The connection's own read reports it.
            return false;
        }
    }

    @Override
    protected void needsFillInterest() {
        synchronized (lock) {
            if (unreadBytes.hasRemaining()) {
                Thread.startVirtualThread(getFillInterest()::fillable);
            } else if (!staysRegistered) {
                super.needsFillInterest();
            }
        }
    }

    @Override
    public int fill(ByteBuffer buffer) throws IOException {
        synchronized (lock) {
            return unreadBytes.hasRemaining() ? BufferUtil.append(buffer, unreadBytes) : super.fill(buffer);
        }
    }
}
