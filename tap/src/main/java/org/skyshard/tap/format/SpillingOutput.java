package org.skyshard.tap.format;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.rpc.DiskBoundCalls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The output of a download that uses {@link TimeSlicedMemory}. Once its time slice has expired, bytes go to a temporary file, so that
 * the release of the encoder's buffers does not depend on the client. For one thread at a time.
 */
final class SpillingOutput implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SpillingOutput.class);
    private static final int BUFFER_BYTES = 256 << 10;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ResultStreamer.Output output;
    private final TimeSlicedMemory.Lease lease;
    private final Path directory;
    private final BackgroundWriter writer;

    /** A blocked write retains only this copy. */
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

    private @Nullable FileChannel file;
    private volatile long spilledBytes;
    private boolean spillFailed;

    SpillingOutput(ResultStreamer.Output output, TimeSlicedMemory.Lease lease, Path directory, Duration stallTimeout) {
        this.output = output;
        this.lease = lease;
        this.directory = directory;
        writer = new BackgroundWriter(lease::isContended, stallTimeout, output);
    }

    /** Returns before the client has received the bytes. Leaves the position of {@code bytes} unchanged. */
    void writeBytes(ByteBuffer bytes) throws IOException {
        for (int offset = bytes.position(); offset < bytes.limit(); offset += BUFFER_BYTES) {
            ByteBuffer slice = bytes.slice(offset, Math.min(BUFFER_BYTES, bytes.limit() - offset));
            if (spillFailed || (!hasSpilledBytes() && waitForClient()) || !trySpillBytes(slice)) {
                flushBytes();
                buffer.clear().put(slice).flip();
                writer.startWrite(() -> output.writeBytes(buffer, false));
            }
        }
    }

    /** Returns false if the time slice expires before the previous write has ended. */
    private boolean waitForClient() {
        while (!writer.tryJoinWrites(POLL_INTERVAL)) {
            if (lease.isSliceExpired()) {
                return false;
            }
        }
        return true;
    }

    private boolean trySpillBytes(ByteBuffer bytes) {
        try {
            spilledBytes = DiskBoundCalls.executeCall(() -> {
                if (file == null) {
                    Path path = Files.createDirectories(directory).resolve(UUID.randomUUID() + ".spill");
                    file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
                }
                for (ByteBuffer remainder = bytes.slice(); remainder.hasRemaining(); ) {
                    file.write(remainder, spilledBytes + remainder.position());
                }
                return spilledBytes + bytes.remaining();
            });
        } catch (IOException e) {
            LOG.warn(
                    "cannot spill a download to {}, so it keeps its memory until the client has read: {}",
                    directory,
                    e.toString());
            spillFailed = true;
        }
        return !spillFailed;
    }

    boolean hasSpilledBytes() {
        return spilledBytes > 0;
    }

    /** Blocks until the client has received all bytes, or throws the failure of a write. */
    void flushBytes() throws IOException {
        writer.waitForWrites(0);
        FileChannel channel = file;
        for (long offset = 0; channel != null && offset < spilledBytes; ) {
            long position = offset;
            buffer.clear().limit((int) Math.min(BUFFER_BYTES, spilledBytes - offset));
            if (DiskBoundCalls.executeCall(() -> channel.read(buffer, position)) < 0) {
                throw new EOFException("the spill file ends at offset " + offset + " of " + spilledBytes);
            }
            offset += buffer.flip().remaining();
            writer.startWrite(() -> output.writeBytes(buffer, false));
            writer.waitForWrites(0);
        }
        deleteFile();
    }

    /** As {@link #flushBytes}, for a download that holds no time slice. Its next slice may spill again. */
    void flushBetweenSlices() throws IOException {
        flushBytes();
        spillFailed = false;
    }

    private void deleteFile() {
        FileChannel channel = file;
        file = null;
        spilledBytes = 0;
        if (channel != null) {
            DiskBoundCalls.startAction(() -> {
                try {
                    channel.close();
                } catch (IOException e) {
                    LOG.warn("cannot close a spill file in {}: {}", directory, e.toString());
                }
            });
        }
    }

    /** Discards the spilled bytes, and returns when no write uses the response any more. */
    @Override
    public void close() {
        deleteFile();
        writer.close();
    }
}
