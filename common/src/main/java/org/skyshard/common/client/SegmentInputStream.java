package org.skyshard.common.client;

import com.google.common.io.ByteStreams;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Assembles a result file from its {@link ResultSegment}s, and fetches their links ahead. If a link fails on all replicas, the coordinator is asked for
 * new links from that offset on; if those fail too, for the bytes. It asks for all remaining bytes once the credentials are about to expire. For one thread.
 */
final class SegmentInputStream extends InputStream {
    private static final int READ_AHEAD_BYTES = 24 << 20;
    /** The bytes that are taken from the coordinator before links are tried again. */
    private static final long FALLBACK_BYTES = 1L << 30;

    /** Requests the segments of the same file from the coordinator. */
    interface SegmentOpener {
        InputStream openSegments(long offset, boolean allowsLinks) throws IOException;
    }

    private record PendingSegment(int byteCount, Future<ByteBuffer> bytes) {}

    private final SegmentOpener opener;
    private final Function<ResultSegment.Link, Future<ByteBuffer>> startFetch;
    private final BooleanSupplier canRenewLinks;
    private final Deque<PendingSegment> pendingSegments = new ArrayDeque<>();
    private DataInputStream response;
    private boolean responseEnded;
    private long pendingBytes;
    private ByteBuffer current = ByteBuffer.allocate(0);
    /** The offset in the file of the first pending segment. */
    private long offset;
    /** A link that fails before this offset is not renewed. */
    private long renewalOffset;

    private long fallbackEndOffset = Long.MAX_VALUE;
    private boolean responseAllowsLinks = true;

    SegmentInputStream(
            InputStream response,
            SegmentOpener opener,
            Function<ResultSegment.Link, Future<ByteBuffer>> startFetch,
            BooleanSupplier canRenewLinks) {
        this.canRenewLinks = canRenewLinks;
        this.response = new DataInputStream(response);
        this.opener = opener;
        this.startFetch = startFetch;
    }

    @Override
    public int read() throws IOException {
        return ensureBytes() ? Byte.toUnsignedInt(current.get()) : -1;
    }

    @Override
    public int read(byte[] target, int targetOffset, int length) throws IOException {
        if (length > 0 && !ensureBytes()) {
            return -1;
        }
        int count = Math.min(length, current.remaining());
        current.get(target, targetOffset, count);
        return count;
    }

    /** Returns false at the end of the file. */
    private boolean ensureBytes() throws IOException {
        while (!current.hasRemaining()) {
            readSegments();
            if (pendingSegments.isEmpty()) {
                return false;
            } else if (responseAllowsLinks && !canRenewLinks.getAsBoolean()) {
                reopenResponse(false);
            } else if (offset >= fallbackEndOffset && canRenewLinks.getAsBoolean()) {
                reopenResponse(true);
            } else {
                takeSegment();
            }
        }
        return true;
    }

    private void readSegments() throws IOException {
        while (!responseEnded && pendingBytes < READ_AHEAD_BYTES) {
            switch (ResultSegment.readSegment(response)) {
                case ResultSegment.Bytes(ByteBuffer bytes) ->
                    addSegment(bytes.remaining(), CompletableFuture.completedFuture(bytes));
                case ResultSegment.Link link -> addSegment(link.byteCount(), startFetch.apply(link));
                case null -> {
                    responseEnded = true;
                    // The end of the body returns the connection to its pool.
                    ByteStreams.exhaust(response);
                }
            }
        }
    }

    private void addSegment(int byteCount, Future<ByteBuffer> bytes) {
        pendingSegments.add(new PendingSegment(byteCount, bytes));
        pendingBytes += byteCount;
    }

    private void takeSegment() throws IOException {
        try {
            current = pendingSegments.element().bytes().get();
            pendingBytes -= pendingSegments.remove().byteCount();
            offset += current.remaining();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted at offset " + offset + " of the result");
        } catch (ExecutionException | CancellationException _) {
            reopenResponse(offset >= renewalOffset);
        }
    }

    private void reopenResponse(boolean allowsLinks) throws IOException {
        close();
        response = new DataInputStream(opener.openSegments(offset, allowsLinks));
        pendingSegments.clear();
        pendingBytes = 0;
        responseEnded = false;
        responseAllowsLinks = allowsLinks;
        renewalOffset = offset + READ_AHEAD_BYTES;
        fallbackEndOffset = allowsLinks ? Long.MAX_VALUE : offset + FALLBACK_BYTES;
    }

    @Override
    public void close() throws IOException {
        pendingSegments.forEach(segment -> segment.bytes().cancel(false));
        response.close();
    }
}
