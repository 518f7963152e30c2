package org.skyshard.tap.format;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Holds a download's lease of {@link TimeSlicedMemory}, and waits for a slow client only between time slices. Without a lease, it
 * delegates each call. {@link #isSliceExpired} is thread-safe, and the other methods are for one thread at a time.
 */
final class TimeSlicedOutput implements ResultStreamer.Output, Closeable {
    private record Attachment(TimeSlicedMemory.Lease lease, SpillingOutput spill) {}

    private final ResultStreamer.Output clientOutput;
    private final Path spillDirectory;
    private final Duration stallTimeout;
    private @Nullable Attachment attachment;

    /** Is written by {@link #close}, after the spilled bytes. */
    private @Nullable ByteBuffer errorMarker;

    TimeSlicedOutput(ResultStreamer.Output clientOutput, Path spillDirectory, Duration stallTimeout) {
        this.clientOutput = clientOutput;
        this.spillDirectory = spillDirectory;
        this.stallTimeout = stallTimeout;
    }

    ResultStreamer.Output getClientOutput() {
        return clientOutput;
    }

    /** Blocks until the first time slice starts. */
    void attachLease(TimeSlicedMemory.Lease lease) {
        try {
            lease.startSlice();
            attachment = new Attachment(lease, new SpillingOutput(clientOutput, lease, spillDirectory, stallTimeout));
        } catch (RuntimeException | Error failure) {
            lease.close();
            throw failure;
        }
    }

    /** Blocks until the client has received all bytes. */
    void detachLease() throws IOException {
        endSlice();
        closeLease();
    }

    /** See {@link TimeSlicedMemory.Lease#isSliceExpired}. */
    boolean isSliceExpired() {
        return attachment != null
                && (attachment.spill().hasSpilledBytes() || attachment.lease().isSliceExpired());
    }

    /** As {@link #isSliceExpired}, for a caller that may have made no progress in this time slice. */
    boolean hasExpiredSlice() {
        return attachment != null
                && (attachment.spill().hasSpilledBytes() || attachment.lease().hasExpiredSlice());
    }

    /** Releases the memory, and blocks until the client has received all bytes and the next time slice starts. */
    void yieldSlice() throws IOException {
        endSlice();
        if (attachment != null) {
            attachment.lease().startSlice();
        }
    }

    private void endSlice() throws IOException {
        if (attachment != null) {
            attachment.lease().endSlice();
            attachment.spill().flushBetweenSlices();
        }
    }

    /** Blocks until the client has received all bytes, and keeps the time slice. */
    void flushBytes() throws IOException {
        if (attachment != null) {
            attachment.spill().flushBytes();
        }
    }

    @Override
    public void writeBytes(ByteBuffer bytes, boolean last) throws IOException {
        if (attachment != null && !last) {
            attachment.spill().writeBytes(bytes);
        } else {
            endSlice();
            clientOutput.writeBytes(bytes, last);
        }
    }

    @Override
    public void announceLength(long byteCount) {
        clientOutput.announceLength(byteCount);
    }

    @Override
    public void writeErrorMarker(ByteBuffer bytes) throws IOException {
        if (attachment == null) {
            clientOutput.writeErrorMarker(bytes);
        } else {
            errorMarker = ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
        }
    }

    @Override
    public boolean isClientStalled(Duration timeout) {
        return clientOutput.isClientStalled(timeout);
    }

    private void closeLease() {
        if (attachment != null) {
            attachment.lease().endSlice();
            attachment.spill().close();
            attachment.lease().close();
            attachment = null;
        }
    }

    @Override
    public void close() throws IOException {
        try {
            if (errorMarker != null) {
                endSlice();
                clientOutput.writeErrorMarker(errorMarker);
            }
        } finally {
            closeLease();
        }
    }
}
