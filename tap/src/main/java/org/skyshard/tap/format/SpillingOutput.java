package org.skyshard.tap.format;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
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

    /** A spill that takes longer counts as failed, since its download holds the only time slice meanwhile. */
    private static final Duration SPILL_TIMEOUT = Duration.ofSeconds(5);

    private final ResultStreamer.Output output;
    private final TimeSlicedMemory.Lease lease;
    private final Path directory;
    private final BackgroundWriter writer;

    /** A blocked write retains only this copy. */
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

    private @Nullable CompletableFuture<FileChannel> file;
    private CompletableFuture<?> lastSpill = CompletableFuture.completedFuture(true);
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
        if (file == null) {
            file = CompletableFuture.supplyAsync(this::openFile, DiskBoundCalls::startAction);
        }
        long offset = spilledBytes;
        // A write that times out must not retain the encoder's buffer.
        ByteBuffer copy =
                ByteBuffer.allocate(bytes.remaining()).put(bytes.slice()).flip();
        lastSpill = file.thenAcceptAsync(channel -> writeFile(channel, copy, offset), DiskBoundCalls::startAction);
        try {
            Uninterruptibles.getUninterruptibly(lastSpill, SPILL_TIMEOUT);
            spilledBytes = offset + bytes.remaining();
        } catch (ExecutionException | TimeoutException e) {
            LOG.warn(
                    "cannot spill a download to {}, so it keeps its memory until the client has read: {}",
                    directory,
                    e.toString());
            spillFailed = true;
        }
        return !spillFailed;
    }

    private FileChannel openFile() {
        try {
            Path path = Files.createDirectories(directory).resolve(UUID.randomUUID() + ".spill");
            return FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void writeFile(FileChannel channel, ByteBuffer bytes, long offset) {
        try {
            while (bytes.hasRemaining()) {
                channel.write(bytes, offset + bytes.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean hasSpilledBytes() {
        return spilledBytes > 0;
    }

    /** Blocks until the client has received all bytes, or throws the failure of a write. */
    void flushBytes() throws IOException {
        writer.waitForWrites(0);
        FileChannel channel = file != null && hasSpilledBytes() ? file.resultNow() : null;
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

    /** As {@link #flushBytes}, for a download that holds no time slice. Its next slice may spill again, unless a spill is still blocked. */
    void flushBetweenSlices() throws IOException {
        flushBytes();
        spillFailed = !lastSpill.isDone();
    }

    private void deleteFile() {
        CompletableFuture<FileChannel> previousFile = file;
        file = null;
        spilledBytes = 0;
        if (previousFile != null) {
            var _ = previousFile.thenAcceptAsync(
                    channel -> {
                        try {
                            channel.close();
                        } catch (IOException e) {
                            LOG.warn("cannot close a spill file in {}: {}", directory, e.toString());
                        }
                    },
                    DiskBoundCalls::startAction);
        }
    }

    /** Discards the spilled bytes, and returns when no write uses the response any more. */
    @Override
    public void close() {
        deleteFile();
        writer.close();
    }
}
