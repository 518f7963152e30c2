package org.skyshard.executor.spill;

import com.google.common.io.CountingInputStream;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.HungDisks;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.api.FrameCodec;

/**
 * A temporary sequence of batches. One thread appends; after {@link #finishWriting}, any threads may read. The
 * format is {@link FrameCodec}'s, with checksums that also cover the file's identity and the frame's offset. The file is created on the first append.
 */
public final class SpillFile implements AutoCloseable {
    private final ExecutionContext context;
    private @Nullable Path path;
    /** A channel, because its OutputStream would retain the last frame while the file is open. */
    private @Nullable WritableByteChannel output;

    private long identity = ThreadLocalRandom.current().nextLong();
    private long byteCount;
    private long rowCount;

    public SpillFile(ExecutionContext context) {
        this.context = context;
    }

    public void append(Batch batch) {
        if (batch.rowCount() == 0) {
            return;
        }
        context.checkCancelled();
        ByteString frame = FrameCodec.encodeFrame(batch, computeChecksumMask(byteCount));
        context.reserveDisk(frame.size());
        byteCount += frame.size();
        try {
            if (path == null) {
                path = context.createSpillFile();
                output = DiskFiles.openChannel(
                        path,
                        context.getSpillIoClass(),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.TRUNCATE_EXISTING,
                        StandardOpenOption.WRITE);
            }
            WritableByteChannel channel = Objects.requireNonNull(output, "append after finishWriting");
            for (ByteBuffer buffer : frame.asReadOnlyByteBufferList()) {
                while (buffer.hasRemaining()) {
                    channel.write(buffer);
                }
            }
        } catch (IOException failure) {
            throw createFailure(ErrorCode.RESOURCE_EXHAUSTED, "write", failure);
        }
        rowCount += batch.rowCount();
    }

    public long getRowCount() {
        return rowCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Releases the file descriptor. {@link #openReader} calls it too. */
    public void finishWriting() {
        if (output != null) {
            try (WritableByteChannel _ = output) {
                output = null;
            } catch (IOException failure) {
                throw createFailure(ErrorCode.RESOURCE_EXHAUSTED, "write", failure);
            }
        }
    }

    /** Returns the batches in the order of appending. The caller closes the source. */
    public BatchSource openReader() {
        return openReader(0);
    }

    /** Starts at the batch that was appended when {@link #getByteCount} was {@code offset}. */
    public BatchSource openReader(long offset) {
        finishWriting();
        if (path == null) {
            return () -> null;
        }
        try {
            return new RecordReader(
                    Channels.newInputStream(
                            DiskFiles.openChannel(path, context.getSpillIoClass(), StandardOpenOption.READ)
                                    .position(offset)),
                    offset);
        } catch (IOException failure) {
            throw createFailure(ErrorCode.UNAVAILABLE, "open", failure);
        }
    }

    /** Deletes the file. The object is then empty, and can be appended to again. */
    @Override
    public void close() {
        try (WritableByteChannel _ = output) {
            if (path != null) {
                HungDisks.deleteFile(path);
            }
        } catch (IOException failure) {
            throw createFailure(ErrorCode.UNAVAILABLE, "delete", failure);
        } finally {
            if (byteCount > 0) {
                context.reserveDisk(-byteCount);
            }
            output = null;
            path = null;
            identity = ThreadLocalRandom.current().nextLong();
            byteCount = 0;
            rowCount = 0;
        }
    }

    private int computeChecksumMask(long offset) {
        return (int) HashCommon.murmurHash3(identity + offset);
    }

    private SkyshardException createFailure(ErrorCode code, String action, Exception cause) {
        return createFailure(code, action, path, cause);
    }

    static SkyshardException createFailure(ErrorCode code, String action, @Nullable Path path, Exception cause) {
        return new SkyshardException(code, "cannot " + action + " spill file " + path + ": " + cause, cause);
    }

    private final class RecordReader implements BatchSource {
        private final FrameCodec.Reader frames = new FrameCodec.Reader();
        private final CountingInputStream input;
        private final long startOffset;

        RecordReader(InputStream input, long startOffset) {
            this.input = new CountingInputStream(input);
            this.startOffset = startOffset;
        }

        @Override
        public @Nullable Batch readBatch() {
            long offset = startOffset + input.getCount();
            if (offset == byteCount) {
                return null;
            }
            context.checkCancelled();
            try {
                Batch batch = frames.readFrame(input, computeChecksumMask(offset));
                if (batch == null) {
                    throw new SkyshardException(ErrorCode.CORRUPT_DATA, "a frame is missing");
                }
                return batch;
            } catch (SkyshardException failure) {
                throw new SkyshardException(
                        failure.getCode(),
                        failure.getMessage() + " in spill file " + path + " at offset " + offset,
                        failure);
            } catch (UncheckedIOException failure) {
                throw createFailure(ErrorCode.UNAVAILABLE, "read", failure);
            }
        }

        @Override
        public void close() {
            try {
                input.close();
            } catch (IOException failure) {
                throw createFailure(ErrorCode.UNAVAILABLE, "close", failure);
            }
        }
    }
}
