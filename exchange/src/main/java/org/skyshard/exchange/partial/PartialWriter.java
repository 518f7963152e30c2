package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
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
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.executor.OutputSink;

/** Collects the payload of one partial result, in memory while it is small and then in a file. Thread-safe. */
public final class PartialWriter implements OutputSink, AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 20;

    private final QueryScope scope;
    private final Map<Integer, List<ByteString>> bufferedFrames = new TreeMap<>();
    private final Map<Integer, List<PartialFile.Extent>> extents = new HashMap<>();
    private @Nullable Path path;
    private @Nullable OutputStream output;
    private long fileByteCount;
    private volatile long byteCount;
    private volatile long rowCount;

    public PartialWriter(QueryScope scope) {
        this.scope = scope;
    }

    @Override
    public void write(int partition, Batch batch) {
        if (batch.rowCount() == 0) {
            return;
        }
        ByteString frame = UnsafeByteOperations.unsafeWrap(FrameCodec.encodeFrame(batch));
        synchronized (this) {
            bufferedFrames.computeIfAbsent(partition, _ -> new ArrayList<>()).add(frame);
            byteCount += frame.size();
            rowCount += batch.rowCount();
            if (byteCount - fileByteCount > BUFFER_BYTES) {
                writeBufferedFrames();
            }
        }
    }

    public long getByteCount() {
        return byteCount;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the partial without its units. A payload above {@code inlineByteLimit} passes to the query's scope. */
    public synchronized Partial.Builder seal(long inlineByteLimit) {
        Partial.Builder partial = scope.createPartial().setRowCount(rowCount).setByteCount(byteCount);
        if (path == null && byteCount <= Math.max(0, inlineByteLimit)) {
            bufferedFrames.forEach(
                    (partition, frames) -> partial.putInlinePartitions(partition, ByteString.copyFrom(frames)));
            return partial;
        }
        writeBufferedFrames();
        closeOutput();
        scope.addFile(partial, new PartialFile(Objects.requireNonNull(path), extents));
        path = null;
        return partial;
    }

    private void writeBufferedFrames() {
        try {
            if (output == null) {
                path = scope.createTemporaryPath();
                output = Files.newOutputStream(path);
            }
            for (Map.Entry<Integer, List<ByteString>> entry : bufferedFrames.entrySet()) {
                byte[] frames = ByteString.copyFrom(entry.getValue()).toByteArray();
                scope.reserveDisk(frames.length);
                extents.computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
                        .add(new PartialFile.Extent(fileByteCount, frames.length));
                fileByteCount += frames.length;
                output.write(frames);
            }
            bufferedFrames.clear();
        } catch (IOException e) {
            throw createWriteFailure(e);
        }
    }

    private void closeOutput() {
        try {
            if (output != null) {
                output.close();
            }
        } catch (IOException e) {
            throw createWriteFailure(e);
        }
    }

    private SkyshardException createWriteFailure(IOException cause) {
        return new SkyshardException(
                ErrorCode.RESOURCE_EXHAUSTED, "cannot write partial result " + path + ": " + cause.getMessage(), cause);
    }

    /** Discards the payload unless it was sealed. */
    @Override
    public synchronized void close() {
        if (path != null) {
            QueryScope.deleteFile(path);
            scope.reserveDisk(-fileByteCount);
            path = null;
            closeOutput();
        }
    }
}
