package org.skyshard.exchange.partial;

import com.google.common.io.Closeables;
import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.executor.OutputSink;

/**
 * Collects the payload of one partial result, in memory while it is small and then in a file. Thread-safe, but all
 * writes must have returned without an exception before {@link #seal}.
 *
 * <p>One thread at a time writes the file, since concurrent writes spin on its lock in the kernel. The others meanwhile
 * add their frames to the buffer, and wait only if it is full.
 */
public final class PartialWriter implements OutputSink, AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int MAXIMUM_BUFFER_BYTES = 4 << 20;
    private static final int STREAM_BUFFER_BYTES = 128 << 10;

    private final QueryScope scope;

    // Guarded by this.
    private Map<Integer, List<ByteString>> bufferedFrames = new TreeMap<>();
    private long bufferedByteCount;
    private volatile long byteCount;
    private volatile long rowCount;

    // Guarded by fileLock, which is acquired before this.
    private final Lock fileLock = new ReentrantLock();
    private final Map<Integer, List<PartialFile.Extent>> extents = new HashMap<>();
    private @Nullable Path path;
    private @Nullable OutputStream output;
    private long fileByteCount;

    public PartialWriter(QueryScope scope) {
        this.scope = scope;
    }

    @Override
    public void write(int partition, Batch batch) {
        if (batch.rowCount() == 0) {
            return;
        }
        long pendingBytes = bufferFrame(partition, FrameCodec.encodeFrame(batch), batch.rowCount());
        if (pendingBytes > MAXIMUM_BUFFER_BYTES) {
            fileLock.lock();
        } else if (pendingBytes <= BUFFER_BYTES || !fileLock.tryLock()) {
            return;
        }
        try {
            writeFrames(takeFrames(BUFFER_BYTES));
        } finally {
            fileLock.unlock();
        }
    }

    /** Returns the buffer's new size. */
    private synchronized long bufferFrame(int partition, ByteString frame, int frameRowCount) {
        bufferedFrames.computeIfAbsent(partition, _ -> new ArrayList<>()).add(frame);
        byteCount += frame.size();
        rowCount += frameRowCount;
        bufferedByteCount += frame.size();
        return bufferedByteCount;
    }

    /** Empties the buffer if it holds at least {@code minimumBytes}. */
    private synchronized Map<Integer, List<ByteString>> takeFrames(long minimumBytes) {
        if (bufferedByteCount < minimumBytes) {
            return Map.of();
        }
        Map<Integer, List<ByteString>> frames = bufferedFrames;
        bufferedFrames = new TreeMap<>();
        bufferedByteCount = 0;
        return frames;
    }

    public long getByteCount() {
        return byteCount;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the partial without its units. A payload above {@code inlineByteLimit} passes to the query's scope. */
    public Partial.Builder seal(long inlineByteLimit) {
        Partial.Builder partial = scope.createPartial().setRowCount(rowCount).setByteCount(byteCount);
        fileLock.lock();
        try {
            if (path == null && byteCount <= Math.max(0, inlineByteLimit)) {
                takeFrames(0)
                        .forEach((partition, frames) ->
                                partial.putInlinePartitions(partition, ByteString.copyFrom(frames)));
                return partial;
            }
            writeFrames(takeFrames(0));
            Objects.requireNonNull(output).close();
            scope.addFile(partial, new PartialFile(Objects.requireNonNull(path), extents));
            path = null;
            return partial;
        } catch (IOException e) {
            throw createWriteFailure(e);
        } finally {
            fileLock.unlock();
        }
    }

    private void writeFrames(Map<Integer, List<ByteString>> framesByPartition) {
        try {
            if (output == null) {
                path = scope.createTemporaryPath();
                output = new BufferedOutputStream(Files.newOutputStream(path), STREAM_BUFFER_BYTES);
            }
            for (Map.Entry<Integer, List<ByteString>> entry : framesByPartition.entrySet()) {
                List<ByteString> frames = entry.getValue();
                ByteString extent = ByteString.EMPTY;
                for (int index = 0; index < frames.size(); index++) {
                    extent = extent.concat(frames.get(index));
                    // An extent is read as one message.
                    if (extent.size() >= BUFFER_BYTES || index == frames.size() - 1) {
                        writeExtent(entry.getKey(), extent, output);
                        extent = ByteString.EMPTY;
                    }
                }
            }
        } catch (IOException e) {
            throw createWriteFailure(e);
        }
    }

    private void writeExtent(int partition, ByteString frames, OutputStream file) throws IOException {
        scope.reserveDisk(frames.size());
        extents.computeIfAbsent(partition, _ -> new ArrayList<>())
                .add(new PartialFile.Extent(fileByteCount, frames.size()));
        fileByteCount += frames.size();
        // ByteString.writeTo would allocate a copy.
        frames.newInput().transferTo(file);
    }

    private SkyshardException createWriteFailure(IOException cause) {
        return new SkyshardException(
                ErrorCode.RESOURCE_EXHAUSTED, "cannot write partial result " + path + ": " + cause.getMessage(), cause);
    }

    /** Discards the payload unless it was sealed. */
    @Override
    public void close() {
        fileLock.lock();
        try {
            if (path != null) {
                QueryScope.deleteFile(path);
                scope.reserveDisk(-fileByteCount);
                path = null;
                Closeables.close(output, true);
            }
        } catch (IOException e) {
            throw createWriteFailure(e);
        } finally {
            fileLock.unlock();
        }
    }
}
